package scrub

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/server/host/hosttest"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/server/transport"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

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
			servers := openConnectedScrubbers(t)
			for index, initial := range []scrubFile{test.received, test.received, test.stored} {
				servers[index].changeScrubFile(func(file *scrubFile) {
					file.FirstSlot, file.Mismatches, file.Settled = 1, initial.Mismatches, initial.Settled
				})
			}
			s := servers[2]
			_, err := s.Storage.Store.Apply(&state.WriteBatch{AppliedSlot: 3, Entries: []state.Entry{entry}})
			require.NoError(t, err)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			// A query that exceeds mismatchQueryTimeout changes nothing.
			for previous := s.file.Load(); s.file.Load() == previous && ctx.Err() == nil; {
				require.NoError(t, s.AddStoredEvidence(ctx))
			}
			s.Background.Wait()

			require.NoError(t, s.Load())
			require.ElementsMatch(t, test.expected.Mismatches, s.file.Load().Mismatches)
			require.ElementsMatch(t, test.expected.Settled, s.file.Load().Settled)
			require.Equal(t, test.isDisputed, s.IsStoreDisputed())
		})
	}
}

// openConnectedScrubbers returns the scrubbers a, b and c of one group, which answer streams but run no replica.
func openConnectedScrubbers(t *testing.T) (servers []*Scrubber) {
	hosts, listeners := hosttest.NewGroup(t)
	for index, h := range hosts {
		s := openScrubber(t, h, nil)
		hosttest.OpenTransport(t, h, transport.Config{Listener: listeners[index], HandleStream: func(_ topology.NodeID, stream net.Conn) {
			if kind, stream, err := host.AcceptStream(stream); err == nil {
				_ = s.ServeStream(kind, stream) // The other end fails too.
			}
		}})
		servers = append(servers, s)
	}
	return servers
}
