// Package node composes the protocol state machines of one server. A Node has
// no goroutines, I/O or clock reads: a driver passes it inputs, calls Flush
// after each batch of them, and performs the returned Output.
package node

import (
	"errors"
	"time"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
	"github.com/forestamp/forestamp/internal/wire"
)

// Node is one replica and coordinator. It is not safe for concurrent use.
type Node struct{ output Output }

// New returns a Node that resumes from disk, or an error if the log is invalid.
func New(config Config, disk Disk, now Time) (*Node, error) { return nil, errors.ErrUnsupported }

// Receive handles a frame that arrived from a peer at monotonic time receivedAt.
// The driver delivers every frame that has arrived before it calls Flush.
func (n *Node) Receive(from topology.NodeID, frame *wire.Frame, receivedAt time.Duration) {}

// Submit starts a call. Exactly one Reply follows in a later Output.
func (n *Node) Submit(call txn.Call) {}

// CompleteLogWrite reports that Output.Log is durable.
func (n *Node) CompleteLogWrite() {}

// CompleteWrite reports that Output.Write is visible to reads.
func (n *Node) CompleteWrite() {}

// CompleteRead returns a filled element of Output.Reads.
func (n *Node) CompleteRead(batch *state.ReadBatch) {}

// CompleteRecordRead returns a filled element of Output.RecordReads.
func (n *Node) CompleteRecordRead(read *state.RecordRead) {}

// SetDurableSlot reports that the store would recover to at least slot.
func (n *Node) SetDurableSlot(slot state.Slot) {}

// RequestCut makes a later WriteBatch end exactly at slot, with Cut set. It
// returns false if execution has already passed slot.
func (n *Node) RequestCut(slot state.Slot) bool { return false }

// SetDraining makes the coordinator refuse new calls with CodeUnavailable.
func (n *Node) SetDraining(draining bool) {}

// Flush advances time, processes the inputs and returns the resulting work.
func (n *Node) Flush(now Time) *Output { return &n.output }

// GetStatus describes the Node as of the last Flush.
func (n *Node) GetStatus() Status { return Status{} }
