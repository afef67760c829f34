package storage

import (
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble's checksums do not cover the position of a block, so a lost or misdirected write can leave a valid block of another
// table. Each table therefore has a file with a checksum of each page. That is optional: it is not synced, and is ignored
// after a power loss that has damaged it or dropped the table's identity, which is the salt of its frame.
const (
	tableChecksumSuffix = ".crc"
	// tableChecksumBytes is small because an open table keeps its checksums in memory, and a block must also pass Pebble's.
	tableChecksumBytes = 2
)

func getTableChecksumPath(tablePath string) string {
	return strings.TrimSuffix(tablePath, tableSuffix) + tableChecksumSuffix
}

func computeTablePageChecksum(page []byte) uint16 { return uint16(crc32.Checksum(page, checksumTable)) }

// writeTableChecksums does not wait for space.
func (g *guardedFS) writeTableChecksums(table vfs.File, path string, size int64) error {
	frame, buffer := startFrame(nil), make([]byte, min(size, tableBufferBytes))
	for offset := int64(0); offset < size; offset += tableBufferBytes {
		pages := buffer[:min(size-offset, tableBufferBytes)]
		if count, err := table.ReadAt(pages, offset); count < len(pages) {
			return err
		}
		for page := range slices.Chunk(pages, pageBytes) {
			frame = byteOrder.AppendUint16(frame, computeTablePageChecksum(page))
		}
	}
	return g.attemptWrite(false, func() error {
		file, err := g.FS.Create(getTableChecksumPath(path), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		_, err = file.Write(finishFrame(frame, byteOrder.Uint32(g.computeTableIdentity(path))))
		return errors.Join(err, file.Close())
	})
}

// removeTableChecksums must precede the creation and the removal of the file at path, which need not be a table.
func (g *guardedFS) removeTableChecksums(path string) error {
	if !g.isDatabaseTable(path) {
		return nil
	}
	if exists, err := g.checkExists(getTableChecksumPath(path)); !exists {
		return err
	}
	return g.Remove(getTableChecksumPath(path))
}

// verifiedTable is a table whose ReadAt, the only read that Pebble uses, verifies whole pages.
type verifiedTable struct {
	vfs.File
	disk      *guardedFS
	path      string
	size      int64
	checksums []byte
}

// loadTableChecksums returns a verifiedTable, or table itself if that has no valid checksum file.
func (g *guardedFS) loadTableChecksums(table vfs.File, path string, footer tableFooter) (vfs.File, error) {
	frame, err := g.readFileRange(getTableChecksumPath(path), 0, -1)
	if errors.Is(err, fs.ErrNotExist) || len(footer.identity) < tableIdentityBytes {
		return table, nil
	}
	pageCount := int((footer.tableBytes + pageBytes - 1) / pageBytes)
	if checksums, err := decodeFrame(frame, byteOrder.Uint32(footer.identity)); err == nil && len(checksums) == pageCount*tableChecksumBytes {
		table = &verifiedTable{table, g, path, footer.tableBytes, checksums}
	}
	return table, err
}

func (t *verifiedTable) ReadAt(data []byte, offset int64) (int, error) {
	if offset >= t.size {
		return 0, io.EOF
	}
	start, end := offset&^(pageBytes-1), min((offset+int64(len(data))+pageBytes-1)&^(pageBytes-1), t.size)
	buffer := pageBuffers.Get().(*[]byte)
	defer pageBuffers.Put(buffer)
	copiedBytes := 0
	for start < end {
		length := int(min(end-start, tableBufferBytes))
		*buffer = slices.Grow((*buffer)[:0], length)[:length]
		if count, err := t.File.ReadAt(*buffer, start); count < length {
			return 0, err
		}
		for page := range slices.Chunk(*buffer, pageBytes) {
			if computeTablePageChecksum(page) != byteOrder.Uint16(t.checksums[start/pageBytes*tableChecksumBytes:]) {
				return 0, t.disk.recordFailure(newCorruptionError(t.path, start, errPageChecksum))
			}
			copiedBytes += copy(data[copiedBytes:], page[max(offset-start, 0):])
			start += pageBytes
		}
	}
	if copiedBytes < len(data) {
		return copiedBytes, io.EOF
	}
	return copiedBytes, nil
}
