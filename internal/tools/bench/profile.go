package bench

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"runtime/pprof"
	"sync"
	"time"

	"github.com/forestamp/forestamp/internal/tools/bench/load"
	"github.com/forestamp/forestamp/internal/tools/bench/monitor"
	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
	"github.com/forestamp/forestamp/internal/topology"
)

// ProfileOptions selects the profiles of the measured load.
type ProfileOptions struct {
	// Directory receives the profiles; "" disables them.
	Directory string
	// Servers is the argument of monitor.Monitor.SelectServers.
	Servers []string
}

// Profiler writes the profiles of one run.
type Profiler struct {
	directory string
	scenario  *scenario.Scenario
	seed      uint64
	servers   *monitor.Monitor
	nodes     []topology.NodeID
}

// NewProfiler returns the Profiler of this process and, unless it is nil, of servers.
func NewProfiler(options ProfileOptions, description *scenario.Scenario, seed uint64, servers *monitor.Monitor) (p *Profiler, err error) {
	p = &Profiler{directory: options.Directory, scenario: description, seed: seed, servers: servers}
	if servers != nil {
		p.nodes, err = servers.SelectServers(options.Servers)
	}
	return p, err
}

func (p *Profiler) getPath(name, kind string) string {
	return GetRunPath(filepath.Join(p.directory, fmt.Sprintf("%s.%s.pprof", name, kind)), p.scenario, p.seed)
}

// WriteProfiles profiles the load whose time 0 is start. A missing profile is
// only reported to progress, because it must not cost the run.
func (p *Profiler) WriteProfiles(ctx context.Context, start time.Time, progress *Progress) {
	if p.directory == "" {
		return
	}
	var servers sync.WaitGroup
	defer servers.Wait()
	if p.servers != nil {
		servers.Go(func() {
			if err := p.servers.WriteProfiles(ctx, p.nodes, start, p.getPath); err != nil {
				progress.Printf("profiles are missing: %v", err)
			}
		})
	}
	if err := WriteFile(p.getPath("generator", "cpu"), func(output io.Writer) error {
		_ = load.SleepUntil(ctx, start.Add(-time.Second)) // An aborted run gets a short profile.
		if err := pprof.StartCPUProfile(output); err != nil {
			return err
		}
		_ = load.SleepUntil(ctx, start.Add(p.scenario.Duration.ToDuration()+time.Second))
		pprof.StopCPUProfile()
		return nil
	}); err != nil {
		progress.Printf("the generator's profile is missing: %v", err)
	}
}
