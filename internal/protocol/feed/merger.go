package feed

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// Transaction is a committed write that has changed a key of a user.
type Transaction struct {
	Position  txn.Position
	RequestID txn.RequestID
	// Changes ascends by key. Version 0 is a deletion.
	Changes []txn.Row
}

// Merger joins the pages of all groups. A slot is complete once every group's page has passed it.
//
// It accepts a page only from a group that is at the minimum, all of whose entries it has thus returned, so it
// holds at most one page per group. It begins with group 0 alone, whose pages announce each further group
// no later than with that group's first slot. A cached cluster state would give no such guarantee.
type Merger struct {
	selection Selection
	after     txn.Position
	groups    []groupCursor
	// Scratch. runEnds holds the end in parts of each run that is in the serial order.
	parts, mergedParts []part
	runEnds            []int
}

type groupCursor struct {
	through state.Slot
	slots   []SlotEntries // Above the minimum of through.
}

// part is one group's share of an attempt.
type part struct {
	slot  state.Slot
	id    wire.AttemptID // That of RecordEntry, whose memory the merge of runs then need not load.
	group int
	*wire.RecordEntry
}

func (p *part) isBefore(other *part) bool {
	return p.slot < other.slot || p.slot == other.slot && p.id < other.id
}

// NewMerger returns the Merger of the selected transactions whose positions follow after.
func NewMerger(after txn.Position, selection Selection) *Merger {
	return &Merger{selection: selection, after: after, groups: []groupCursor{{through: GetCompleteSlot(after)}}}
}

// GetAwaitedPage returns the group and the Request.After of the page that AddPage needs next.
func (m *Merger) GetAwaitedPage() (group int, after state.Slot) {
	for index := range m.groups {
		if m.groups[index].through < m.groups[group].through {
			group = index
		}
	}
	return group, m.groups[group].through
}

// GetPosition returns the position through which AddPage has returned all selected transactions.
func (m *Merger) GetPosition() txn.Position { return m.after }

// AddPage takes the awaited page, which must not be compacted or limited to shards, and returns the
// transactions that it completes. They alias the pages. After an error the Merger is unusable.
func (m *Merger) AddPage(page *Page) (transactions []Transaction, _ error) {
	group, after := m.GetAwaitedPage()
	if page.After != after || page.Through < after || page.IsCompacted {
		return nil, fmt.Errorf("page of group %d has the slots (%d, %d] and compacted %v, expected those after %d", group, page.After, page.Through, page.IsCompacted, after)
	}
	m.groups[group] = groupCursor{page.Through, page.Slots}
	for len(m.groups) < page.GroupCount {
		m.groups = append(m.groups, groupCursor{through: after})
	}
	_, through := m.GetAwaitedPage()
	if through == after {
		return nil, nil
	}
	writeCount := m.collectParts(through)
	m.mergeRuns()
	defer clear(m.parts)
	defer clear(m.mergedParts)
	transactions, rows := slices.Grow(transactions, min(len(m.parts), writeCount)/2), make([]txn.Row, writeCount)
	for parts, count := m.parts, 0; len(parts) > 0; parts = parts[count:] {
		count = 1
		for count < len(parts) && parts[count].slot == parts[0].slot && parts[count].id == parts[0].id {
			count++
		}
		transaction, err := m.joinParts(parts[:count], rows)
		if err != nil {
			return nil, fmt.Errorf("attempt at position %v: %w", transaction.Position, err)
		}
		if rows = rows[len(transaction.Changes):]; len(transaction.Changes) > 0 || m.selection.IncludesIDsAhead && transaction.IsRequestIDAhead() {
			transactions = append(transactions, transaction)
		}
	}
	m.after = GetSlotEnd(through)
	return transactions, nil
}

// collectParts moves the entries of the slots up to through to m.parts, in one run for each group, and counts their writes.
func (m *Merger) collectParts(through state.Slot) (writeCount int) {
	m.parts, m.runEnds = m.parts[:0], m.runEnds[:0]
	for group := range m.groups {
		cursor := &m.groups[group]
		for ; len(cursor.slots) > 0 && cursor.slots[0].Slot <= through; cursor.slots = cursor.slots[1:] {
			for i := range cursor.slots[0].Entries {
				entry := &cursor.slots[0].Entries[i]
				m.parts, writeCount = append(m.parts, part{cursor.slots[0].Slot, entry.ID, group, entry}), writeCount+len(entry.Writes)
			}
		}
		m.runEnds = append(m.runEnds, len(m.parts))
	}
	return writeCount
}

