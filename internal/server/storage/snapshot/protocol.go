package snapshot

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/s2"

	"github.com/forestamp/forestamp/internal/server/storage/frame"
	"github.com/forestamp/forestamp/internal/server/storage/lsm"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/state"
)

// A snapshot stream carries any number of exchanges: a snapshotRequest, a
// snapshotResponse, and for some kinds sequences of chunks. A chunk is a frame
// with an S2 block, and an empty frame ends a sequence.
type requestKind string

const (
	createRequest   requestKind = "create"   // Answered with a manifest.
	rowsRequest     requestKind = "rows"     // Answered with the rows of one key range.
	hashRequest     requestKind = "hash"     // Answered with the xxHash64 of the chunks that rowsRequest would send, after each of them, until they have MaxBytes.
	recordsRequest  requestKind = "records"  // Answered with the metadata, the needed records and the deferred entries.
	progressRequest requestKind = "progress" // Renews the sender's lease.
	boundsRequest   requestKind = "bounds"   // Answered with the metadata of the source's last batch.
	sizeRequest     requestKind = "size"     // Answered like boundsRequest, and with the size that a snapshot would have, records included.
)

const (
	// A chunk may exceed Sizes.ChunkBytes by the record of one slot.
	maxSnapshotChunkBytes   = 1 << 30
	maxSnapshotMessageBytes = 64 << 20
)

var errSnapshotRows = errors.New("snapshot chunk has malformed rows")

type snapshotRequest struct {
	Kind requestKind `json:"kind"`
	// CutSlot is the future slot of the snapshot to create, or 0 for the source's applied slot.
	CutSlot  state.Slot      `json:"cut_slot,omitzero"`
	ID       uint64          `json:"id,omitzero"`
	Range    schema.KeyRange `json:"range,omitzero"`
	MaxBytes int64           `json:"max_bytes,omitzero"`
	Progress progressReport  `json:"progress,omitzero"`
}

type snapshotResponse struct {
	Error         string          `json:"error,omitzero"`
	Manifest      Manifest        `json:"manifest,omitzero"`
	Metadata      schema.Metadata `json:"metadata,omitzero"`
	SnapshotBytes int64           `json:"snapshot_bytes,omitzero"`
}

type Manifest struct {
	// ID is equal on all sources that cut at the same slot, whose rows are interchangeable.
	ID          uint64           `json:"id"`
	AppliedSlot state.Slot       `json:"applied_slot"`
	Ranges      []lsm.SizedRange `json:"ranges"`
	// RecordBytes is the size of the records and deferred entries. It grows while another group is down.
	RecordBytes int64 `json:"record_bytes,omitzero"`
	// IsVerified is set by the receiver while a second peer has confirmed every ingested part.
	IsVerified bool `json:"is_verified,omitzero"`
	// RowMark is set by the receiver, for the row files of its copy.
	RowMark schema.RowMark `json:"row_mark,omitzero"`
	// Complete is set by the receiver once it holds all of the snapshot.
	Complete bool `json:"complete,omitzero"`
}

// isCommonCut reports whether other peers may hold the same snapshot.
func (m *Manifest) isCommonCut() bool { return m.ID == uint64(m.AppliedSlot) }

func (m *Manifest) getTotalBytes() (byteCount int64) {
	for _, next := range m.Ranges {
		byteCount += next.Bytes
	}
	return byteCount + m.RecordBytes
}

// validateRanges checks that the ranges cover schema.ReplicatedKeys in order.
func (m *Manifest) validateRanges() error {
	end := schema.ReplicatedKeys.Start
	for index, next := range m.Ranges {
		if !bytes.Equal(next.Start, end) || !next.ContainsKey(next.Start) {
			return fmt.Errorf("range %d of the snapshot is [%q, %q), expected keys from %q", index, next.Start, next.End, end)
		}
		end = next.End
	}
	if !bytes.Equal(end, schema.ReplicatedKeys.End) {
		return fmt.Errorf("the ranges of the snapshot end at %q, expected %q", end, schema.ReplicatedKeys.End)
	}
	return nil
}

func writeMessage(writer io.Writer, message any) error {
	body, err := json.Marshal(message)
	if err == nil {
		_, err = writer.Write(frame.Encode(body))
	}
	return err
}

func readMessage(reader io.Reader, message any) error {
	body, err := frame.Read(reader, maxSnapshotMessageBytes)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, message)
}

func exchangeMessages(stream io.ReadWriter, request snapshotRequest) (response snapshotResponse, err error) {
	if err = writeMessage(stream, request); err == nil {
		err = readMessage(stream, &response)
	}
	if err == nil && response.Error != "" {
		err = errors.New(response.Error)
	}
	return response, err
}

// RequestBounds returns the metadata of the last batch of the peer on the other end of stream.
func RequestBounds(stream io.ReadWriter) (schema.Metadata, error) {
	response, err := exchangeMessages(stream, snapshotRequest{Kind: boundsRequest})
	return response.Metadata, err
}

// RequestSize returns the peer's applied slot, and the size that its snapshot would have.
func RequestSize(stream io.ReadWriter) (appliedSlot state.Slot, byteCount int64, _ error) {
	response, err := exchangeMessages(stream, snapshotRequest{Kind: sizeRequest})
	return response.Metadata.AppliedSlot, response.SnapshotBytes, err
}

// readChunks passes each chunk of a sequence to use, which must not retain it.
func readChunks(stream io.Reader, use func(chunk []byte) error) error {
	var chunk []byte
	for {
		block, err := frame.Read(stream, maxSnapshotChunkBytes)
		if err != nil || len(block) == 0 {
			return err
		}
		if chunk, err = s2.Decode(chunk[:cap(chunk)], block); err != nil {
			return err
		}
		if err := use(chunk); err != nil {
			return err
		}
	}
}

// VisitChunkRows decodes a chunk of readChunk.
func VisitChunkRows(chunk []byte, visit func(key, value []byte) error) error {
	for len(chunk) > 0 {
		key, rest, _ := frame.CutLengthPrefixed(chunk)
		value, rest, ok := frame.CutLengthPrefixed(rest)
		if !ok {
			return errSnapshotRows
		}
		if err := visit(key, value); err != nil {
			return err
		}
		chunk = rest
	}
	return nil
}
