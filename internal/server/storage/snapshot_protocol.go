package storage

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/s2"

	"github.com/forestamp/forestamp/internal/state"
)

// A snapshot stream carries any number of exchanges: a snapshotRequest, a
// snapshotResponse, and for some kinds sequences of chunks. A chunk is a frame
// with an S2 block, and an empty frame ends a sequence.
type requestKind string

const (
	createRequest   requestKind = "create"   // Answered with a manifest.
	rowsRequest     requestKind = "rows"     // Answered with the rows of one key range.
	recordsRequest  requestKind = "records"  // Answered with the metadata, the needed records and the deferred entries.
	progressRequest requestKind = "progress" // Renews the sender's lease.
	boundsRequest   requestKind = "bounds"   // Answered with the metadata of the source's last batch.
	sizeRequest     requestKind = "size"     // Answered like boundsRequest, and with the size that a snapshot would have, records included.
)

const (
	// snapshotChunkBytes is the size at which a chunk ends.
	snapshotChunkBytes = 1 << 20
	// A chunk may exceed that by the record of one slot.
	maxSnapshotChunkBytes   = 1 << 30
	maxSnapshotMessageBytes = 64 << 20
)

var errSnapshotRows = errors.New("snapshot chunk has malformed rows")

type snapshotRequest struct {
	Kind requestKind `json:"kind"`
	// CutSlot is the future slot of the snapshot to create, or 0 for the source's applied slot.
	CutSlot  state.Slot     `json:"cut_slot,omitzero"`
	ID       uint64         `json:"id,omitzero"`
	Range    keyRange       `json:"range,omitzero"`
	Progress progressReport `json:"progress,omitzero"`
}

type snapshotResponse struct {
	Error         string           `json:"error,omitzero"`
	Manifest      snapshotManifest `json:"manifest,omitzero"`
	Metadata      metadata         `json:"metadata,omitzero"`
	SnapshotBytes int64            `json:"snapshot_bytes,omitzero"`
}

type snapshotManifest struct {
	// ID is equal on all sources that cut at the same slot, whose rows are interchangeable.
	ID          uint64       `json:"id"`
	AppliedSlot state.Slot   `json:"applied_slot"`
	Ranges      []sizedRange `json:"ranges"`
	// RecordBytes is the size of the records and deferred entries. It grows while another group is down.
	RecordBytes int64 `json:"record_bytes,omitzero"`
	// Complete is set by the receiver once it holds all of the snapshot.
	Complete bool `json:"complete,omitzero"`
}

// keyRange holds the Pebble keys in [Start, End).
type keyRange struct {
	Start []byte `json:"start"`
	End   []byte `json:"end"`
}

type sizedRange struct {
	keyRange
	Bytes int64 `json:"bytes"` // An estimate of the size on disk.
}

func (r keyRange) containsKey(key []byte) bool {
	return bytes.Compare(r.Start, key) <= 0 && bytes.Compare(key, r.End) < 0
}

func (m *snapshotManifest) getTotalBytes() (byteCount int64) {
	for _, next := range m.Ranges {
		byteCount += next.Bytes
	}
	return byteCount + m.RecordBytes
}

// validateRanges checks that the ranges cover replicatedKeys in order.
func (m *snapshotManifest) validateRanges() error {
	end := replicatedKeys.Start
	for index, next := range m.Ranges {
		if !bytes.Equal(next.Start, end) || !next.containsKey(next.Start) {
			return fmt.Errorf("range %d of the snapshot is [%q, %q), expected keys from %q", index, next.Start, next.End, end)
		}
		end = next.End
	}
	if !bytes.Equal(end, replicatedKeys.End) {
		return fmt.Errorf("the ranges of the snapshot end at %q, expected %q", end, replicatedKeys.End)
	}
	return nil
}

func writeMessage(writer io.Writer, message any) error {
	body, err := json.Marshal(message)
	if err == nil {
		_, err = writer.Write(encodeFrame(body))
	}
	return err
}

func readMessage(reader io.Reader, message any) error {
	body, err := readFrame(reader, maxSnapshotMessageBytes)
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

// readChunks passes each chunk of a sequence to use, which must not retain it.
func readChunks(stream io.Reader, use func(chunk []byte) error) error {
	var chunk []byte
	for {
		block, err := readFrame(stream, maxSnapshotChunkBytes)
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
