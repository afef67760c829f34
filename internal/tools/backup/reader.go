package backup

import (
	"bufio"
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

	"github.com/forestamp/forestamp/internal/tools/importer"
	"github.com/forestamp/forestamp/internal/topology"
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
	layout topology.Layout // Of the source cluster.
}

func (m *Manifest) getPartFile(directory string, group Group, index int) partFile {
	layout := topology.Layout{GroupCount: m.GroupCount, ShardCount: int(group.NextShard)}
	return partFile{group.Parts[index], m.getPartPath(directory, group.Index, index), group.Index, layout}
}

// checkRowGroups returns an error unless group stores all of rows. Without a ShardCount, as in format 1, it accepts any.
func checkRowGroups(rows []*adminv1.Row, layout topology.Layout, group int) error {
	for index := 0; index < len(rows) && layout.ShardCount > 0; index++ {
		if actual := layout.GetKeyGroup(string(rows[index].Key)); actual != group {
			return fmt.Errorf("key %.100q belongs to group %d, expected %d", rows[index].Key, actual, group)
		}
	}
	return nil
}

// ListFiles returns the files in directory that hold the rows after the first skippedRowCount of a Reader.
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

// Verify checks every file's checksum, its row count and the group of each row.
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
	reader, err := p.openReader(io.MultiWriter(digest, progress))
	if err != nil {
		return err
	}
	defer func() { _ = reader.file.Close() }() // Read-only.
	for err == nil {
		if err = context.Cause(ctx); err == nil {
			_, err = reader.readRows()
		}
	}
	if err != io.EOF {
		return err
	}
	if actual := hex.EncodeToString(digest.Sum(nil)); actual != p.SHA256 {
		return fmt.Errorf("%s is corrupt: its SHA-256 is %s, expected %q", p.path, actual, p.SHA256)
	}
	return nil
}

// Reader is an importer.Source of a backup's rows. It takes a batch from each
// file of a round in turn, so that a restore loads all groups at once.
type Reader struct {
	files    Files // Those that it has not opened.
	progress io.Writer
	queue    []*partReader // The open files.
	rows     []*adminv1.Row
}

type partReader struct {
	partFile
	file              *os.File
	decompressor      *bufio.Reader
	remainingRowCount int64
}

func (p partFile) openReader(progress io.Writer) (*partReader, error) {
	file, err := os.Open(p.path)
	if err != nil {
		return nil, err
	}
	return &partReader{p, file, bufio.NewReader(s2.NewReader(io.TeeReader(file, progress))), p.RowCount}, nil
}

// readRows returns the next batch, or io.EOF after the last.
func (p *partReader) readRows() ([]*adminv1.Row, error) {
	var batch adminv1.ExportResponse
	err := protodelim.UnmarshalFrom(p.decompressor, &batch)
	if err == nil {
		p.remainingRowCount -= int64(len(batch.Rows))
		err = checkRowGroups(batch.Rows, p.layout, p.group)
	} else if err == io.EOF && p.remainingRowCount != 0 {
		err = fmt.Errorf("its row count differs from the manifest's by %d", -p.remainingRowCount)
	}
	if _, isReadError := errors.AsType[*os.PathError](err); err != nil && err != io.EOF && !isReadError {
		err = fmt.Errorf("%s is corrupt: %w", p.path, err)
	}
	return batch.Rows, err
}

// NewReader returns a Reader that copies the bytes that it reads to progress.
func (f Files) NewReader(progress io.Writer) *Reader { return &Reader{files: f, progress: progress} }

// ReadRecord implements importer.Source.
func (r *Reader) ReadRecord() (importer.Record, error) {
	for len(r.rows) == 0 {
		if err := r.readBatch(); err != nil {
			return importer.Record{}, err
		}
		skippedCount := min(r.files.skippedRowCount, int64(len(r.rows)))
		r.rows, r.files.skippedRowCount = r.rows[skippedCount:], r.files.skippedRowCount-skippedCount
	}
	row := r.rows[0]
	r.rows = r.rows[1:]
	return importer.Record{Key: string(row.Key), Value: row.Value}, nil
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
		reader, err := part.openReader(r.progress)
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
