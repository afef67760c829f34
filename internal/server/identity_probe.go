package server

import (
	"context"
	"sync"
)

// probeUntilCurrent makes handshakes with one group after another until membership.isCurrent. The protocol dials
// only the node's group and region while their routes suffice, and those may hold no reachable majority of a group.
func (s *Server) probeUntilCurrent() {
	for group := s.layout.GetGroup(s.self); sleepContext(s.replicaContext, probeInterval) && !s.membership.isCurrent.Load(); group++ {
		ctx, cancel := context.WithTimeout(s.replicaContext, probeTimeout)
		var probes sync.WaitGroup
		for region := range s.layout.RegionCount {
			if peer := s.layout.GetNode(region, group%s.layout.GroupCount); peer != s.self {
				probes.Go(func() { _ = s.transport.Probe(ctx, peer) }) // A successful handshake calls recordContact.
			}
		}
		probes.Wait()
		cancel()
	}
}
