package txn

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"time"
)

const (
	// SlotWidth is the cluster time that one slot covers.
	SlotWidth = 2 * time.Millisecond
	// VersionIndexBits is the width of the part of a key's version below its slot.
	VersionIndexBits = 20
)

// Position is the slot (6 bytes) and the ID (8 bytes) of the attempt that evaluated a request, big-endian,
// so positions and their texts compare as the serial order does. The zero Position is unknown, and its text is "".
type Position [positionSlotBytes + 8]byte

const (
	positionSlotBytes = 6
	// PositionTextBytes is the length of the text of a known Position.
	PositionTextBytes = 2 * len(Position{})
	// maxPositionSlot keeps a commit time within a time.Duration.
	maxPositionSlot = 1 << 42
)

// NewPosition returns the position of an attempt.
func NewPosition(slot, attemptID uint64) (p Position) {
	binary.BigEndian.PutUint64(p[:], slot<<(64-8*positionSlotBytes))
	binary.BigEndian.PutUint64(p[positionSlotBytes:], attemptID)
	return p
}

// ParsePosition is the inverse of Position.String.
func ParsePosition(text string) (Position, error) {
	var p Position
	if text == "" {
		return p, nil
	}
	if len(text) == PositionTextBytes {
		if _, err := hex.Decode(p[:], []byte(text)); err == nil && p.GetSlot() < maxPositionSlot {
			return p, nil
		}
	}
	return Position{}, fmt.Errorf("position %.40q is invalid, expected the %d hexadecimal digits of a response", text, PositionTextBytes)
}

// GetSlot returns the slot of the attempt.
func (p Position) GetSlot() uint64 {
	return binary.BigEndian.Uint64(p[:]) >> (64 - 8*positionSlotBytes)
}

// GetAttemptID returns the ID that orders the attempt within its slot.
func (p Position) GetAttemptID() uint64 { return binary.BigEndian.Uint64(p[positionSlotBytes:]) }

// GetCommitTime returns the cluster time at which the slot ends, as the duration since the Unix epoch.
func (p Position) GetCommitTime() time.Duration { return time.Duration(p.GetSlot()) * SlotWidth }

// IsZero reports whether the position is unknown.
func (p Position) IsZero() bool { return p == Position{} }

// Compare returns -1, 0 or 1 if p precedes, equals or follows other.
func (p Position) Compare(other Position) int { return bytes.Compare(p[:], other[:]) }

// AppendTo appends the text of p to data.
func (p Position) AppendTo(data []byte) []byte {
	if p.IsZero() {
		return data
	}
	return hex.AppendEncode(data, p[:])
}

func (p Position) String() string { return string(p.AppendTo(nil)) }
