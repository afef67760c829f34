package archive

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/protocol/feed"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/tools/backup"
	"github.com/forestamp/forestamp/internal/tools/importer"
	"github.com/forestamp/forestamp/internal/tools/objectstore"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

const (
	// hourSlot is the first slot of an hour in 2020. The history has two transactions in each of the slots around it.
	hourSlot            = state.Slot(440_000 * time.Hour / txn.SlotWidth)
	firstSlot, lastSlot = hourSlot - 50, hourSlot + 50
	testShardCount      = 20
)

// history is an archive, and the transactions from which a test writes its files.
type history struct {
	*Archive
	t            testing.TB
	transactions []feed.Transaction
}

func newHistory(t testing.TB) *history {
	archive, err := OpenOrCreate(t.Context(), filepath.Join(t.TempDir(), "archive"), "cluster")
	require.NoError(t, err)
	h, random := &history{Archive: archive, t: t}, rand.New(rand.NewPCG(1, 0))
	for index := range uint64(2 * (lastSlot - firstSlot)) {
		slot := uint64(firstSlot) + 1 + index/2
		row := txn.Row{Key: fmt.Sprint(random.IntN(40))}
		if random.IntN(3) > 0 {
			row.Value, row.Version = fmt.Append(nil, index), slot<<txn.VersionIndexBits|index
		}
		h.transactions = append(h.transactions, feed.Transaction{Position: txn.NewPosition(slot, 1+index), Changes: []txn.Row{row}})
	}
	return h
}

func (h *history) computeRows(position txn.Position) map[string]txn.Row {
	rows := map[string]txn.Row{}
	for _, transaction := range h.transactions {
		if row := transaction.Changes[0]; transaction.Position.Compare(position) <= 0 {
			rows[row.Key] = row
		}
	}
	maps.DeleteFunc(rows, func(_ string, row txn.Row) bool { return row.Version == 0 })
	return rows
}

func (h *history) encodeTransactions(slots slotRange) []byte {
	var encoder codec.Coder
	for _, transaction := range h.transactions {
		if slot := state.Slot(transaction.Position.GetSlot()); slot > slots.after && slot <= slots.through {
			transaction.Code(&encoder)
		}
	}
	return encoder.Data
}

// writeSegments writes those of slotCount slots from after to through, and returns the path of the last.
func (h *history) writeSegments(after, through, slotCount state.Slot) (path string) {
	for ; after < through; after += slotCount {
		slots := slotRange{after, min(after+slotCount, through)}
		path = h.getSegmentPath(newSegment(slots))
		require.NoError(h.t, objectstore.WriteFile(h.t.Context(), path, h.encodeSegment(slots, h.encodeTransactions(slots))))
	}
	return path
}

// writeBase writes a backup of two groups, whose shards are not those of a new cluster. With 3 replicas it is unverified.
func (h *history) writeBase(name string, slot state.Slot, replicaCount int) {
	m := backup.Manifest{Version: 3, ClusterID: h.ClusterID, Slot: slot, GroupCount: 2, ShardCount: testShardCount, ReplicaCount: replicaCount, AppliedRequests: new(adminv1.RequestSet)}
	rows := h.computeRows(feed.GetSlotEnd(slot))
	for index, shards := range [][2]int{{0, 5}, {5, testShardCount}} {
		group, batch := backup.Group{Index: index, Shards: map[uint32]backup.Shard{}, IsComplete: true}, new(adminv1.ExportResponse)
		for shard := shards[0]; shard < shards[1]; shard++ {
			hasher := admin.NewShardHasher()
			for _, key := range slices.Sorted(maps.Keys(rows)) {
				if (topology.Layout{ShardCount: testShardCount}).GetShard(key) == shard {
					hasher.AddRow(rows[key])
					batch.Rows = append(batch.Rows, &adminv1.Row{Key: []byte(key), Value: rows[key].Value, Version: rows[key].Version})
				}
			}
			group.Shards[uint32(shard)] = backup.Shard{Digest: hex.EncodeToString(hasher.GetDigest())}
		}
		var file bytes.Buffer
		compressor := s2.NewWriter(&file)
		_, err := protodelim.MarshalTo(compressor, batch)
		require.NoError(h.t, errors.Join(err, compressor.Close()))
		group.Parts = []backup.Part{{RowCount: int64(len(batch.Rows)), SHA256: fmt.Sprintf("%x", sha256.Sum256(file.Bytes()))}}
		m.Groups = append(m.Groups, group)
		require.NoError(h.t, objectstore.WriteFile(h.t.Context(), filepath.Join(h.getBasePath(name), fmt.Sprintf("group-%04d-000000.rows", index)), file.Bytes()))
	}
	data, err := json.Marshal(m)
	require.NoError(h.t, errors.Join(err, objectstore.WriteFile(h.t.Context(), filepath.Join(h.getBasePath(name), "manifest.json"), data)))
}

