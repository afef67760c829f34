package disk

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/forestamp/forestamp/internal/server/storage/frame"
)

// Pebble's checksums do not cover the position of a block, so a lost or misdirected write can leave a valid block of another
// table. Each table therefore has a file with a checksum of each page. The table's identity is the salt of its frame.
// Both are durable before Pebble's manifest names the table. A table of an earlier release, or one that was written
// on a full disk, may lack them. It is valid, and the store rewrites it.
const (
	tableChecksumSuffix = ".crc"
	// tableChecksumBytes is small because an open table keeps its checksums in memory, and a block must also pass Pebble's.
	tableChecksumBytes = 2
)

func getTableChecksumPath(tablePath string) string {
	return strings.TrimSuffix(tablePath, TableSuffix) + tableChecksumSuffix
}

func computeTablePageChecksum(page []byte) uint16 {
	return uint16(crc32.Checksum(page, frame.ChecksumTable))
}

// writeTableChecksums syncs the new file and table, concurrently so that they share a commit of the journal. It does not wait for space.
func (g *FS) writeTableChecksums(table vfs.File, path string, size int64) error {
	encoded, buffer := frame.Start(nil), make([]byte, min(size, TableBufferBytes))
	for offset := int64(0); offset < size; offset += TableBufferBytes {
		pages := buffer[:min(size-offset, TableBufferBytes)]
		if count, err := table.ReadAt(pages, offset); count < len(pages) {
			return err
		}
		for page := range slices.Chunk(pages, frame.PageBytes) {
			encoded = binary.LittleEndian.AppendUint16(encoded, computeTablePageChecksum(page))
		}
	}
	var file vfs.File
	err := g.attemptWrite(false, func() (err error) {
		if file, err = g.FS.Create(getTableChecksumPath(path), vfs.WriteCategoryUnspecified); err != nil {
			return err
		}
		if _, err = file.Write(frame.Finish(encoded, binary.LittleEndian.Uint32(g.computeTableIdentity(path)))); err != nil {
			return errors.Join(err, file.Close())
		}
		return nil
	})
	if err != nil {
		return err
	}
	var syncs errgroup.Group
	syncs.Go(func() error { return g.syncOnce(path, table.SyncData) })
	syncs.Go(func() error { return g.syncOnce(getTableChecksumPath(path), file.Sync) })
	return errors.Join(syncs.Wait(), file.Close())
}

// removeTableChecksums must precede the creation and the removal of the file at path, which need not be a table.
func (g *FS) removeTableChecksums(path string) error {
	if !g.isDatabaseTable(path) {
		return nil
	}
	if exists, err := g.CheckExists(getTableChecksumPath(path)); !exists {
		return err
	}
	return g.Remove(getTableChecksumPath(path))
}

var tableBuffers = sync.Pool{New: func() any { return new([]byte) }}

// verifiedTable is a table whose ReadAt, the only read that Pebble uses, verifies whole pages.
type verifiedTable struct {
	vfs.File
	disk      *FS
	path      string
	size      int64
	checksums []byte
}

// CheckHasChecksums reports whether the reads of the table at path are verified, or it has been deleted.
func (g *FS) CheckHasChecksums(path string) (bool, error) {
	table, err := g.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	_, isVerified := table.(*verifiedTable)
	return isVerified, table.Close()
}

// GetUnverifiedCount returns a number that rises whenever a table is written or opened without checksums.
func (g *FS) GetUnverifiedCount() int64 { return g.unverifiedCount.Load() }

// loadTableChecksums returns a verifiedTable, or table itself if that has no valid checksum file.
func (g *FS) loadTableChecksums(table vfs.File, path string, footer tableFooter) (vfs.File, error) {
	encoded, err := g.ReadFileRange(getTableChecksumPath(path), 0, -1)
	if errors.Is(err, fs.ErrNotExist) || len(footer.identity) < tableIdentityBytes {
		return table, nil
	}
	pageCount := int((footer.tableBytes + frame.PageBytes - 1) / frame.PageBytes)
	if checksums, err := frame.Decode(encoded, binary.LittleEndian.Uint32(footer.identity)); err == nil && len(checksums) == pageCount*tableChecksumBytes {
		table = &verifiedTable{table, g, path, footer.tableBytes, checksums}
	}
	return table, err
}

func (t *verifiedTable) ReadAt(data []byte, offset int64) (int, error) {
	if offset >= t.size {
		return 0, io.EOF
	}
	start, end := offset&^(frame.PageBytes-1), min((offset+int64(len(data))+frame.PageBytes-1)&^(frame.PageBytes-1), t.size)
	buffer := tableBuffers.Get().(*[]byte)
	defer tableBuffers.Put(buffer)
	copiedBytes := 0
	for start < end {
		length := int(min(end-start, TableBufferBytes))
		*buffer = slices.Grow((*buffer)[:0], length)[:length]
		if count, err := t.File.ReadAt(*buffer, start); count < length {
			return 0, err
		}
		for page := range slices.Chunk(*buffer, frame.PageBytes) {
			if computeTablePageChecksum(page) != binary.LittleEndian.Uint16(t.checksums[start/frame.PageBytes*tableChecksumBytes:]) {
				return 0, t.disk.RecordFailure(frame.NewCorruptionError(t.path, start, frame.ErrPageChecksum))
			}
			copiedBytes += copy(data[copiedBytes:], page[max(offset-start, 0):])
			start += frame.PageBytes
		}
	}
	if copiedBytes < len(data) {
		return copiedBytes, io.EOF
	}
	return copiedBytes, nil
}
