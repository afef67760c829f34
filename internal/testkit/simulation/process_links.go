package simulation

import (
	"fmt"
	"slices"
)

// processLinks gives each process its own peers, also if a node has two processes. It identifies
// a process by the clock of its machine, so a link outlasts restarts and snapshots.
type processLinks map[processLinkKey]*hostClock

// processLinkKey is a sender and the node that it addresses. Its frames reach at most one process of that node.
type processLinkKey struct {
	from *hostClock
	to   *host
}

func (h *host) listProcesses() []*process {
	return slices.DeleteFunc([]*process{h.process, h.replaced}, func(p *process) bool { return p == nil })
}

func (c *cluster) listProcesses() (processes []*process) {
	for _, h := range c.hosts {
		processes = append(processes, h.listProcesses()...)
	}
	return processes
}

// findReceiver returns the process of h that sender reaches, or nil.
func (l processLinks) findReceiver(sender *process, h *host) *process {
	machine := l[processLinkKey{sender.clock, h}]
	for _, p := range [...]*process{h.process, h.replaced} {
		if p != nil && p.clock == machine {
			return p
		}
	}
	return nil
}

// connectProcesses opens the directed links for which isOpen holds, and blocks all others.
// If that opens links from one sender to both processes of a node, it chooses one at random.
func (c *cluster) connectProcesses(isOpen func(from, to *process) bool) {
	links, processes := processLinks{}, c.listProcesses()
	for _, from := range processes {
		for _, to := range processes {
			key := processLinkKey{from.clock, c.hosts[to.id]}
			if from.id != to.id && isOpen(from, to) && (links[key] == nil || c.drawBool(0.5)) {
				links[key] = to.clock
			}
		}
		var receivers []string
		for _, h := range c.hosts {
			if receiver := links.findReceiver(from, h); receiver != nil {
				receivers = append(receivers, receiver.formatName())
			}
		}
		c.logf("node %s reaches %v", from.formatName(), receivers)
	}
	c.network.processLinks = links
}

func (p *process) formatName() string {
	if p.isReplaced() {
		return fmt.Sprintf("%d(replaced)", p.id)
	}
	return fmt.Sprint(p.id)
}
