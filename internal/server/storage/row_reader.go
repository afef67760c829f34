package storage

import (
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxPrefetchedPageCount bounds what one caller has requested from the disk and not yet read.
const maxPrefetchedPageCount = 512

var pageBuffers = sync.Pool{New: func() any { return new([]byte) }}

// pagePayload is the joined payloads of a pageRange.
type pagePayload struct {
	data     []byte // Empty if the pages do not exist.
	firstRow int    // The first page's.
	// If a checksum is wrong, data ends before that page. That is harmless after a file's last row, where a crash may have left anything.
	checksumError error
}

// readPages calls visit for each of ranges in turn, with memory that is valid during the call.
// A range ends with its file. The disk receives many ranges before the first is waited for,
// which halves the CPU time per read: the thread sleeps once, and interrupts are shared.
func (r *rowFiles) readPages(ranges []pageRange, visit func(index int, payload pagePayload) error) error {
	buffer := pageBuffers.Get().(*[]byte)
	defer pageBuffers.Put(buffer)
	for start, end := 0, 0; start < len(ranges); start = end {
		for pageCount := 0; end < len(ranges) && pageCount < maxPrefetchedPageCount; end++ {
			pageCount += ranges[end].count
		}
		for index := end - 1; index > start; index-- {
			err := r.useReader(ranges[index], func(file *rowFile, offset, length int64) error {
				_ = file.reader.Prefetch(offset, length) // It is only a hint.
				return nil
			})
			if err != nil {
				return err
			}
		}
		for index := start; index < end; index++ {
			payload, err := r.readPayload(ranges[index], buffer)
			if err == nil {
				err = visit(index, payload)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// readPayload leaves the header of the first page at the start of *buffer.
func (r *rowFiles) readPayload(pages pageRange, buffer *[]byte) (payload pagePayload, err error) {
	err = r.useReader(pages, func(file *rowFile, offset, length int64) error {
		*buffer = slices.Grow((*buffer)[:0], int(length))[:length]
		if count, err := file.reader.ReadAt(*buffer, offset); count < len(*buffer) {
			return fmt.Errorf("read %d bytes at offset %d of %s: %w", length, offset, r.getPath(file.number), err)
		}
		payload = pagePayload{data: (*buffer)[pageHeaderBytes:pageHeaderBytes], firstRow: int(byteOrder.Uint16((*buffer)[pageFirstRowOffset:]))}
		for page := range slices.Chunk(*buffer, rowPageBytes) {
			if computePageChecksum(page, file.number, int(offset/rowPageBytes)) != byteOrder.Uint32(page[pageChecksumOffset:]) {
				payload.checksumError = newCorruptionError(r.getPath(file.number), offset, errPageChecksum)
				break
			}
			payload.data, offset = append(payload.data, page[pageHeaderBytes:]...), offset+rowPageBytes
		}
		return nil
	})
	return payload, err
}

// useReader calls use with an open file and the part of pages that it has, unless that is empty.
func (r *rowFiles) useReader(pages pageRange, use func(file *rowFile, offset, length int64) error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	file := r.files[pages.file]
	if file == nil || pages.first >= file.pageCount {
		return nil
	}
	pageCount := min(pages.count, file.pageCount-pages.first)
	file.readerCount++
	err := r.openReader(file)
	if err == nil {
		r.mutex.Unlock()
		err = use(file, int64(pages.first)*rowPageBytes, int64(pageCount)*rowPageBytes)
		r.mutex.Lock()
	}
	if file.readerCount--; file.readerCount == 0 {
		r.readerIdle.Broadcast()
	}
	return err
}

// openReader sets file.reader. The caller holds the mutex, which is released during any wait.
func (r *rowFiles) openReader(file *rowFile) error {
	for file.reader == nil {
		if _, isOpening := r.openFiles[file]; isOpening {
			r.readerIdle.Wait()
			continue
		}
		for other := range r.openFiles {
			if len(r.openFiles) < r.maxOpenCount {
				break
			}
			if other.readerCount == 0 {
				if err := r.closeReader(other); err != nil {
					return err
				}
			}
		}
		if len(r.openFiles) >= r.maxOpenCount {
			r.readerIdle.Wait()
			continue
		}
		r.openFiles[file] = struct{}{}
		r.mutex.Unlock()
		reader, err := r.disk.Open(r.getPath(file.number), vfs.RandomReadsOption)
		r.mutex.Lock()
		if r.readerIdle.Broadcast(); err != nil {
			delete(r.openFiles, file)
			return err
		}
		file.reader = reader
	}
	return nil
}

// closeReader requires the mutex, and a file without readers.
func (r *rowFiles) closeReader(file *rowFile) (err error) {
	if file.reader != nil {
		err, file.reader = file.reader.Close(), nil
		delete(r.openFiles, file)
	}
	return err
}
