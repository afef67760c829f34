package transport

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/protocol/upgrade"
	"github.com/forestamp/forestamp/internal/topology"
)

// A hello is the magic, helloVersion (2 bytes, little endian) and a frame whose payload is a codec.Section.
// A later release adds fields at the end, and keeps helloVersion: the versions that it supports are such fields.
const (
	// helloVersion is higher than that of the releases that needed equal versions.
	helloVersion  = 5
	helloMagic    = "FSTP"
	maxHelloBytes = 2 * MaxIdentityBytes
)

// connectionKind is the purpose of a connection.
type connectionKind uint8

const (
	kindFrames connectionKind = iota
	kindBulk
	kindStream
	kindProbe
	kindRejected // Only in a reply.
)

// hello is the first message in each direction. The reply repeats the kind.
type hello struct {
	kind      connectionKind
	from, to  topology.NodeID
	sentAt    time.Duration
	identity  []byte
	processID uint64 // Random, and equal for all connections of a Transport.
	versions  upgrade.Versions
	rejection string // The reason for kindRejected.
	isDuplex  bool   // The dialing end reads frames from the connection.
}

func (h *hello) code(c *codec.Coder) {
	section := c.StartSection()
	codec.Uvarint(c, &h.kind)
	codec.Uvarint(c, &h.from)
	codec.Uvarint(c, &h.to)
	codec.Bytes(c, &h.identity)
	codec.Fixed64(c, &h.processID)
	codec.Uvarint(c, &h.versions.Supported.Min)
	codec.Uvarint(c, &h.versions.Supported.Max)
	codec.Uvarint(c, &h.versions.Active)
	codec.Uvarint(c, &h.versions.Promised)
	codec.Uvarint(c, &h.versions.ObservedEpoch)
	codec.Uvarint(c, &h.versions.PromisedEpoch)
	codec.String(c, &h.rejection)
	codec.Bool(c, &h.isDuplex)
	c.EndSection(section)
}

func (h hello) encodePayload() []byte {
	encoder := codec.NewEncoder(nil)
	h.code(&encoder)
	body := newFrame(encoder.Data)
	body.sentAt = h.sentAt
	var header [headerBytes]byte
	body.encodeHeader(&header)
	return slices.Concat(binary.LittleEndian.AppendUint16([]byte(helloMagic), helloVersion), header[:], body.payload)
}

func readHello(source io.Reader) (hello, error) {
	preamble := make([]byte, len(helloMagic)+2)
	if _, err := io.ReadFull(source, preamble); err != nil {
		return hello{}, err
	}
	if magic := string(preamble[:len(helloMagic)]); magic != helloMagic {
		return hello{}, fmt.Errorf("magic is %q, expected %q: the other end is no node or differs in its use of TLS", magic, helloMagic)
	}
	if version := binary.LittleEndian.Uint16(preamble[len(helloMagic):]); version != helloVersion {
		return hello{}, fmt.Errorf("peer protocol version is %d, expected %d: the other end runs an incompatible release; "+
			"follow the upgrade steps in CHANGELOG.md", version, helloVersion)
	}
	reader := frameReader{source: source, maxPayloadBytes: maxHelloBytes}
	body, err := reader.readFrame()
	if err != nil {
		return hello{}, err
	}
	received, decoder := hello{sentAt: body.sentAt}, codec.NewDecoder(body.payload)
	if received.code(&decoder); decoder.Finish() != nil || received.kind > kindRejected {
		return hello{}, fmt.Errorf("%w: hello is truncated or has an unknown kind", errCorruptFrame)
	}
	return received, nil
}