func (h *history) readCatalog() *Catalog {
	catalog, err := h.ReadCatalog(h.t.Context())
	require.NoError(h.t, err)
	return catalog
}

// readRows returns the state at position, from the groups of its base one at a time.
func (h *history) readRows(position txn.Position) (map[string]txn.Row, error) {
	rows := map[string]txn.Row{}
	for group := range 2 {
		point, err := h.readCatalog().FindPoint(h.t.Context(), position.String(), "", group)
		if err != nil {
			return nil, err
		}
		_, err = point.VisitRows(h.t.Context(), nil, io.Discard, func(row txn.Row) error {
			require.NotContains(h.t, rows, row.Key)
			rows[row.Key] = row
			return nil
		})
		if point.Close(); err != nil {
			return nil, err
		}
	}
	return rows, nil
}

func (h *history) requireRows(position txn.Position) {
	h.t.Helper()
	rows, err := h.readRows(position)
	require.NoError(h.t, err)
	require.Equal(h.t, h.computeRows(position), rows, "at %v", position)
}

func TestOverlappingSegmentsYieldTheStateAtEachPosition(t *testing.T) {
	t.Parallel()
	h := newHistory(t)
	h.writeSegments(firstSlot, hourSlot+10, 2)
	h.writeSegments(hourSlot-20, lastSlot, 3)
	h.writeBase("base", firstSlot+9, 1)
	h.requireRows(feed.GetSlotEnd(firstSlot + 9))
	for index := 18; index < len(h.transactions); index += 45 {
		h.requireRows(h.transactions[index].Position)
	}
	_, err := h.readRows(h.transactions[16].Position)
	require.ErrorContains(t, err, "no complete base precedes it", "the base holds the later transaction of that slot")
}

func TestReaderResumesAfterAnyRecord(t *testing.T) {
	t.Parallel()
	h := newHistory(t)
	h.writeSegments(firstSlot, lastSlot, 7)
	h.writeBase("base", lastSlot-15, 1)
	point, err := h.readCatalog().FindPoint(t.Context(), formatSlot(lastSlot), "")
	require.NoError(t, err)
	defer point.Close()
	require.NoError(t, point.ReadChanges(t.Context(), io.Discard))
	readRecords := func(skippedCount int) []string {
		reader, records := point.NewReader(t.Context(), int64(skippedCount), io.Discard), []string{}
		defer reader.Close()
		for record, err := reader.ReadRecord(); err != io.EOF; record, err = reader.ReadRecord() {
			require.True(t, err == nil || err == importer.ErrOmitted)
			records = append(records, fmt.Sprint(record, err))
		}
		return records
	}
	all := readRecords(0)
	require.Greater(t, len(all), len(h.computeRows(feed.GetSlotEnd(lastSlot))))
	for count := range len(all) + 1 {
		require.Equal(t, all[count:], readRecords(count))
	}
}

