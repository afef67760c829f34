package wire

import "github.com/forestamp/forestamp/internal/codec"

// BulkAck tells a coordinator that a replica has received one of its bulk batches.
type BulkAck struct {
	Ref
	// LoadPercent is the replica's load as a share of that at which bulk batches must slow down.
	LoadPercent uint8
}

func (*BulkAck) getKind() messageKind { return kindBulkAck }

func (m *BulkAck) code(c *coder) {
	m.Ref.code(c)
	codec.Uvarint(&c.Coder, &m.LoadPercent)
}

// codeFlags codes Legacy and IsBulk as the bits of one byte.
func (m *Batch) codeFlags(c *coder) {
	const legacyFlag, bulkFlag = 1, 2
	var flags uint8
	if m.Legacy {
		flags |= legacyFlag
	}
	if m.IsBulk {
		flags |= bulkFlag
	}
	if codec.Uvarint(&c.Coder, &flags); c.IsDecoding() {
		c.Require(flags <= legacyFlag|bulkFlag, "batch has an unknown flag")
		m.Legacy, m.IsBulk = flags&legacyFlag != 0, flags&bulkFlag != 0
	}
}
