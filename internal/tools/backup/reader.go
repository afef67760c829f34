package backup

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/tools/importer"
	"github.com/forestamp/forestamp/internal/tools/objectstore"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// Files lists the files of a backup in rounds, each with the next part of every group.
type Files struct {
	rounds [][]partFile
	// skippedRowCount rows of the first round are already loaded.
	skippedRowCount int64
}

type partFile struct {
	Part
	path   string
	group  int
	layout topology.Layout  // Of the source cluster. Format 1 has no ShardCount.
	shards map[uint32]Shard // Of the group; nil before format 3.
	// blockSums holds the hash of each block once the file is verified, so that a Reader yields no row of another file.
	blockSums *[]uint64
}

func (m *Manifest) getPartFile(directory string, group Group, index int) partFile {
	part, layout := group.Parts[index], topology.Layout{GroupCount: m.GroupCount, ShardCount: max(m.ShardCount, int(group.NextShard))}
	path := m.getPartPath(directory, group.Index, part.Number)
	if m.blockSums == nil {
		m.blockSums = map[string]*[]uint64{}
	}
	m.blockSums[path] = cmp.Or(m.blockSums[path], new([]uint64))
	return partFile{part, path, group.Index, layout, group.Shards, m.blockSums[path]}
}

// ListFiles returns the files in directory that hold the rows after the first skippedRowCount of a Reader.
// It is not safe for concurrent use.
func (m *Manifest) ListFiles(directory string, skippedRowCount int64) Files {
	files := Files{skippedRowCount: skippedRowCount}
	for index := 0; ; index++ {
		var round []partFile
		var rowCount int64
		for _, group := range m.Groups {
			if index < len(group.Parts) {
				round = append(round, m.getPartFile(directory, group, index))
				rowCount += group.Parts[index].RowCount
			}
		}
		switch {
		case len(round) == 0:
			return files
		case len(files.rounds) == 0 && skippedRowCount > 0 && rowCount <= files.skippedRowCount:
			files.skippedRowCount -= rowCount
		default:
			files.rounds = append(files.rounds, round)
		}
	}
}

// GetByteCount returns the total size of the files.
func (f Files) GetByteCount() (byteCount int64) {
	for _, file := range slices.Concat(f.rounds...) {
		byteCount += file.Bytes
	}
	return byteCount
}

// Verify checks every file's checksum, its row count, and the digest of each shard or, in format 2, the group of each row.
// It copies the bytes that it reads to progress, concurrently.
func (f Files) Verify(ctx context.Context, progress io.Writer) error {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for _, file := range slices.Concat(f.rounds...) {
		workers.Go(func() error { return file.verifyContents(ctx, progress) })
	}
	return workers.Wait()
}

func (p partFile) verifyContents(ctx context.Context, progress io.Writer) error {
	digest := sha256.New()
	var blockSums []uint64
	reader, err := p.openReader(ctx, io.MultiWriter(digest, progress), func(sum uint64) error {
		blockSums = append(blockSums, sum)
		return nil
	})
	if err != nil {
		return err
	}
	defer func() { _ = reader.file.Close() }() // Read-only.
	hashers := map[uint32]*admin.ShardHasher{}
	for number, shard := range p.shards {
		if shard.PartNumber == p.Number {
			hashers[number] = admin.NewShardHasher()
		}
	}
	for {
		rows, err := reader.readRows()
		if err == io.EOF {
			break
		} else if err = cmp.Or(err, context.Cause(ctx)); err != nil {
			return err
		}
		if err := p.checkRows(rows, hashers); err != nil {
			return fmt.Errorf("%s is corrupt: %w", p.path, err)
		}
	}
	if actual := hex.EncodeToString(digest.Sum(nil)); actual != p.SHA256 {
		return fmt.Errorf("%s is corrupt: its SHA-256 is %s, expected %q", p.path, actual, p.SHA256)
	}
	for number, hasher := range hashers {
		if actual, expected := hex.EncodeToString(hasher.GetDigest()), p.shards[number].Digest; actual != expected {
			return fmt.Errorf("%s is corrupt: the digest of shard %d is %s, expected %q", p.path, number, actual, expected)
		}
	}
	*p.blockSums = blockSums
	return nil
}

