package scrub

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
)

// A replica that was down when a mismatch was found may hold the deciding copy of its row.
// Catch-up can overwrite that with one side's value, so the replica reads it first.

const mismatchQueryTimeout = 2 * time.Second

// fetchPeerFile returns the first file of a peer that isSelected accepts, or an empty one.
func (s *Scrubber) fetchPeerFile(ctx context.Context, isSelected func(*scrubFile) bool) (file scrubFile) {
	ctx, cancel := context.WithTimeout(ctx, mismatchQueryTimeout)
	defer cancel()
	var queries sync.WaitGroup
	var once sync.Once
	for _, peer := range s.ListGroupPeers() {
		queries.Go(func() {
			var received scrubFile
			if s.UseStream(ctx, peer, host.MismatchStream, func(stream net.Conn) error { return newScrubDecoder(stream).Decode(&received) }) == nil && isSelected(&received) {
				once.Do(func() { file = received })
				cancel()
			}
		})
	}
	queries.Wait()
	return file
}

// AddStoredEvidence adds this store's rows to the group's open mismatches. It must precede the first replica.
func (s *Scrubber) AddStoredEvidence(ctx context.Context) error {
	peerFile := s.fetchPeerFile(ctx, func(*scrubFile) bool { return true })
	received, settled := omitSettled(peerFile.Mismatches, s.file.Load().Settled), peerFile.Settled
	if len(received)+len(settled)+len(peerFile.EffectMismatches) == 0 {
		return nil
	}
	// A dispute may concern what this store copied before it stopped.
	s.changeScrubFile(func(file *scrubFile) { s.adoptEffectMismatches(file, peerFile.EffectMismatches) })
	for index, mismatch := range received {
		if mismatch.Row == nil || mismatch.Row.Version == 0 {
			continue
		}
		entries := []state.Entry{{Key: string(mismatch.Row.Key)}}
		if err := s.Storage.Store.ReadEvidence(entries); err != nil {
			return s.DescribeStorageError(err)
		}
		if entry := entries[0]; entry.Version == mismatch.Row.Version {
			received[index].Row = mismatch.Row.addEvidence(admin.Evidence{
				Node: s.Name, Checksum: storage.ComputeRowChecksum(entry.Version, entry.Value), FirstCopiedSlot: s.file.Load().FirstCopiedSlot})
		}
	}
	s.reportNewMismatches(received)
	s.changeScrubFile(func(file *scrubFile) {
		file.Mismatches, file.Settled = omitSettled(mergeMismatches(file.Mismatches, received), settled), mergeMismatches(file.Settled, settled)
	})
	s.writeInBackground()
	return nil
}

// GetContradictedRegions returns the regions of the group's replicas that a majority is known to contradict.
func (s *Scrubber) GetContradictedRegions() (regions protocol.ContradictedRegions) {
	for _, mismatch := range s.file.Load().listMismatches() {
		names := mismatch.Replicas
		if !mismatch.HasMajority {
			names = mismatch.Row.listContradicted(s.Layout.RegionCount)
		}
		for _, peer := range s.ListGroupPeers() {
			if slices.Contains(names, s.GetName(peer)) {
				regions |= 1 << s.Layout.GetRegion(peer)
			}
		}
	}
	return regions
}
