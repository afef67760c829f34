package emulated

import (
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/forestamp/forestamp/internal/tools/bench"
	"github.com/forestamp/forestamp/internal/tools/bench/events"
	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
	"github.com/forestamp/forestamp/internal/tools/emulation"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
)

// injector implements events.Injector.
type injector struct {
	processes *localcluster.Cluster
	// environment is accessed only inside UpdateEmulation, which serializes its callbacks.
	environment *events.Environment
	nodes       []faultyNode
}

// faultyNode counts the active events of a node, so that a fault lasts until
// the last of several overlapping events is reverted.
type faultyNode struct {
	*localcluster.Node
	mutex                             sync.Mutex
	pauseCount, stallCount, killCount int
	hasLostData                       bool                   // Since its last start.
	throttles                         []*scenario.Occurrence // In order of their start; the latest prevails.
	progress                          *bench.Progress
	copies                            map[*scenario.Occurrence]string
}

func newInjector(processes *localcluster.Cluster, environment *events.Environment, progress *bench.Progress) *injector {
	i := &injector{processes: processes, environment: environment, nodes: make([]faultyNode, len(processes.GetNodes()))}
	for id, node := range processes.GetNodes() {
		i.nodes[id].Node, i.nodes[id].copies, i.nodes[id].progress = node, map[*scenario.Occurrence]string{}, progress
	}
	return i
}

// updateNodes runs update for all targets of occurrence at once.
func (i *injector) updateNodes(occurrence *scenario.Occurrence, update func(*faultyNode, *scenario.Occurrence) error) error {
	var group errgroup.Group
	for _, id := range occurrence.Nodes {
		group.Go(func() error {
			node := &i.nodes[id]
			node.mutex.Lock()
			defer node.mutex.Unlock()
			return update(node, occurrence)
		})
	}
	return group.Wait()
}

func (i *injector) PrepareEvent(occurrence *scenario.Occurrence) error {
	return i.updateNodes(occurrence, (*faultyNode).copyData)
}

func (i *injector) StartEvent(occurrence *scenario.Occurrence) error {
	return i.setActive(occurrence, true, (*faultyNode).startFault)
}

func (i *injector) RevertEvent(occurrence *scenario.Occurrence) error {
	return i.setActive(occurrence, false, (*faultyNode).revertFault)
}

func (i *injector) setActive(occurrence *scenario.Occurrence, active bool, update func(*faultyNode, *scenario.Occurrence) error) error {
	switch occurrence.Event.Kind {
	case scenario.EventPause, scenario.EventThrottle, scenario.EventDiskStall, scenario.EventStop, scenario.EventCrash, scenario.EventDestroy, scenario.EventRollback:
		return i.updateNodes(occurrence, update)
	}
	return i.processes.UpdateEmulation(func(settings *emulation.Settings) { i.environment.SetActive(settings, occurrence, active) })
}

func (n *faultyNode) copyData(occurrence *scenario.Occurrence) (err error) {
	n.copies[occurrence], err = n.CopyData()
	return err
}

func (n *faultyNode) startFault(occurrence *scenario.Occurrence) error {
	switch occurrence.Event.Kind {
	case scenario.EventPause:
		n.pauseCount++
		return n.Pause()
	case scenario.EventThrottle:
		n.throttles = append(n.throttles, occurrence)
		return n.applyThrottle()
	case scenario.EventDiskStall:
		n.stallCount++
		return n.SetDiskStalled(true)
	}
	n.killCount++
	n.hasLostData = n.hasLostData || occurrence.Event.Kind == scenario.EventDestroy || occurrence.Event.Kind == scenario.EventRollback
	switch occurrence.Event.Kind {
	case scenario.EventStop:
		return n.Stop()
	case scenario.EventDestroy:
		return n.Destroy()
	case scenario.EventRollback:
		return n.Rollback(n.copies[occurrence])
	}
	return n.Crash()
}

func (n *faultyNode) revertFault(occurrence *scenario.Occurrence) error {
	switch occurrence.Event.Kind {
	case scenario.EventPause:
		if n.pauseCount--; n.pauseCount == 0 {
			return n.Resume()
		}
	case scenario.EventThrottle:
		n.throttles = slices.DeleteFunc(n.throttles, func(other *scenario.Occurrence) bool { return other == occurrence })
		return n.applyThrottle()
	case scenario.EventDiskStall:
		n.stallCount--
		return n.SetDiskStalled(n.stallCount > 0)
	default:
		if n.killCount--; n.killCount == 0 {
			return n.restartProcess()
		}
	}
	return nil
}

// restartProcess also attests a node that has lost its data directory, as an operator would.
func (n *faultyNode) restartProcess() error {
	if err := n.Restart(); err != nil || !n.hasLostData {
		return err
	}
	n.hasLostData = false
	go func() {
		if err := n.Attest(); err != nil {
			n.progress.Printf("%s was not attested: %v", n.GetName(), err)
		}
	}()
	return nil
}

// applyThrottle sets the latest active throttle, and shows how accurate the previous one was.
func (n *faultyNode) applyThrottle() error {
	var throttle localcluster.Throttle
	if count := len(n.throttles); count > 0 {
		event := n.throttles[count-1].Event
		throttle = localcluster.Throttle{Run: event.Run.ToDuration(), Stop: event.Stop.ToDuration()}
	}
	previous, err := n.SetThrottle(throttle)
	if run, stop := previous.Run, previous.Stop; run.Count > 0 {
		n.progress.Printf("%s was throttled %d times: it ran for a mean of %.3f ms (max %.3f) and stopped for %.3f ms (max %.3f)",
			n.GetName(), run.Count, 1000*run.GetMean().Seconds(), 1000*run.Max.Seconds(), 1000*stop.GetMean().Seconds(), 1000*stop.Max.Seconds())
	}
	return err
}