// mergeRuns puts m.parts into the serial order, by merging pairs of runs until one remains.
func (m *Merger) mergeRuns() {
	for len(m.runEnds) > 1 {
		merged, mergedEnds := m.mergedParts[:0], m.runEnds[:0]
		for ends := range slices.Chunk(m.runEnds, 2) {
			left, right := m.parts[len(merged):ends[0]], m.parts[ends[0]:ends[len(ends)-1]]
			for len(left) > 0 && len(right) > 0 {
				if right[0].isBefore(&left[0]) {
					merged, right = append(merged, right[0]), right[1:]
				} else {
					merged, left = append(merged, left[0]), left[1:]
				}
			}
			merged = append(append(merged, left...), right...)
			mergedEnds = append(mergedEnds, len(merged))
		}
		m.parts, m.mergedParts, m.runEnds = merged, m.parts, mergedEnds
	}
}

// isGroupRead is false if group owns no shard in the current slots, being joining or removed. Nodes of
// earlier releases admitted requests that name the import fence of such a group beside the keys of users.
func (m *Merger) isGroupRead(group int) bool {
	return group < len(m.groups) && m.groups[group].through != finalSlot
}

// joinParts returns the transaction of one attempt, without Changes unless it is selected. Those are a prefix of rows.
// A failed condition, a duplicate and an excluded attempt have no writes in any group.
func (m *Merger) joinParts(parts []part, rows []txn.Row) (Transaction, error) {
	joined := Transaction{Position: txn.NewPosition(uint64(parts[0].slot), uint64(parts[0].ID))}
	writeCount := 0
	for index, part := range parts {
		if part.IsInstall { // Other readers may share the page.
			part.RecordEntry = new(*part.RecordEntry)
			part.Writes = slices.DeleteFunc(slices.Clone(part.Writes), func(write wire.Write) bool { return write.IsInstalled() })
			parts[index] = part
		}
		writeCount += len(part.Writes)
	}
	if joined.Position.Compare(m.after) <= 0 {
		return joined, nil
	}
	if index := slices.IndexFunc(parts, func(part part) bool { return len(part.StoredResult) > 0 }); index >= 0 {
		joined.RequestID = parts[index].RequestID
	}
	if writeCount == 0 {
		return joined, nil
	}
	participants, unreadCount := parts[0].Groups, 0
	for _, group := range participants {
		if !m.isGroupRead(int(group)) {
			unreadCount++
		}
	}
	homeGroup, homePartition, hasHome := int(participants[0]), uint64(0), true
	if index := slices.IndexFunc(parts, func(part part) bool { return part.group == homeGroup && len(part.StoredResult) > 0 }); index >= 0 {
		homePartition = parts[index].HomePartition
	} else if hasHome = !m.isGroupRead(homeGroup); hasHome { // Only that group has the request ID, so one is derived from the position.
		homePartition = topology.HashPartition(txn.NewImportFenceKey(homeGroup))
		joined.RequestID = txn.NewRequestID(time.Unix(0, int64(joined.Position.GetCommitTime())), 0, uint64(parts[0].ID))
	}
	if len(parts) < len(participants)-unreadCount || len(parts) > len(participants) || !hasHome {
		return joined, fmt.Errorf("it has writes in %d entries, expected one of each of the groups %v and a result in the first", len(parts), participants)
	}
	changes := rows[:0]
	for _, part := range parts {
		for i := range part.Writes {
			if write := &part.Writes[i]; !topology.IsSystemKey(write.Key) {
				changes = append(changes, txn.Row{Key: write.Key, Value: write.Value, Version: part.GetWriteVersion(part.slot, write)})
			}
		}
	}
	if m.selection.matchTransaction(homePartition, changes) {
		slices.SortFunc(changes, func(a, b txn.Row) int { return strings.Compare(a.Key, b.Key) })
		joined.Changes = slices.Clip(changes)
	}
	return joined, nil
}
