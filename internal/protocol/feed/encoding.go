package feed

import (
	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/topology"
)

// Code encodes or decodes r.
func (r *Request) Code(c *codec.Coder) {
	codec.Uvarint(c, &r.After)
	codec.Uvarint(c, &r.MaxBytes)
	codec.Uvarint(c, &r.MaxSlotBytes)
	if c.IsDecoding() && len(c.Data) > 0 || r.IsStreaming {
		codec.Bool(c, &r.IsStreaming)
	}
}

// Code decodes p, or encodes it with records of version.
func (p *Page) Code(c *codec.Coder, version int) {
	codec.Uvarint(c, &p.After)
	codec.Uvarint(c, &p.Through)
	codec.Bool(c, &p.IsFull)
	codec.Bool(c, &p.IsNextSlotLarge)
	codec.Uvarint(c, &p.AppliedSlot)
	codec.Uvarint(c, &p.GroupCount)
	codec.Bool(c, &p.IsCompacted)
	codec.Uvarint(c, &p.CompactedSlot)
	codec.Length(c, &p.Slots)
	for i := range p.Slots {
		slot := &p.Slots[i]
		codec.Uvarint(c, &slot.Slot)
		var record []byte
		if !c.IsDecoding() {
			record = wire.EncodeRecord(version, slot.Entries...)
		}
		if codec.Bytes(c, &record); c.IsDecoding() {
			var err error
			if slot.Entries, err = wire.DecodeRecord(nil, record, topology.Layout{}, 0); err != nil {
				c.Fail(err)
			}
		}
	}
	if c.IsDecoding() && len(c.Data) > 0 || !c.IsDecoding() && version >= wire.Version6 {
		codec.Bool(c, &p.IsRebuilt)
		codec.Bool(c, &p.IsDisputed)
	}
}
