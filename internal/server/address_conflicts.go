package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/server/host"
)

// addressProbeInterval is also the timeout of a probe.
const addressProbeInterval = 2 * time.Second

// resolveAddressConflicts follows each unhealthy node with two addresses to the one at which it answers, until the server stops.
func (s *Server) resolveAddressConflicts() {
	for host.SleepContext(s.Context, addressProbeInterval) {
		s.topologyMutex.Lock()
		file, previous := s.file, s.alternativesInUse
		s.topologyMutex.Unlock()

		conflicts, view := file.ListAddressConflicts(s.driver.GetClusterStore().GetCachedState(), s.Self), s.driver.GetView()
		usesAlternative := make([]bool, len(conflicts))
		var probes sync.WaitGroup
		for index, conflict := range conflicts {
			usesAlternative[index] = slices.Contains(previous, conflict)
			if view == nil || int(conflict.ID) >= len(view.Health) || view.Health[conflict.ID] > wire.Slow {
				probes.Go(func() { usesAlternative[index] = shouldUseAlternative(s.Host, conflict, usesAlternative[index]) })
			}
		}
		probes.Wait()
		var inUse []config.AddressConflict
		for index, conflict := range conflicts {
			if usesAlternative[index] {
				inUse = append(inUse, conflict)
			}
		}
		if !slices.Equal(inUse, previous) {
			s.topologyMutex.Lock()
			s.alternativesInUse = inUse
			s.topologyMutex.Unlock()
			s.applyTopology(nil)
		}
	}
}

// shouldUseAlternative keeps the choice isInUse while the node answers at neither address. Another node, or a proxy, may listen at either.
func shouldUseAlternative(h *host.Host, conflict config.AddressConflict, isInUse bool) bool {
	isAnswering := func(node config.Node) bool {
		ctx, cancel := context.WithTimeout(h.Context, addressProbeInterval)
		defer cancel()
		return h.Transport.ProbeAddress(ctx, conflict.ID, node.PeerAddress) == nil
	}
	return !isAnswering(conflict.Preferred) && (isInUse || isAnswering(conflict.Alternative))
}
