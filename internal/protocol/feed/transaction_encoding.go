package feed

import (
	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/txn"
)

// IsRequestIDAhead reports whether the timestamp of the request ID follows the commit time.
// A restore to any later position refuses every other ID by its timestamp alone.
func (t *Transaction) IsRequestIDAhead() bool {
	return t.RequestID.GetCreationTime() > t.Position.GetCommitTime()
}

// Code encodes or decodes t as archives store it, so the encoding must not change. It omits
// the RequestID unless that is ahead. Decoding reuses Changes, whose elements alias the data.
func (t *Transaction) Code(c *codec.Coder) {
	codec.Array(c, t.Position[:])
	hasRequestID := t.IsRequestIDAhead()
	if codec.Bool(c, &hasRequestID); hasRequestID {
		codec.Array(c, t.RequestID[:])
	} else if c.IsDecoding() {
		t.RequestID = txn.RequestID{}
	}
	slotBits := t.Position.GetSlot() << txn.VersionIndexBits
	codec.Length(c, &t.Changes)
	for i := range t.Changes {
		change := &t.Changes[i]
		codec.String(c, &change.Key)
		codec.Bytes(c, &change.Value)
		difference := change.Version ^ slotBits
		codec.Uvarint(c, &difference)
		change.Version = difference ^ slotBits
	}
}
