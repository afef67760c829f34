package monitor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/forestamp/forestamp/internal/tools/bench/load"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	// AllServers selects every server in SelectServers.
	AllServers = "all"
	// defaultProfileCount is the number of servers that are profiled by default.
	defaultProfileCount = 3
	// profileTimeout bounds the time from the end of the load until a profile has arrived.
	profileTimeout = 30 * time.Second
)

// SelectServers returns the servers with the given names. Without any, it
// returns a few of different regions and groups.
func (m *Monitor) SelectServers(names []string) (nodes []topology.NodeID, err error) {
	if layout := m.cluster.GetLayout(); len(names) == 0 {
		for index := range min(defaultProfileCount, layout.RegionCount) {
			nodes = append(nodes, layout.GetNode(2*index%layout.RegionCount, index%layout.GroupCount))
		}
	}
	if slices.Contains(names, AllServers) {
		names = m.cluster.ListNodeNames()
	}
	for _, name := range names {
		node, err := m.cluster.FindNode(name)
		if err != nil {
			return nil, fmt.Errorf("servers to profile: %w", err)
		}
		nodes = append(nodes, node)
	}
	return slices.Compact(slices.Sorted(slices.Values(nodes))), nil
}

// WriteProfiles saves, for each of nodes, its CPU profile and its allocations
// during the load whose time 0 is start, and its heap at the end. getPath names
// the files. The error lists those that are missing, as after a crash event.
func (m *Monitor) WriteProfiles(ctx context.Context, nodes []topology.NodeID, start time.Time, getPath func(name, kind string) string) error {
	if err := load.SleepUntil(ctx, start.Add(-leadTime)); err != nil {
		return err
	}
	duration := m.scenario.Duration.ToDuration()
	ctx, cancel := context.WithDeadline(ctx, start.Add(duration+profileTimeout))
	defer cancel()
	// A profile is encoded when it ends, which must not delay the last trades.
	query := fmt.Sprint("?seconds=", int(math.Ceil((duration + 2*leadTime).Seconds())))
	failures := make([]error, 2*len(nodes))
	var downloads sync.WaitGroup
	for index, node := range nodes {
		t := m.targets[node]
		saveProfile := func(kind, endpoint string) error {
			return m.fetchPath(ctx, t, "/debug/pprof/"+endpoint, func(body io.Reader) error {
				profile, err := io.ReadAll(body)
				if err != nil {
					return fmt.Errorf("%s profile of %s: %w", kind, t.Name, err)
				}
				return os.WriteFile(getPath(t.Name, kind), profile, 0o644)
			})
		}
		downloads.Go(func() {
			failures[2*index] = errors.Join(saveProfile("cpu", "profile"+query), saveProfile("heap", "heap"))
		})
		downloads.Go(func() { failures[2*index+1] = saveProfile("allocs", "allocs"+query) })
	}
	downloads.Wait()
	return errors.Join(failures...)
}
