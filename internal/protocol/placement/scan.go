package placement

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// A scan lists no further page while more than maxWaitingPageCount have keys left.
const maxWaitingPageCount = 1

// scan lists the keys that some shards had in one group when it adopted the phase, and passes them to transfers. The listing
// needs no snapshot. In a copy, every later write is mirrored, and a transfer reads the key as of its own slot. In a drop there is no later write.
type scan struct {
	retryState
	phase               *phase
	kind                txn.TransferKind
	source, destination int
	request             KeyRequest // Of the next page.

	isStarted, isListing, isListed bool
	// pages holds the keys that await a transfer, and failed those of transfers to repeat.
	// Two pages may overlap, so no transfer spans them.
	pages, failed [][]ListedKey
	runningCount  int
	// expansion is the recent ratio of copied to stored bytes. It is 0 until the first transfer has shown it.
	expansion float64
	// creditBytes is what the flows were charged for finished transfers beyond their real size. Later transfers settle it.
	creditBytes int
}

func (p *phase) addScan(kind txn.TransferKind, source, destination int, shards []uint32) {
	s := &scan{phase: p, kind: kind, source: source, destination: destination, request: KeyRequest{Group: source, MaxCount: p.mover.Tuning.PageKeyCount}}
	if kind == txn.CopyResults {
		s.request.Space = state.ResultSpace
	}
	if kind != txn.CopyRows {
		s.expansion = 1
	}
	for _, shard := range shards {
		s.request.Shards = append(s.request.Shards, int(shard))
	}
	p.scans = append(p.scans, s)
}

func (s *scan) isComplete() bool { return s.isListed && len(s.pages)+len(s.failed)+s.runningCount == 0 }

func (s *scan) startListing() {
	p, m := s.phase, s.phase.mover
	if !s.isStarted {
		s.isStarted, s.progressAt = true, m.now
		s.request.ResolvedSlot = p.adoptions[slices.IndexFunc(p.adoptions, func(a *adoption) bool { return a.group == s.source })].slot
	}
	if s.isListed || s.isListing || len(s.pages) > maxWaitingPageCount || m.now < s.retryAt {
		return
	}
	s.isListing = true
	m.startAction(&Action{Listing: new(s.request)}, func(action *Action) {
		if s.isListing = false; action.Err != nil {
			s.retryAt = m.now + retryDelay
			return
		}
		if s.request.Start, s.isListed = action.Page.Next, action.Page.Next == ""; len(action.Page.Keys) > 0 {
			s.pages = append(s.pages, action.Page.Keys)
		}
		if len(s.failed) == 0 {
			s.progressAt = m.now
		}
	})
}

// estimateBytes returns the size of a key with its value.
func (s *scan) estimateBytes(key ListedKey) int {
	return len(key.Key) + max(key.StoredBytes, min(int(float64(key.StoredBytes)*s.expansion), txn.MaxValueBytes))
}

// takeKeys returns the keys of the next transfer, or none.
func (s *scan) takeKeys() (keys []ListedKey) {
	if len(s.failed) > 0 {
		keys, s.failed = s.failed[0], s.failed[1:]
		return keys
	}
	tuning, page, count := &s.phase.mover.Tuning, s.pages[0], 0
	for byteCount := 0; count < min(len(page), tuning.TransferKeyCount) && byteCount < tuning.TransferBytes; count++ {
		byteCount += s.estimateBytes(page[count])
	}
	if s.pages[0] = page[count:]; count == len(page) {
		s.pages = s.pages[1:]
	}
	return page[:count:count]
}

