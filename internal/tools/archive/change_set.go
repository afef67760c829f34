package archive

import (
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/forestamp/forestamp/internal/tools/backup"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	// stripeCount is the number of databases, which take their batches concurrently.
	stripeCount   = 8
	memTableBytes = 32 << 20
	shardBytes    = 4
	versionBytes  = 8
)

// changeSet holds the last state of each changed key of some shards, which may exceed the memory. A key is its shard
// and the user's key, and a value is the version, 0 for a deletion, and the user's value.
//
// Replaying the changes into the cluster would need no disk. But each key must be written with one value
// only, or a suspended restore command could put back an earlier one while another opens the cluster.
type changeSet struct {
	directory string
	layout    topology.Layout
	// groupIndexes holds the index in the manifest's Groups of each selected shard, and otherwise -1.
	groupIndexes []int
	stripes      []*pebble.DB // Shard s is in s % stripeCount.
	// failure ends with the first error of a flush or a compaction, after which a commit may block forever.
	failure context.Context
	fail    context.CancelCauseFunc
}

type silentLogger struct{ pebble.Logger }

func (silentLogger) Infof(string, ...any) {}

func newChangeSet(m *backup.Manifest) (_ *changeSet, err error) {
	s := &changeSet{layout: topology.Layout{ShardCount: m.ShardCount}, groupIndexes: make([]int, m.ShardCount)}
	for shard := range s.groupIndexes {
		s.groupIndexes[shard] = -1
	}
	for index, group := range m.Groups {
		for shard := range group.Shards {
			s.groupIndexes[shard] = index
		}
	}
	if s.directory, err = os.MkdirTemp("", "forestamp-changes-"); err != nil {
		return nil, describeTemporaryError(err)
	}
	s.failure, s.fail = context.WithCancelCause(context.Background())
	for index := range stripeCount {
		stripe, err := pebble.Open(filepath.Join(s.directory, strconv.Itoa(index)), &pebble.Options{
			DisableWAL: true, MemTableSize: memTableBytes, L0StopWritesThreshold: 100, L0CompactionThreshold: 16, MaxOpenFiles: 100,
			Logger: silentLogger{pebble.DefaultLogger}, EventListener: &pebble.EventListener{BackgroundError: s.fail},
		})
		if err != nil {
			s.close()
			return nil, describeTemporaryError(err)
		}
		s.stripes = append(s.stripes, stripe)
	}
	return s, nil
}

func describeTemporaryError(err error) error {
	return fmt.Errorf("store the changes in a temporary directory, which TMPDIR selects: %w", err)
}

func (s *changeSet) close() {
	for index := 0; index < len(s.stripes) && s.failure.Err() == nil; index++ {
		_ = s.stripes[index].Close() // Its contents are discarded.
	}
	_ = os.RemoveAll(s.directory) // A leftover only wastes space.
}

func appendKey(buffer []byte, shard int, key string) []byte {
	return append(binary.BigEndian.AppendUint32(buffer, uint32(shard)), key...)
}

// changeBatch holds the changes of one segment, by stripe.
type changeBatch struct {
	set     *changeSet
	stripes []*pebble.Batch
}

func (s *changeSet) newBatch() changeBatch {
	b := changeBatch{set: s}
	for _, stripe := range s.stripes {
		b.stripes = append(b.stripes, stripe.NewBatch())
	}
	return b
}

func (b changeBatch) addRows(rows []txn.Row) error {
	for _, row := range rows {
		shard := b.set.layout.GetShard(row.Key)
		if b.set.groupIndexes[shard] < 0 {
			continue
		}
		operation := b.stripes[shard%stripeCount].SetDeferred(shardBytes+len(row.Key), versionBytes+len(row.Value))
		appendKey(operation.Key[:0], shard, row.Key)
		binary.BigEndian.PutUint64(operation.Value, row.Version)
		copy(operation.Value[versionBytes:], row.Value)
		if err := operation.Finish(); err != nil {
			return err
		}
	}
	return nil
}

// commitBatches applies batches in order.
func (s *changeSet) commitBatches(batches []changeBatch) (err error) {
	var committers errgroup.Group
	for stripe := range s.stripes {
		committers.Go(func() (err error) {
			for index := 0; index < len(batches) && err == nil; index++ {
				err = batches[index].stripes[stripe].Commit(pebble.NoSync)
			}
			return err
		})
	}
	finished := make(chan error, 1)
	go func() { finished <- committers.Wait() }()
	select {
	case err = <-finished:
	case <-s.failure.Done():
		err = context.Cause(s.failure)
	}
	if err != nil {
		return describeTemporaryError(err)
	}
	return nil
}

// newIterator returns one over the changes of shard.
func (s *changeSet) newIterator(shard int) (*pebble.Iterator, error) {
	return s.stripes[shard%stripeCount].NewIter(&pebble.IterOptions{LowerBound: appendKey(nil, shard, ""), UpperBound: appendKey(nil, shard+1, "")})
}