// checkRows returns an error if a row does not belong in the file. In format 3 it adds each to the hasher of its shard.
func (p partFile) checkRows(rows []*adminv1.Row, hashers map[uint32]*admin.ShardHasher) error {
	for index := 0; index < len(rows) && p.layout.ShardCount > 0; index++ {
		row := convertRow(rows[index])
		switch shard := p.layout.GetShard(row.Key); {
		case hashers[uint32(shard)] != nil:
			hashers[uint32(shard)].AddRow(row)
		case p.shards != nil:
			return fmt.Errorf("key %.100q belongs to shard %d, which the manifest does not list for this file", row.Key, shard)
		case shard%p.layout.GroupCount != p.group:
			return fmt.Errorf("key %.100q belongs to group %d, expected %d", row.Key, shard%p.layout.GroupCount, p.group)
		}
	}
	return nil
}

func convertRow(row *adminv1.Row) txn.Row {
	return txn.Row{Key: string(row.Key), Value: row.Value, Version: row.Version}
}

// Reader is an importer.Source of a backup's rows. It takes a batch from each
// file of a round in turn, so that a restore loads all groups at once. It yields only verified rows.
type Reader struct {
	ctx      context.Context
	files    Files // Those that it has not opened.
	progress io.Writer
	queue    []*partReader // The open files.
	rows     []*adminv1.Row
}

type partReader struct {
	partFile
	file              io.ReadCloser
	decompressor      *bufio.Reader
	remainingRowCount int64
}

func (p partFile) openReader(ctx context.Context, progress io.Writer, checkBlock func(sum uint64) error) (*partReader, error) {
	file, err := objectstore.OpenFile(ctx, p.path)
	if err != nil {
		return nil, err
	}
	return &partReader{p, file, bufio.NewReader(s2.NewReader(io.TeeReader(&blockReader{source: file, check: checkBlock}, progress))), p.RowCount}, nil
}

// readRows returns the next batch, or io.EOF after the last.
func (p *partReader) readRows() ([]*adminv1.Row, error) {
	var batch adminv1.ExportResponse
	err := protodelim.UnmarshalFrom(p.decompressor, &batch)
	if err == nil {
		p.remainingRowCount -= int64(len(batch.Rows))
	} else if err == io.EOF && p.remainingRowCount != 0 {
		err = fmt.Errorf("its row count differs from the manifest's by %d", -p.remainingRowCount)
	}
	if _, isReadError := errors.AsType[*os.PathError](err); err != nil && err != io.EOF && !isReadError {
		err = fmt.Errorf("%s is corrupt: %w", p.path, err)
	}
	return batch.Rows, err
}

// NewReader returns a Reader that copies the bytes that it reads to progress.
func (f Files) NewReader(ctx context.Context, progress io.Writer) *Reader {
	return &Reader{ctx: ctx, files: f, progress: progress}
}

// ReadRecord implements importer.Source.
func (r *Reader) ReadRecord() (importer.Record, error) {
	row, err := r.ReadRow()
	return importer.Record{Key: row.Key, Value: row.Value}, err
}

// ReadRow returns the next row, or io.EOF after the last.
func (r *Reader) ReadRow() (txn.Row, error) {
	for len(r.rows) == 0 {
		if err := r.readBatch(); err != nil {
			return txn.Row{}, err
		}
		skippedCount := min(r.files.skippedRowCount, int64(len(r.rows)))
		r.rows, r.files.skippedRowCount = r.rows[skippedCount:], r.files.skippedRowCount-skippedCount
	}
	row := r.rows[0]
	r.rows = r.rows[1:]
	return convertRow(row), nil
}

func (r *Reader) readBatch() error {
	if len(r.queue) == 0 {
		return r.openRound()
	}
	part := r.queue[0]
	switch rows, err := part.readRows(); {
	case err == nil:
		r.rows, r.queue = rows, append(r.queue[1:], part)
	case err != io.EOF:
		return err
	default:
		_ = part.file.Close() // Read-only.
		r.queue = r.queue[1:]
	}
	return nil
}

func (r *Reader) openRound() error {
	if len(r.files.rounds) == 0 {
		return io.EOF
	}
	for _, part := range r.files.rounds[0] {
		if *part.blockSums == nil {
			if err := part.verifyContents(r.ctx, io.Discard); err != nil {
				return err
			}
		}
		reader, err := part.openReader(r.ctx, r.progress, newBlockCheck(*part.blockSums))
		if err != nil {
			return err
		}
		r.queue = append(r.queue, reader)
	}
	r.files.rounds = r.files.rounds[1:]
	return nil
}

// Close closes the files.
func (r *Reader) Close() {
	for _, part := range r.queue {
		_ = part.file.Close() // Read-only.
	}
}
