package cluster

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

// Gate selects the attempts that a group refuses. Its execution queues no later slot while an attempt on
// the gate is unresolved, so a request that names a gate must name no other key: it would wait for other groups.
type Gate = clusterv1.Gate

// NewGateKey returns the key of the system row that holds the Gate of group.
func NewGateKey(group int) string { return topology.NewSystemKey(group, "gate") }

// DecodeGate parses the value of a gate's row. That of an absent row refuses nothing.
func DecodeGate(data []byte) (*Gate, error) {
	gate := new(Gate)
	if err := proto.Unmarshal(data, gate); err != nil {
		return nil, fmt.Errorf("gate: %w", err)
	}
	return gate, nil
}

// NewFreezeRequest returns a request without an ID that sets IsFrozen in row, which is a gate, unless that has changed.
func NewFreezeRequest(row txn.Row, isFrozen bool) (*txn.Request, error) {
	gate, err := DecodeGate(row.Value)
	if err != nil {
		return nil, err
	}
	gate.IsFrozen = isFrozen
	return newGateRequest(row, gate)
}

// IsReadAfterWrite reports whether the slot of result is above that of the write with version, in whichever group.
func IsReadAfterWrite(result *txn.Result, version uint64) bool {
	return result.Position.GetSlot() > version>>txn.VersionIndexBits
}

// NewJoinRequest returns a request without an ID that gives row, the gate of a joining group, the settings of reference, the gate
// of group 0, which was read later. If isSkippedByFreeze, it writes row even without a change, so that no delayed request of an earlier
// call applies. Otherwise a freeze or an unfreeze writes row itself and is not overridden, and the request is nil if nothing must change.
func NewJoinRequest(row, reference txn.Row, isSkippedByFreeze bool) (*txn.Request, error) {
	gate, err := DecodeGate(row.Value)
	if err != nil {
		return nil, err
	}
	expected, err := DecodeGate(reference.Value)
	if err != nil {
		return nil, err
	}
	if row.Version != 0 && !isSkippedByFreeze {
		expected.IsFrozen, expected.IsClosed = gate.IsFrozen, gate.IsClosed
	}
	if expected.MinRestoreEpoch = max(expected.MinRestoreEpoch, gate.MinRestoreEpoch); proto.Equal(expected, gate) && !isSkippedByFreeze {
		return nil, nil
	}
	return newGateRequest(row, expected)
}

// NewCloseRequest returns a request without an ID that sets IsClosed in row, which is a gate, or nil if that is set.
// GetLastSlot of row is then a last slot of the group.
func NewCloseRequest(row txn.Row) (*txn.Request, error) {
	gate, err := DecodeGate(row.Value)
	if err != nil || gate.IsClosed {
		return nil, err
	}
	gate.IsClosed = true
	return newGateRequest(row, gate)
}

// GetLastSlot returns the slot of the last write of row.
func GetLastSlot(row txn.Row) uint64 { return row.Version >> txn.VersionIndexBits }

// newGateRequest returns a request without an ID that replaces row by gate, unless that has changed.
func newGateRequest(row txn.Row, gate *Gate) (*txn.Request, error) {
	data, err := proto.Marshal(gate)
	return newWriteRequest(row.Key, row.Version, data), err
}
