package server

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/server/transport"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// openConnectedServers returns the servers a, b and c of one group, which answer streams but run no replica.
func openConnectedServers(t *testing.T) (servers []*Server) {
	cluster := config.NewCluster()
	cluster.Regions = []string{"a", "b", "c"}
	var listeners []net.Listener
	var addresses []string
	for _, region := range cluster.Regions {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		listeners, addresses = append(listeners, listener), append(addresses, listener.Addr().String())
		cluster.Nodes = append(cluster.Nodes, config.Node{Name: region, Region: region, PeerAddress: listener.Addr().String()})
	}
	identity := admin.NewIdentity(cluster)
	for index, listener := range listeners {
		s, err := openOffline(t, t.TempDir(), cluster, topology.NodeID(index))
		require.NoError(t, err)
		require.NoError(t, s.AdoptIdentity(identity))
		require.NoError(t, s.loadScrubFile())
		s.transport, err = transport.New(transport.Config{
			Layout: s.layout, Self: s.self, Listener: listener, Addresses: addresses, Logger: s.logger,
			HandleFrame: s.handleFrame, HandleStream: s.handleStream, GetIdentity: s.getEncodedIdentity, CheckIdentity: s.checkPeerIdentity,
		})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, s.transport.Close()) })
		servers = append(servers, s)
	}
	return servers
}

func TestStartMergesStoredMismatchesWithThoseOfAPeer(t *testing.T) {
	entry := state.Entry{Key: "key", Value: []byte("value"), Version: 7}
	peerEvidence := admin.Evidence{Node: "a", Checksum: 1}
	storedEvidence := admin.Evidence{Node: "c", Checksum: storage.ComputeRowChecksum(entry.Version, entry.Value), FirstCopiedSlot: admin.NoCopiedSlot}
	newRowMismatches := func(version uint64, evidence ...admin.Evidence) []shardMismatch {
		return []shardMismatch{{Replicas: []string{"a", "b"}, Slot: 4, Row: &differingRow{Key: []byte(entry.Key), Version: version, Evidence: evidence}}}
	}
	undecided := []shardMismatch{{Replicas: []string{"a", "b", "c"}, Slot: 4}}
	decided := []shardMismatch{{HasMajority: true, Replicas: []string{"a"}, Slot: 5}}
	unrelated := []shardMismatch{{Start: storage.SpanStart{Shard: 1}, Replicas: []string{"a", "b"}, Slot: 6}}
	for name, test := range map[string]struct {
		stored, received, expected scrubFile
		isDisputed                 bool
	}{
		"missed verdict":             {stored: scrubFile{Mismatches: undecided}, received: scrubFile{Mismatches: decided}, expected: scrubFile{Mismatches: decided}},
		"missed verdict and rebuild": {stored: scrubFile{Mismatches: undecided}, received: scrubFile{Settled: undecided}, expected: scrubFile{Settled: undecided}},
		"peer lists a settled mismatch": {
			stored: scrubFile{Settled: undecided}, received: scrubFile{Mismatches: slices.Concat(undecided, unrelated)},
			expected: scrubFile{Mismatches: unrelated, Settled: undecided},
		},
		"peer lacks an open mismatch": {
			stored: scrubFile{Mismatches: undecided}, received: scrubFile{Mismatches: unrelated},
			expected: scrubFile{Mismatches: slices.Concat(undecided, unrelated)}, isDisputed: true,
		},
		"row of the same version": {
			received: scrubFile{Mismatches: newRowMismatches(7, peerEvidence)}, expected: scrubFile{Mismatches: newRowMismatches(7, peerEvidence, storedEvidence)},
		},
		"row of another version": {
			received: scrubFile{Mismatches: newRowMismatches(8, peerEvidence)}, expected: scrubFile{Mismatches: newRowMismatches(8, peerEvidence)},
		},
	} {
		t.Run(name, func(t *testing.T) {
			servers := openConnectedServers(t)
			for index, initial := range []scrubFile{test.received, test.received, test.stored} {
				servers[index].changeScrubFile(func(file *scrubFile) {
					file.FirstSlot, file.Mismatches, file.Settled = 1, initial.Mismatches, initial.Settled
				})
			}
			s := servers[2]
			_, err := s.storage.Store.Apply(&state.WriteBatch{AppliedSlot: 3, Entries: []state.Entry{entry}})
			require.NoError(t, err)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			// A query that exceeds mismatchQueryTimeout changes nothing.
			for previous := s.scrub.file.Load(); s.scrub.file.Load() == previous && ctx.Err() == nil; {
				require.NoError(t, s.addStoredEvidence(ctx))
			}
			s.background.Wait()

			require.NoError(t, s.loadScrubFile())
			require.ElementsMatch(t, test.expected.Mismatches, s.scrub.file.Load().Mismatches)
			require.ElementsMatch(t, test.expected.Settled, s.scrub.file.Load().Settled)
			require.Equal(t, test.isDisputed, s.isStoreDisputed())
		})
	}
}
