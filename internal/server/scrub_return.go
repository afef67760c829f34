package server

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
)

// A replica that was down when a mismatch was found may hold the deciding copy of its row.
// Catch-up can overwrite that with one side's value, so the replica reads it first.

const mismatchQueryTimeout = 2 * time.Second

// fetchMismatches returns the open and the settled mismatches of the first peer that answers, or nil.
func (s *Server) fetchMismatches(ctx context.Context) (mismatches, settled []shardMismatch) {
	ctx, cancel := context.WithTimeout(ctx, mismatchQueryTimeout)
	defer cancel()
	var queries sync.WaitGroup
	var once sync.Once
	for _, peer := range s.listGroupPeers() {
		queries.Go(func() {
			var received scrubFile
			if s.useStream(ctx, peer, mismatchStream, func(stream net.Conn) error { return newScrubDecoder(stream).Decode(&received) }) == nil {
				once.Do(func() { mismatches, settled = received.Mismatches, received.Settled })
				cancel()
			}
		})
	}
	queries.Wait()
	return mismatches, settled
}

// addStoredEvidence adds this store's rows to the group's open mismatches. It must precede the first replica.
func (s *Server) addStoredEvidence(ctx context.Context) error {
	received, settled := s.fetchMismatches(ctx)
	received = omitSettled(received, s.scrub.file.Load().Settled)
	if len(received)+len(settled) == 0 {
		return nil
	}
	s.AdoptRegionCopies(ctx, s.storage.Store.GetAppliedSlot())
	for index, mismatch := range received {
		if mismatch.Row == nil || mismatch.Row.Version == 0 {
			continue
		}
		entries := []state.Entry{{Key: string(mismatch.Row.Key)}}
		if err := s.storage.Store.ReadEvidence(entries); err != nil {
			return s.describeStorageError(err)
		}
		if entry := entries[0]; entry.Version == mismatch.Row.Version {
			received[index].Row = mismatch.Row.addEvidence(admin.Evidence{
				Node: s.options.NodeName, Checksum: storage.ComputeRowChecksum(entry.Version, entry.Value), FirstCopiedSlot: s.getFirstDependentSlot()})
		}
	}
	s.reportNewMismatches(received)
	s.changeScrubFile(func(file *scrubFile) {
		file.Mismatches, file.Settled = omitSettled(mergeMismatches(file.Mismatches, received), settled), mergeMismatches(file.Settled, settled)
	})
	// The start does not wait for a full disk. An error stops the server.
	s.background.Go(func() { _ = s.writeScrubFile() })
	return nil
}

// getContradictedRegions returns the regions of the group's replicas that a majority is known to contradict.
func (s *Server) getContradictedRegions() (regions protocol.ContradictedRegions) {
	for _, mismatch := range s.scrub.file.Load().Mismatches {
		names := mismatch.Replicas
		if !mismatch.HasMajority {
			names = mismatch.Row.listContradicted(s.layout.RegionCount)
		}
		for _, peer := range s.listGroupPeers() {
			if slices.Contains(names, s.getName(peer)) {
				regions |= 1 << s.layout.GetRegion(peer)
			}
		}
	}
	return regions
}