func TestGapOrDamageIsAnErrorThatNamesIt(t *testing.T) {
	t.Parallel()
	h := newHistory(t)
	path := h.writeSegments(firstSlot, hourSlot-10, 40)
	h.writeSegments(hourSlot, lastSlot, 10)
	h.writeBase("first", firstSlot, 1)
	require.True(t, h.readCatalog().NeedsBase())
	h.writeBase("second", hourSlot+20, 1)
	require.False(t, h.readCatalog().NeedsBase())
	_, err := h.readRows(feed.GetSlotEnd(hourSlot + 5))
	require.ErrorContains(t, err, "the changes from 2020-03-12T07:59:59.980Z to 2020-03-12T08:00:00.000Z are missing; the archive is restorable "+
		"from 2020-03-12T07:59:59.900Z to 2020-03-12T07:59:59.980Z, and from 2020-03-12T08:00:00.040Z to 2020-03-12T08:00:00.100Z")
	_, err = h.readCatalog().FindPoint(t.Context(), formatSlot(lastSlot), "first")
	require.ErrorContains(t, err, "are missing")
	_, err = h.readCatalog().FindPoint(t.Context(), feed.FormatToken("other", feed.GetSlotEnd(lastSlot)), "")
	require.ErrorContains(t, err, `token belongs to cluster "other"`)

	content, err := os.ReadFile(path)
	require.NoError(t, err)
	slots := slotRange{firstSlot, hourSlot - 10}
	for _, damaged := range [][]byte{
		nil, content[:len(content)-1], slices.Concat(content[:50], []byte{^content[50]}, content[51:]),
		(&Archive{ClusterID: "other"}).encodeSegment(slots, h.encodeTransactions(slots)), h.encodeSegment(slotRange{firstSlot, firstSlot + 1}, nil),
	} {
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		_, err = h.readRows(feed.GetSlotEnd(firstSlot + 1))
		require.ErrorContains(t, err, path+" is corrupt")
	}

	h.ClusterID = "other"
	h.writeBase("foreign", lastSlot, 1)
	h.ClusterID = "cluster"
	require.NoError(t, os.WriteFile(h.getBasePath(".DS_Store"), nil, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(h.getBasePath("second"), "manifest.json"), []byte("{"), 0o600))
	require.Len(t, h.readCatalog().Problems, 3)
	require.True(t, h.readCatalog().NeedsBase())
}

func TestPruneKeepsWhatTheRetainedRangeNeeds(t *testing.T) {
	t.Parallel()
	h := newHistory(t)
	h.writeSegments(firstSlot, lastSlot, 10)
	h.writeBase("old", firstSlot, 1)
	h.writeBase("needed", hourSlot+15, 1)
	h.writeBase("unverified", hourSlot+25, 3)
	h.writeBase("new", hourSlot+40, 1)
	const retention = 20 * txn.SlotWidth

	part := filepath.Join(h.getBasePath("needed"), "group-0001-000000.rows")
	require.NoError(t, os.Rename(part, part+"x"))
	_, err := h.readCatalog().Prune(t.Context(), retention)
	require.ErrorIs(t, err, os.ErrNotExist)
	require.ErrorContains(t, err, `nothing is pruned, because the base "needed"`)
	require.ErrorContains(t, err, part)
	require.NoError(t, os.Rename(part+"x", part))
	h.requireRows(feed.GetSlotEnd(hourSlot))

	for _, expected := range []string{formatSlot(hourSlot + 15), ""} {
		firstTime, err := h.readCatalog().Prune(t.Context(), retention)
		require.NoError(t, err)
		require.Equal(t, expected, firstTime)
	}
	require.Equal(t, []slotRange{{hourSlot + 10, lastSlot}}, h.readCatalog().spans)
	require.NoDirExists(t, h.getBasePath("old"))
	require.NoDirExists(t, h.getChangesPath(getHourName(firstSlot)))
	h.requireRows(feed.GetSlotEnd(lastSlot - 20))
}
