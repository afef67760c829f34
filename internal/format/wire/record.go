package wire

import (
	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// RecordEntry is one write attempt of a slot record, with one report per
// participant. An attempt with a single participant has none, because no other
// group can ask for it and a replica that catches up recomputes it.
type RecordEntry struct {
	Attempt *Attempt
	Reports []txn.Report
}

func (e *RecordEntry) code(c *coder) {
	if c.IsDecoding() {
		e.Attempt = new(Attempt)
	}
	e.Attempt.code(c)
	codec.Length(&c.Coder, &e.Reports)
	for i := range e.Reports {
		codec.Bytes(&c.Coder, (*[]byte)(&e.Reports[i]))
		c.Require(len(e.Reports[i]) > 0, "report is empty")
	}
}

// GetRecordSize returns an upper bound of the bytes that AppendRecord appends.
func GetRecordSize(entries []RecordEntry) int {
	size := 8
	for i := range entries {
		size += len(entries[i].Attempt.Body) + 24
		for _, report := range entries[i].Reports {
			size += len(report) + 4
		}
	}
	return size
}

// AppendRecord appends the Data of a state.SlotRecord to buffer.
func AppendRecord(buffer []byte, entries []RecordEntry) []byte {
	c := &coder{Coder: codec.NewEncoder(append(buffer, FormatVersion))}
	codeEntries(c, &entries)
	return c.Data
}

// DecodeRecord parses the output of AppendRecord, which the entries alias.
func DecodeRecord(data []byte, layout topology.Layout) ([]RecordEntry, error) {
	c, err := newDecoder(data, layout)
	if err != nil {
		return nil, err
	}
	defer decoders.Put(c)
	var entries []RecordEntry
	codeEntries(c, &entries)
	return entries, c.Finish()
}

func codeEntries(c *coder, entries *[]RecordEntry) {
	codec.Length(&c.Coder, entries)
	for i := range *entries {
		(*entries)[i].code(c)
	}
}

// RecordRequest asks a peer of the same group for the slot records above After.
type RecordRequest struct{ After state.Slot }

func (*RecordRequest) getKind() messageKind { return kindRecordRequest }

func (m *RecordRequest) code(c *coder) { c.codeSlot(&m.After) }

// Records answers a RecordRequest with every record in (After, Through], or
// with Compacted if the sender cannot supply them.
type Records struct {
	After, Through state.Slot
	Compacted      bool
	Records        []state.SlotRecord
	// Entries holds the parsed Records. Only decoding sets it.
	Entries [][]RecordEntry
}

func (*Records) getKind() messageKind { return kindRecords }

func (m *Records) code(c *coder) {
	c.codeSlot(&m.After)
	c.codeSlot(&m.Through)
	codec.Bool(&c.Coder, &m.Compacted)
	codec.Length(&c.Coder, &m.Records)
	for i := range m.Records {
		c.codeSlot(&m.Records[i].Slot)
		codec.Bytes(&c.Coder, &m.Records[i].Data)
		if c.IsDecoding() {
			entries, err := DecodeRecord(m.Records[i].Data, c.layout)
			if err != nil {
				c.Fail(err)
			}
			m.Entries = append(m.Entries, entries)
		}
	}
}
