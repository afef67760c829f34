package scrub

import (
	"bytes"
	"slices"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
)

// spanRows holds one replica's rows of a span.
type spanRows struct {
	Start storage.SpanStart     `json:"start"`
	Rows  []storage.RowChecksum `json:"rows"`
}

// differingRow is the first row in which the replicas of a span differ. Its last write may precede
// a replica's first copied slot although that of the span does not.
type differingRow struct {
	Key []byte `json:"key"`
	// Version is that of the row on every compared replica, or 0 if they differ in it.
	Version uint64 `json:"version"`
	// WriteSlot is the latest slot in which any of them can have written or deleted the row.
	WriteSlot state.Slot       `json:"write_slot"`
	Evidence  []admin.Evidence `json:"evidence"`
	// SpanChecksums holds, by node, the checksum of the whole span in the round that found the row.
	SpanChecksums map[string]uint64 `json:"span_checksums"`
}

// listContradicted accepts a nil receiver.
func (d *differingRow) listContradicted(replicaCount int) []string {
	if d == nil {
		return nil
	}
	return admin.ListContradicted(d.Evidence, d.WriteSlot, replicaCount)
}

// addEvidence returns a copy of d with the elements of evidence whose nodes it lacks.
func (d differingRow) addEvidence(evidence ...admin.Evidence) *differingRow {
	for _, item := range evidence {
		if !slices.ContainsFunc(d.Evidence, func(known admin.Evidence) bool { return known.Node == item.Node }) {
			d.Evidence = append(slices.Clip(d.Evidence), item)
		}
	}
	return &d
}

// findDifferingRow returns nil unless the answers hold differing rows of the span at start.
func (r scrubRound) findDifferingRow(start storage.SpanStart) *differingRow {
	var evidence []admin.Evidence
	var rowLists [][]storage.RowChecksum
	for _, answer := range r.answers {
		if index := slices.IndexFunc(answer.rows, func(span spanRows) bool { return span.Start.Equal(start) }); index >= 0 {
			evidence = append(evidence, admin.Evidence{Node: answer.name, FirstCopiedSlot: answer.FirstCopiedSlot})
			rowLists = append(rowLists, answer.rows[index].Rows)
		}
	}
	for rowIndex := 0; ; rowIndex++ {
		var keys [][]byte
		for _, rows := range rowLists {
			if rowIndex < len(rows) {
				keys = append(keys, rows[rowIndex].Key)
			}
		}
		if len(keys) == 0 {
			return nil
		}
		key, versions := slices.MinFunc(keys, bytes.Compare), make([]uint64, len(rowLists))
		for index, rows := range rowLists {
			if evidence[index].Checksum = 0; rowIndex < len(rows) && bytes.Equal(rows[rowIndex].Key, key) {
				evidence[index].Checksum, versions[index] = rows[rowIndex].Checksum, rows[rowIndex].Version
			}
		}
		if !admin.HasDifference(evidence) {
			continue
		}
		row := &differingRow{Key: key, WriteSlot: state.Slot(slices.Max(versions) >> wire.VersionIndexBits), Evidence: evidence}
		row.SpanChecksums = map[string]uint64{}
		for _, item := range r.listEvidence(start) {
			row.SpanChecksums[item.Node] = item.Checksum
		}
		switch slices.Min(versions) {
		case 0: // A deletion leaves no version.
			row.WriteSlot = r.slot
		case slices.Max(versions):
			row.Version = versions[0]
		}
		return row
	}
}
