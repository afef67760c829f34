package client

import (
	"time"

	"github.com/forestamp/forestamp/internal/txn"
)

// Position is the index of a transaction in the cluster's serial order. No two transactions of a cluster
// share one. Of two transactions that conflict, the one that took effect first has the lower position;
// the positions of others may disagree with real time.
//
// As text and in JSON it is 28 hexadecimal digits, which sort as Compare does. The zero Position is "".
type Position [14]byte

// ParsePosition is the inverse of Position.String.
func ParsePosition(text string) (Position, error) {
	position, err := txn.ParsePosition(text)
	return Position(position), err
}

// Compare returns -1, 0 or 1 if p precedes, equals or follows other.
func (p Position) Compare(other Position) int { return txn.Position(p).Compare(txn.Position(other)) }

// IsZero reports whether the position is unknown.
func (p Position) IsZero() bool { return txn.Position(p).IsZero() }

// GetCommitTime returns the cluster time of the position, in steps of 2 ms. It never decreases
// from one position to a higher one, and is the zero time.Time for the zero Position.
func (p Position) GetCommitTime() time.Time {
	if p.IsZero() {
		return time.Time{}
	}
	return time.Unix(0, int64(txn.Position(p).GetCommitTime()))
}

func (p Position) String() string { return txn.Position(p).String() }

// MarshalText implements encoding.TextMarshaler.
func (p Position) MarshalText() ([]byte, error) { return txn.Position(p).AppendTo(nil), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Position) UnmarshalText(text []byte) error {
	parsed, err := ParsePosition(string(text))
	if err == nil {
		*p = parsed
	}
	return err
}
