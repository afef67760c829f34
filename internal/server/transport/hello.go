package transport

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/topology"
)

// A hello is the magic, the format version (2 bytes, little endian) and a frame
// with the payload: kind (1) | from (2) | to (2) | process ID (8) | identity. The version is that of
// the frames, so nodes that cannot decode each other's never connect.
const (
	helloMagic      = "FSTP"
	formatVersion   = wire.FormatVersion
	helloFixedBytes = 13
)

// connectionKind is the purpose of a connection.
type connectionKind uint8

const (
	kindFrames connectionKind = iota
	kindBulk
	kindStream
	kindProbe
	kindRejected // Only in a reply: CheckIdentity returned an error.
)

// hello is the first message in each direction. The reply repeats the kind.
type hello struct {
	kind      connectionKind
	from, to  topology.NodeID
	sentAt    time.Duration
	identity  []byte
	processID uint64 // Random, and equal for all connections of a Transport.
}

func (h hello) encodePayload() []byte {
	payload := binary.LittleEndian.AppendUint16([]byte{byte(h.kind)}, uint16(h.from))
	payload = binary.LittleEndian.AppendUint16(payload, uint16(h.to))
	payload = binary.LittleEndian.AppendUint64(payload, h.processID)
	body := newFrame(append(payload, h.identity...))
	body.sentAt = h.sentAt
	var header [headerBytes]byte
	body.encodeHeader(&header)
	return slices.Concat(binary.LittleEndian.AppendUint16([]byte(helloMagic), formatVersion), header[:], body.payload)
}

func readHello(source io.Reader) (hello, error) {
	preamble := make([]byte, len(helloMagic)+2)
	if _, err := io.ReadFull(source, preamble); err != nil {
		return hello{}, err
	}
	if magic := string(preamble[:len(helloMagic)]); magic != helloMagic {
		return hello{}, fmt.Errorf("magic is %q, expected %q: the other end is no node or differs in its use of TLS", magic, helloMagic)
	}
	if version := binary.LittleEndian.Uint16(preamble[len(helloMagic):]); version != formatVersion {
		return hello{}, fmt.Errorf("format version is %d, expected %d", version, formatVersion)
	}
	reader := frameReader{source: source, maxPayloadBytes: helloFixedBytes + MaxIdentityBytes}
	body, err := reader.readFrame()
	if err != nil {
		return hello{}, err
	}
	if len(body.payload) < helloFixedBytes || connectionKind(body.payload[0]) > kindRejected {
		return hello{}, fmt.Errorf("%w: hello is truncated or has an unknown kind", errCorruptFrame)
	}
	return hello{
		kind:      connectionKind(body.payload[0]),
		from:      topology.NodeID(binary.LittleEndian.Uint16(body.payload[1:])),
		to:        topology.NodeID(binary.LittleEndian.Uint16(body.payload[3:])),
		processID: binary.LittleEndian.Uint64(body.payload[5:]),
		sentAt:    body.sentAt,
		identity:  body.payload[helloFixedBytes:],
	}, nil
}
