package identity

import (
	"context"
	"sync"

	"github.com/forestamp/forestamp/internal/server/host"
)

// ProbeUntilCurrent makes handshakes with one group after another until isCurrent. The protocol dials
// only the node's group and region while their routes suffice, and those may hold no reachable majority of a group.
func (m *Manager) ProbeUntilCurrent() {
	for group := m.Layout.GetGroup(m.Self); host.SleepContext(m.ReplicaContext, probeInterval) && !m.isCurrent.Load(); group++ {
		ctx, cancel := context.WithTimeout(m.ReplicaContext, probeTimeout)
		var probes sync.WaitGroup
		for region := range m.Layout.RegionCount {
			if peer := m.Layout.GetNode(region, group%m.GetLayout().GroupCount); peer != m.Self {
				probes.Go(func() { _ = m.Transport.Probe(ctx, peer) }) // A successful handshake calls recordContact.
			}
		}
		probes.Wait()
		cancel()
	}
}
