package rows

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/forestamp/forestamp/internal/server/storage/frame"
)

// maxPrefetchedPageCount bounds what one caller has requested from the disk and not yet read.
const maxPrefetchedPageCount = 512

var pageBuffers = sync.Pool{New: func() any { return new([]byte) }}

// PagePayload is the joined payloads of a PageRange.
type PagePayload struct {
	Data     []byte // Empty if the pages do not exist.
	FirstRow int    // The first page's.
	// If a checksum is wrong, data ends before that page. That is harmless after a file's last row, where a crash may have left anything.
	ChecksumError error
}

// ReadPages calls visit for each of ranges in turn, with memory that is valid during the call.
// A range ends with its file. The disk receives many ranges before the first is waited for,
// which halves the CPU time per read: the thread sleeps once, and interrupts are shared.
func (r *Files) ReadPages(ranges []PageRange, visit func(index int, payload PagePayload) error) error {
	buffer := pageBuffers.Get().(*[]byte)
	defer pageBuffers.Put(buffer)
	for start, end := 0, 0; start < len(ranges); start = end {
		for pageCount := 0; end < len(ranges) && pageCount < maxPrefetchedPageCount; end++ {
			pageCount += ranges[end].Count
		}
		for index := end - 1; index > start; index-- {
			err := r.useReader(ranges[index], func(file *File, offset, length int64) error {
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
func (r *Files) readPayload(pages PageRange, buffer *[]byte) (payload PagePayload, err error) {
	err = r.useReader(pages, func(file *File, offset, length int64) error {
		if file.isForeign {
			payload.ChecksumError = frame.NewCorruptionError(r.GetPath(file.Number), 0, errForeignFile)
			return nil
		}
		*buffer = slices.Grow((*buffer)[:0], int(length))[:length]
		if count, err := file.reader.ReadAt(*buffer, offset); count < len(*buffer) {
			return fmt.Errorf("read %d bytes at offset %d of %s: %w", length, offset, r.GetPath(file.Number), err)
		}
		payload = PagePayload{Data: (*buffer)[pageHeaderBytes:pageHeaderBytes], FirstRow: int(binary.LittleEndian.Uint16((*buffer)[pageFirstRowOffset:]))}
		for page := range slices.Chunk(*buffer, PageBytes) {
			if computePageChecksum(page, file.Number, int(offset/PageBytes)) != binary.LittleEndian.Uint32(page[pageChecksumOffset:]) {
				payload.ChecksumError = frame.NewCorruptionError(r.GetPath(file.Number), offset, frame.ErrPageChecksum)
				break
			}
			payload.Data, offset = append(payload.Data, page[pageHeaderBytes:]...), offset+PageBytes
		}
		return nil
	})
	return payload, err
}

// useReader calls use with an open file and the part of pages that it has, unless that is empty.
func (r *Files) useReader(pages PageRange, use func(file *File, offset, length int64) error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	file := r.files[pages.File]
	if file == nil || pages.First >= file.pageCount {
		return nil
	}
	pageCount := min(pages.Count, file.pageCount-pages.First)
	file.readerCount++
	err := r.openReader(file)
	if err == nil {
		r.mutex.Unlock()
		err = use(file, int64(pages.First)*PageBytes, int64(pageCount)*PageBytes)
		r.mutex.Lock()
	}
	if file.readerCount--; file.readerCount == 0 {
		r.readerIdle.Broadcast()
	}
	return err
}

// openReader sets file.reader. The caller holds the mutex, which is released during any wait.
func (r *Files) openReader(file *File) error {
	for file.reader == nil {
		if _, isOpening := r.openFiles[file]; isOpening {
			r.readerIdle.Wait()
			continue
		}
		for other := range r.openFiles {
			if len(r.openFiles) < r.options.MaxOpenCount {
				break
			}
			if other.readerCount == 0 {
				if err := r.closeReader(other); err != nil {
					return err
				}
			}
		}
		if len(r.openFiles) >= r.options.MaxOpenCount {
			r.readerIdle.Wait()
			continue
		}
		r.openFiles[file] = struct{}{}
		hasMark := r.mark.StoreID != 0
		r.mutex.Unlock()
		reader, err := r.disk.Open(r.GetPath(file.Number), vfs.RandomReadsOption)
		if err == nil && hasMark {
			if file.isForeign, err = file.checkIsForeign(reader); err != nil {
				err = errors.Join(fmt.Errorf("read the start of %s: %w", r.GetPath(file.Number), err), reader.Close())
			}
		}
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
func (r *Files) closeReader(file *File) (err error) {
	if file.reader != nil {
		err, file.reader = file.reader.Close(), nil
		delete(r.openFiles, file)
	}
	return err
}
