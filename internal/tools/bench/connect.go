package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/tools/bench/load"
	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
	"github.com/forestamp/forestamp/internal/tools/importer"
)

const connectTimeout = 30 * time.Second

// Connections holds the Forestamp clients of one process.
type Connections struct {
	// Measured is indexed by region and has the scenario's client settings. Bulk
	// has the settings for a bulk.Session. Both have nil for a region without endpoints.
	Measured, Bulk []load.Committer
	clients        []*client.Client
}

// Connect creates the clients of each region whose options have endpoints, and
// waits until those of requiredRegions are connected. It overrides the options'
// retry settings.
func Connect(ctx context.Context, settings scenario.Client, regions []client.Options, requiredRegions []int) (*Connections, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	c := &Connections{Measured: make([]load.Committer, len(regions)), Bulk: make([]load.Committer, len(regions))}
	for region, measured := range regions {
		if len(measured.Endpoints) == 0 {
			continue
		}
		unmeasured := importer.GetClientOptions(measured)
		measured.AttemptTimeout, measured.MaxAttempts = settings.Timeout.ToDuration(), settings.MaxAttempts
		// A backoff of 0 would select the client's default.
		measured.MinBackoff, measured.MaxBackoff = max(settings.BackoffRange[0].ToDuration(), 1), max(settings.BackoffRange[1].ToDuration(), 1)
		for _, other := range regions {
			if settings.Fallback {
				measured.FallbackEndpoints = append(measured.FallbackEndpoints, other.Endpoints...)
			}
		}
		var err error
		required := slices.Contains(requiredRegions, region)
		if c.Measured[region], err = c.addClient(ctx, measured, required); err == nil {
			c.Bulk[region], err = c.addClient(ctx, unmeasured, required)
		}
		if err != nil {
			c.Close()
			return nil, fmt.Errorf("connect to region %d: %w", region, err)
		}
	}
	return c, nil
}

func (c *Connections) addClient(ctx context.Context, options client.Options, required bool) (*client.Client, error) {
	created, err := client.New(options)
	if err != nil {
		return nil, err
	}
	c.clients = append(c.clients, created)
	if !required {
		return created, nil
	}
	return created, created.WaitUntilConnected(ctx)
}

// Close ends all unfinished requests and closes the clients.
func (c *Connections) Close() {
	for _, opened := range c.clients {
		opened.Close()
	}
}