// startTransfer reports whether it has taken any keys.
func (s *scan) startTransfer() bool {
	p, m := s.phase, s.phase.mover
	if len(s.pages)+len(s.failed) == 0 || m.now < s.retryAt || s.expansion == 0 && s.runningCount > 0 {
		return false
	}
	flows := m.listFlows(s.source, s.destination)
	if !m.hasRoom(flows) {
		if s.runningCount+len(s.failed) == 0 { // It waits for its turn, and not for a group.
			s.progressAt = m.now
		}
		return false
	}
	keys, createdAt := s.takeKeys(), m.clusterTime
	if s.kind == txn.CopyResults {
		if keys, createdAt = s.selectResults(keys); len(keys) == 0 {
			return true
		}
	}
	transfer, byteCount := &txn.Transfer{Kind: s.kind, Source: s.source, Destination: s.destination}, 0
	transfer.IsOneWay = s.kind != txn.DropRows && p.state.ActiveVersion >= wire.Version6
	for _, key := range keys {
		transfer.Keys, byteCount = append(transfer.Keys, key.Key), byteCount+s.estimateBytes(key)
	}
	settledBytes := min(s.creditBytes, byteCount)
	cost := m.chargeTransfer(flows, transfer, byteCount, byteCount-settledBytes)
	s.runningCount, s.creditBytes = s.runningCount+1, s.creditBytes-settledBytes
	m.submitRequest(txn.Request{Transfer: transfer}, createdAt, func(action *Action) {
		s.runningCount--
		m.finishTransfer(flows, action, cost)
		switch result := action.Reply.Result; {
		case action.Err != nil:
			s.failed, s.retryAt = append(s.failed, keys), m.now+retryDelay
		case !result.IsCommitted(): // The values exceed txn.MaxReadBytes, which one alone cannot.
			half := len(keys) / 2
			s.pages, s.progressAt = slices.Insert(s.pages, 0, keys[:half:half], keys[half:]), m.now
			s.expansion = max(s.expansion, computeExpansion(keys, txn.MaxReadBytes))
		default:
			p.lastSlot, s.progressAt = max(p.lastSlot, state.Slot(result.Position.GetSlot())), m.now
			s.recordCopy(keys, int(result.Operations[0].Integer), byteCount)
		}
	})
	return true
}

// computeExpansion returns the ratio of valueBytes to the stored size of the values of keys.
func computeExpansion(keys []ListedKey, valueBytes int) float64 {
	storedBytes := 1
	for _, key := range keys {
		storedBytes += key.StoredBytes
	}
	return float64(valueBytes) / float64(storedBytes)
}

func (s *scan) recordCopy(keys []ListedKey, valueBytes, estimatedBytes int) {
	if s.kind == txn.DropRows {
		return
	}
	copiedBytes := valueBytes
	for _, key := range keys {
		copiedBytes += len(key.Key)
	}
	s.expansion, s.creditBytes = max(computeExpansion(keys, valueBytes), s.expansion*7/8, 1), s.creditBytes+estimatedBytes-copiedBytes
	s.phase.mover.Progress.CopiedBytes += int64(copiedBytes)
}

// selectResults returns the results that need a copy, and the creation time of the oldest. One that expires within the lead needs
// none, because the phase then lasts until it has. Nor does that of a system row, which stays in its group.
func (s *scan) selectResults(keys []ListedKey) (selected []ListedKey, oldest time.Duration) {
	p, m := s.phase, s.phase.mover
	var systemPartitions []uint64
	for _, key := range [...]string{cluster.StateKey, cluster.NewGateKey(s.source), cluster.NewOwnershipKey(s.source), txn.NewImportFenceKey(s.source)} {
		systemPartitions = append(systemPartitions, topology.HashPartition(key))
	}
	oldest = m.clusterTime
	for _, key := range keys {
		id, partition := txn.ParseResultKey(key.Key)
		switch expiresAt := id.GetCreationTime() + m.RequestWindow; {
		case slices.Contains(systemPartitions, partition):
		case expiresAt < m.clusterTime+m.Tuning.Lead:
			p.lastSlot = max(p.lastSlot, state.GetEndedSlot(expiresAt))
		default:
			selected, oldest = append(selected, key), min(oldest, id.GetCreationTime())
		}
	}
	return selected, oldest
}
