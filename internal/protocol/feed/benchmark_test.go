package feed_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/feed"
	"github.com/forestamp/forestamp/internal/state"
)

// BenchmarkMerge times the part of an archiver's stream that runs on one core of a node: it joins and encodes the trades of 22 groups.
func BenchmarkMerge(b *testing.B) {
	const groupCount, slotCount, tradesPerSlot = 22, 25, 360
	random, pages := rand.New(rand.NewPCG(1, 0)), make([]feed.Page, groupCount)
	for slot := range state.Slot(slotCount) {
		for group := range pages {
			pages[group].Through, pages[group].GroupCount = slotCount, groupCount
			pages[group].Slots = append(pages[group].Slots, feed.SlotEntries{Slot: slot + 1})
		}
		for id := range wire.AttemptID(tradesPerSlot) {
			home := random.IntN(groupCount)
			groups := []uint16{uint16(home), uint16((home + 1 + random.IntN(groupCount-1)) % groupCount)}
			for index, group := range groups {
				account := random.IntN(1e8)
				entry := newEntry(id, groups, fmt.Sprintf("{%d}/balance", account), fmt.Sprintf("{%d}/item", account))
				entry.Writes[1].Value = make([]byte, 160*index)
				pages[group].Slots[slot].Entries = append(pages[group].Slots[slot].Entries, entry)
			}
		}
	}
	var encoder codec.Coder
	for b.Loop() {
		merger := feed.NewMerger(feed.GetSlotEnd(0), feed.Selection{IncludesIDsAhead: true})
		for group := range pages {
			transactions, err := merger.AddPage(&pages[group])
			require.NoError(b, err)
			encoder.Data = encoder.Data[:0]
			for index := range transactions {
				transactions[index].Code(&encoder)
			}
		}
	}
	b.ReportMetric(float64(b.N*slotCount*tradesPerSlot)/b.Elapsed().Seconds(), "trades/s")
}
