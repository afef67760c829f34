package storage

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

var pagePadding [rowPayloadBytes]byte

// A row under minLargeRowBytes is small. Small rows have files of their own, so that the page cache
// holds many of them per page, and a collection of large rows does not copy them.
const (
	minLargeRowBytes = 256
	sizeClassCount   = 2
)

// rowWriter appends rows to files of its own. Its owner calls syncRows before
// the ordered index receives the addresses, and finishFiles afterwards.
type rowWriter struct {
	files   *rowFiles
	classes [sizeClassCount]pageWriter
	// appendBlock compresses a value. By default it tries every one, so no copy of a row is larger than its original.
	appendBlock func(buffer, data []byte) []byte
	block       []byte
}

func newRowWriter(files *rowFiles) *rowWriter {
	return &rowWriter{files: files, appendBlock: appendCompressed, classes: [sizeClassCount]pageWriter{{files: files}, {files: files}}}
}

// appendRow writes the DataSpace row with a Pebble key and an inline value.
func (w *rowWriter) appendRow(databaseKey, value []byte) (rowAddress, error) {
	r := storedRow{key: getEntryKey(databaseKey), body: value}
	if len(value) >= minCompressedValueBytes {
		if w.block = w.appendBlock(w.block[:0], value); len(w.block) < len(value) {
			r.body, r.isCompressed = w.block, true
		}
	}
	return w.classes[min((len(r.key)+len(r.body))/minLargeRowBytes, 1)].appendRow(r)
}

// syncRows makes all rows durable and readable.
func (w *rowWriter) syncRows() error {
	var syncs errgroup.Group
	for i := range w.classes {
		syncs.Go(w.classes[i].syncRows)
	}
	return syncs.Wait()
}

// closeFiles makes the next rows start new files. Those since the last syncRows are garbage.
func (w *rowWriter) closeFiles() error {
	return errors.Join(w.classes[0].closeFile(), w.classes[1].closeFile())
}

func (w *rowWriter) takeClosedFiles() (closed []*rowFile) {
	for i := range w.classes {
		closed, w.classes[i].closed = append(closed, w.classes[i].closed...), nil
	}
	return closed
}

// finishFiles hands the closed files to the collector.
func (w *rowWriter) finishFiles() { w.files.setState(w.takeClosedFiles(), fileFinished) }

// finishAllFiles is like finishFiles, and includes the current files.
func (w *rowWriter) finishAllFiles() error {
	defer w.finishFiles()
	return w.closeFiles()
}

func (w *rowWriter) getWrittenBytes() int64 {
	return w.classes[0].writtenBytes.Load() + w.classes[1].writtenBytes.Load()
}

// pageWriter writes one file at a time. It never changes a page that is durable.
type pageWriter struct {
	files        *rowFiles
	writtenBytes atomic.Int64
	closed       []*rowFile // Not yet finished.

	file         *rowFile // Nil between files.
	output       vfs.File
	isListed     bool // The file's directory entry is durable.
	maxPageCount int
	offset       int // In the file's stream.
	rowBytes     int // offset, less the padding.
	unsynced     rowTally
	pages        []byte // Not yet written. Only the last may be incomplete.
}

func (w *pageWriter) appendRow(r storedRow) (rowAddress, error) {
	if w.file == nil || w.offset/rowPayloadBytes >= w.maxPageCount {
		if err := w.startFile(); err != nil {
			return rowAddress{}, err
		}
	}
	header := appendRowHeader(make([]byte, 0, 2*binary.MaxVarintLen32), r)
	address := rowAddress{w.file.number, uint32(w.offset), uint32(len(header) + len(r.key) + len(r.body))}
	w.rowBytes += int(address.length)
	w.unsynced.rowCount++
	w.unsynced.rowBytes += int64(address.length)
	firstRow := w.getCurrentPage()[pageFirstRowOffset:]
	byteOrder.PutUint16(firstRow, min(byteOrder.Uint16(firstRow), uint16(w.offset%rowPayloadBytes)))
	w.appendBytes(header)
	w.appendBytes(r.key)
	w.appendBytes(r.body)
	if len(w.pages) < tableBufferBytes {
		return address, nil
	}
	return address, w.writePages()
}

// getCurrentPage returns the incomplete page, which it starts if there is none.
func (w *pageWriter) getCurrentPage() []byte {
	start := len(w.pages) / rowPageBytes * rowPageBytes
	if start == len(w.pages) {
		w.pages = slices.Grow(w.pages, rowPageBytes)[:start+pageHeaderBytes]
		byteOrder.PutUint16(w.pages[start+pageFirstRowOffset:], rowPayloadBytes)
	}
	return w.pages[start : start+rowPageBytes]
}

func (w *pageWriter) appendBytes(data []byte) {
	for len(data) > 0 {
		page := w.getCurrentPage()
		count := copy(page[len(w.pages)%rowPageBytes:], data)
		data, w.pages, w.offset = data[count:], w.pages[:len(w.pages)+count], w.offset+count
		if len(w.pages)%rowPageBytes == 0 {
			byteOrder.PutUint32(page[pageRowBytesOffset:], uint32(w.rowBytes))
			byteOrder.PutUint32(page[pageChecksumOffset:], computePageChecksum(page, w.file.number, w.offset/rowPayloadBytes-1))
		}
	}
}

// writePages writes the complete pages.
func (w *pageWriter) writePages() error {
	count, err := w.output.Write(w.pages[:len(w.pages)/rowPageBytes*rowPageBytes])
	w.pages = append(w.pages[:0], w.pages[count:]...)
	w.writtenBytes.Add(int64(count))
	return err
}

func (w *pageWriter) startFile() error {
	if err := errors.Join(w.syncRows(), w.closeFile()); err != nil {
		return err
	}
	file, err := w.files.addFile()
	if err != nil {
		return err
	}
	if w.output, err = w.files.disk.createBulkFile(w.files.getPath(file.number)); err != nil {
		return err
	}
	w.file, w.isListed, w.maxPageCount, w.offset, w.rowBytes = file, false, w.files.getMaxPageCount(), 0, 0
	return nil
}

func (w *pageWriter) syncRows() error {
	// Only this writer changes the page count of a growing file.
	if w.file == nil || w.offset == w.file.pageCount*rowPayloadBytes {
		return nil
	}
	paddingBytes := (rowPayloadBytes - w.offset%rowPayloadBytes) % rowPayloadBytes
	w.appendBytes(pagePadding[:paddingBytes])
	if err := w.writePages(); err != nil {
		return err
	}
	if err := w.output.Sync(); err != nil {
		return err
	}
	w.files.extendFile(w.file, w.offset/rowPayloadBytes, paddingBytes, w.unsynced)
	w.unsynced = rowTally{}
	if w.isListed {
		return nil
	}
	w.isListed = true
	return w.files.syncDirectory()
}

func (w *pageWriter) closeFile() error {
	if w.file == nil {
		return nil
	}
	w.closed, w.file = append(w.closed, w.file), nil
	return w.output.Close()
}
