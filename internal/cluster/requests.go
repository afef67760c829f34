package cluster

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// A system row is changed by a read, and then by a write on the condition that its version is the same.
// An attempt that a paused coordinator delays can therefore never overwrite a later change.

// NewReadRequest returns a request without an ID that reads the row key.
func NewReadRequest(key string) txn.Request {
	return txn.Request{Operations: []txn.Operation{{Kind: txn.Get, Key: key}}}
}

// GetRow returns the row in the result of a NewReadRequest. Its Version is 0 if it is absent.
func GetRow(result *txn.Result) txn.Row {
	return txn.Row{Key: result.Versions[0].Key, Version: result.Versions[0].Before, Value: result.Operations[0].Value}
}

// newWriteRequest returns a request without an ID that sets the row key to value if it has version.
func newWriteRequest(key string, version uint64, value []byte) *txn.Request {
	return &txn.Request{
		Conditions: []txn.Condition{{Kind: txn.VersionEquals, Key: key, Version: version}},
		Operations: []txn.Operation{{Kind: txn.Put, Key: key, Value: value}},
	}
}

// DecodeStateRow returns the state of a cluster that was initialized with layout, and whose row StateKey is row.
func DecodeStateRow(row txn.Row, layout topology.Layout) (*State, error) {
	if row.Version == 0 {
		return NewFirstState(layout), nil
	}
	return DecodeState(row.Value)
}

// PrepareUpdate passes update a copy of current, which is the state in the version of its row. It returns the next state
// with the request that stores it, or current and nil if update has changed nothing.
func PrepareUpdate(current *State, version uint64, update func(*State) error) (*State, *txn.Request, error) {
	next := proto.CloneOf(current)
	if err := update(next); err != nil {
		return nil, nil, err
	}
	if next.Epoch = current.Epoch; proto.Equal(next, current) {
		return current, nil, nil
	}
	if err := validateChange(current, next); err != nil {
		return nil, nil, fmt.Errorf("invalid change of the cluster state: %w", err)
	}
	next.Epoch++
	data, err := EncodeState(next)
	if err != nil {
		return nil, nil, err
	}
	return next, newWriteRequest(StateKey, version, data), nil
}
