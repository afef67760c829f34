package simulation

import (
	"bytes"
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/feed"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// feedConsumer follows the change feed during a run, from a random replica for each page, and now and then
// resumes from a transaction's position. It has no events and its own random source, so it does not change a seed's course.
type feedConsumer struct {
	cluster      *cluster
	random       *rand.Rand
	merger       *feed.Merger
	transactions []feed.Transaction
	// gaps holds the ranges (after, through] of positions that were reported as compacted.
	gaps [][2]txn.Position
	// err ends the feed. It is reported last, since another check describes a broken replica better.
	err error
}

func newFeedConsumer(c *cluster, seed uint64) *feedConsumer {
	return &feedConsumer{cluster: c, random: rand.New(rand.NewPCG(seed, 0)), merger: feed.NewMerger(feed.GetSlotEnd(0), feed.Selection{})}
}

// feedStore is the feed.Store of a simulated replica.
type feedStore struct{ *store }

func (s feedStore) GetAppliedSlot() state.Slot   { return s.appliedSlot }
func (s feedStore) GetCompactedSlot() state.Slot { return s.compactedSlot }

func (s feedStore) ReadRecords(read *state.RecordRead) error {
	s.readRecords(read)
	return nil
}

func (s feedStore) Read(batch *state.ReadBatch) error {
	s.readEntries(batch.Entries)
	return nil
}

// pollReplicas follows each write to a store.
func (f *feedConsumer) pollReplicas() {
	if f.random.IntN(4) == 0 {
		for f.readPage() {
		}
	}
}

// readPage reports whether the feed has advanced.
func (f *feedConsumer) readPage() bool {
	if f.err != nil {
		return false
	}
	c := f.cluster
	group, after := f.merger.GetAwaitedPage()
	if c.topology != nil {
		if page := feed.GetFinalPage(c.topology.latest, group, after); page != nil {
			f.addPage(page)
			return true
		}
	}
	var compactedSlots []state.Slot
	shutDownCount := 0 // Of the replicas that will never reach the page.
	for _, region := range f.random.Perm(c.layout.RegionCount) {
		h := c.hosts[c.layout.GetNode(region, group)]
		replica := h.disk.visible
		if replica.isDiscarded {
			continue
		}
		page, err := feed.ReadChanges(feedStore{replica}, feed.Request{After: after, MaxBytes: 1 << f.random.IntN(16)}, c.layout, group)
		switch {
		case err != nil:
			f.err = err
			return false
		case page.IsCompacted:
			compactedSlots = append(compactedSlots, page.CompactedSlot)
		case page.Through > after:
			if !page.IsFull && page.Through < page.AppliedSlot {
				c.countEvent("feed_page_before_pending_attempt")
			}
			f.addPage(page)
			return true
		case h.isShutDown:
			shutDownCount++
		}
	}
	if len(compactedSlots) == 0 || len(compactedSlots)+shutDownCount < len(f.listStores(group)) {
		return false
	}
	c.countEvent("feed_compacted")
	oldest := feed.GetSlotEnd(slices.Min(compactedSlots))
	f.gaps, f.merger = append(f.gaps, [2]txn.Position{f.merger.GetPosition(), oldest}), feed.NewMerger(oldest, feed.Selection{})
	return true
}

// listStores returns the stores of group that are not discarded. A seed may end while a replica has none.
func (f *feedConsumer) listStores(group int) (stores []*store) {
	for _, h := range f.cluster.getReplicas(group) {
		if !h.disk.visible.isDiscarded {
			stores = append(stores, h.disk.visible)
		}
	}
	return stores
}

func (f *feedConsumer) addPage(sent *feed.Page) {
	var encoder codec.Coder
	sent.Code(&encoder, wire.MinVersion)
	page, decoder := new(feed.Page), codec.NewDecoder(encoder.Data)
	page.Code(&decoder, 0)
	transactions, err := f.merger.AddPage(page)
	if f.err = errors.Join(decoder.Finish(), err); len(transactions) > 0 && f.random.IntN(8) == 0 {
		transactions = transactions[:1+f.random.IntN(len(transactions))]
		f.merger = feed.NewMerger(transactions[len(transactions)-1].Position, feed.Selection{})
	}
	f.transactions = append(f.transactions, transactions...)
}

// checkFeed compares the feed with what the clients were told, and with the stores. All processes must have stopped.
func (f *feedConsumer) checkFeed() {
	for f.readPage() {
	}
	if f.err != nil {
		f.cluster.failf("wrong_feed: %v", f.err)
	}
	c, byID, previous := f.cluster, map[txn.RequestID]feed.Transaction{}, txn.Position{}
	for _, transaction := range f.transactions {
		if expected := c.recorder.storedPositions[transaction.RequestID]; transaction.Position != expected || transaction.Position.Compare(previous) <= 0 {
			c.failf("wrong_feed: request %v has the position %v after %v, expected %v and ascending positions", transaction.RequestID, transaction.Position, previous, expected)
		}
		byID[transaction.RequestID], previous = transaction, transaction.Position
		c.countEvent("feed_transaction")
	}
	for _, sent := range c.recorder.requests {
		if sent.result != nil && !sent.IsReadOnly() && !f.isInGap(sent.result.Position) {
			f.checkChanges(sent, byID[sent.ID].Changes)
		}
	}
	if len(f.gaps) == 0 {
		f.checkReplay()
	}
}

func (f *feedConsumer) isInGap(position txn.Position) bool {
	return slices.ContainsFunc(f.gaps, func(gap [2]txn.Position) bool { return position.Compare(gap[0]) > 0 && position.Compare(gap[1]) <= 0 })
}

// checkChanges requires that changes has the versions that the result of sent reports, and no other key but deleted absent ones.
func (f *feedConsumer) checkChanges(sent *request, changes []txn.Row) {
	matchCount := 0
	for _, version := range sent.result.Versions {
		index := slices.IndexFunc(changes, func(change txn.Row) bool { return change.Key == version.Key })
		isChanged := version.After != version.Before && !topology.IsSystemKey(version.Key)
		if index >= 0 && changes[index].Version == version.After && (isChanged || version.After == 0) && sent.result.IsCommitted() {
			matchCount++
		} else if isChanged {
			f.cluster.failf("wrong_feed: request %v has the changes %v, expected %+v", sent.ID, changes, version)
		}
	}
	for i, output := range sent.result.Operations {
		if operation := &sent.Operations[i]; operation.Kind == txn.DeletePrefix {
			matchCount += f.countPrefixDeletions(sent, operation.Key, output.DeletedCount, changes)
		}
	}
	if matchCount != len(changes) {
		f.cluster.failf("wrong_feed: request %v has the changes %v, expected those of %+v", sent.ID, changes, *sent.result)
	}
}

// countPrefixDeletions returns how many of changes remove a key with prefix that sent does not name, which must explain deletedCount.
func (f *feedConsumer) countPrefixDeletions(sent *request, prefix string, deletedCount int, changes []txn.Row) (unnamedCount int) {
	namedCount := 0 // A later put may hide whether a limit has left one of those.
	for _, change := range changes {
		index := slices.IndexFunc(sent.result.Versions, func(version txn.KeyVersion) bool { return version.Key == change.Key })
		switch {
		case !strings.HasPrefix(change.Key, prefix):
		case index < 0 && change.Version == 0:
			unnamedCount++
		case index >= 0 && sent.result.Versions[index].Before != 0:
			namedCount++
		}
	}
	if deletedCount < unnamedCount || deletedCount > unnamedCount+namedCount {
		f.cluster.failf("wrong_feed: request %v has the changes %v, expected %d deletions with prefix %q", sent.ID, changes, deletedCount, prefix)
	}
	return unnamedCount
}

// checkReplay requires that the feed rebuilds the rows that a store has as of the feed's end.
func (f *feedConsumer) checkReplay() {
	c, rows := f.cluster, map[string]txn.Row{}
	for _, transaction := range f.transactions {
		for _, change := range transaction.Changes {
			rows[change.Key] = change
		}
	}
	through := feed.GetCompleteSlot(f.merger.GetPosition())
	layout, hasMove := c.getFinalLayout()
	for group, ledger := range c.ledgers {
		if hasMove || ledger.countWritesThrough(through) < len(ledger.writes) {
			continue
		}
		c.countEvent("feed_replay_checked")
		// A late call may have been executed after the last wait for all replicas.
		newest := slices.MaxFunc(f.listStores(group), func(a, b *store) int { return cmp.Compare(a.getResolvedSlot(), b.getResolvedSlot()) })
		stored := newest.spaces[state.DataSpace]
		for key, entry := range stored {
			if row := rows[key]; !topology.IsSystemKey(key) && (row.Version != entry.Version || !bytes.Equal(row.Value, entry.Value)) {
				c.failf("wrong_feed: it leaves %q as %.24q, version %d, expected %.24q, version %d", key, row.Value, row.Version, entry.Value, entry.Version)
			}
		}
		for key, row := range rows {
			if layout.GetKeyGroup(key) == group && row.Version != stored[key].Version {
				c.failf("wrong_feed: it leaves version %d of %q, expected %d", row.Version, key, stored[key].Version)
			}
		}
	}
}
