package snapshot

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
)

// dispute is the contents of disk.DisputeFileName. It outlasts the copy in which the peers differed,
// so that a later copy does not take the rows of one of them when the other is unavailable.
type dispute struct {
	// Peers are the names of the contradicted peers.
	Peers []string `json:"peers"`
	// Start is the first Pebble key of the part in which they last differed. Key, if known, is that of a differing row.
	Start []byte `json:"start"`
	Key   []byte `json:"key,omitzero"`
}

func (d *dispute) describeDifference() string {
	peers := strings.Join(slices.Sorted(slices.Values(d.Peers)), ", ")
	switch {
	case len(d.Key) >= schema.DataHeaderBytes && d.Key[0] == schema.DataPrefix:
		return fmt.Sprintf("key %q differs among %s", schema.GetEntryKey(d.Key), peers)
	case len(d.Key) > 0:
		return "a stored result differs among " + peers
	}
	return "rows differ among " + peers
}

func (r *Receiver) getDisputePath() string { return r.disk.PathJoin(r.directory, disk.DisputeFileName) }

// readDispute returns the zero value if there is no dispute.
func (r *Receiver) readDispute() (stored dispute, _ error) {
	body, err := r.disk.ReadOptionalFrameFile(r.getDisputePath())
	if body == nil {
		return stored, err
	}
	return stored, json.Unmarshal(body, &stored)
}

func (r *Receiver) writeDispute(d dispute) error {
	return r.disk.RecordFailure(r.disk.ReplaceFile(r.getDisputePath(), func(writer io.Writer) error { return writeMessage(writer, d) }))
}

// ForgetDispute follows the end of the need for a copy. A crash may undo it.
func (r *Receiver) ForgetDispute() error {
	r.refusal.Store(nil)
	return r.disk.RemoveAll(r.getDisputePath())
}

// findDifferingKey returns the first Pebble key in keys whose row differs between the snapshots id of two peers, or nil after a failure.
func findDifferingKey(ctx context.Context, sources [2]Source, id uint64, keys schema.KeyRange) []byte {
	var errs [2]error
	getFirstRow, stopFirst := iter.Pull2(sources[0].listRows(ctx, id, keys, &errs[0]))
	defer stopFirst()
	getSecondRow, stopSecond := iter.Pull2(sources[1].listRows(ctx, id, keys, &errs[1]))
	defer stopSecond()
	for {
		firstKey, firstValue, hasFirst := getFirstRow()
		secondKey, secondValue, hasSecond := getSecondRow()
		switch order := bytes.Compare(firstKey, secondKey); {
		case errors.Join(errs[:]...) != nil || !hasFirst && !hasSecond:
			return nil
		case !hasFirst || hasSecond && order > 0:
			return bytes.Clone(secondKey)
		case order != 0 || !bytes.Equal(firstValue, secondValue):
			return bytes.Clone(firstKey)
		}
	}
}

// listRows yields the Pebble keys and inline values in keys of the peer's snapshot id, each valid until the next. It sets *err at its end.
func (source Source) listRows(ctx context.Context, id uint64, keys schema.KeyRange, err *error) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		*err = source.UseStream(ctx, func(stream io.ReadWriter) error {
			if _, err := exchangeMessages(stream, snapshotRequest{Kind: rowsRequest, ID: id, Range: keys}); err != nil {
				return err
			}
			return readChunks(stream, func(chunk []byte) error {
				return VisitChunkRows(chunk, func(key, value []byte) error {
					if !yield(key, value) {
						return context.Canceled
					}
					return nil
				})
			})
		})
	}
}
