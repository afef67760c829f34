package rows

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/frame"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
)

var pagePadding [PayloadBytes]byte

// A row under MinLargeRowBytes is small. Small rows have files of their own, so that the page cache
// holds many of them per page, and a collection of large rows does not copy them.
const (
	MinLargeRowBytes = 256
	SizeClassCount   = 2
)

// The classes of rows, which share no file.
const (
	smallClass = iota
	largeClass
	activeClass // See AppendActiveRow.
	classCount
)

// Writer appends rows to files of its own. Its owner calls SyncRows before
// the ordered index receives the addresses, and FinishFiles afterwards.
type Writer struct {
	files   *Files
	classes [classCount]pageWriter
	// appendBlock compresses a value. By default it tries every one, so no copy of a row is larger than its original.
	appendBlock func(buffer, data []byte) []byte
	block       []byte
}

func NewWriter(files *Files) *Writer {
	return &Writer{files: files, appendBlock: frame.AppendCompressed, classes: [...]pageWriter{{files: files}, {files: files}, {files: files}}}
}

// NewFlushWriter returns a writer that skips compression while that does not pay. Only the first write of a row may use it.
func NewFlushWriter(files *Files) *Writer {
	w := NewWriter(files)
	w.appendBlock = new(frame.Compressor).AppendBlock
	return w
}

// AppendRow writes the DataSpace row with a Pebble key and an inline value.
func (w *Writer) AppendRow(databaseKey, value []byte) (Address, error) {
	return w.appendRow(databaseKey, value, smallClass)
}

// AppendActiveRow is AppendRow for a row that is likely to be replaced soon. The small ones of those have files of their own, which
// become garbage almost entirely, so that a collection need not copy the receipts that were written with them.
func (w *Writer) AppendActiveRow(databaseKey, value []byte) (Address, error) {
	return w.appendRow(databaseKey, value, activeClass)
}

func (w *Writer) appendRow(databaseKey, value []byte, class int) (Address, error) {
	r := StoredRow{Key: schema.GetEntryKey(databaseKey), body: value}
	if len(value) >= minCompressedValueBytes {
		if w.block = w.appendBlock(w.block[:0], value); len(w.block) < len(value) {
			r.body, r.isCompressed = w.block, true
		}
	}
	if len(r.Key)+len(r.body) >= MinLargeRowBytes {
		class = largeClass
	}
	return w.classes[class].appendRow(r)
}

// SyncRows makes all rows durable and readable.
func (w *Writer) SyncRows() error {
	var syncs errgroup.Group
	for i := range w.classes {
		syncs.Go(w.classes[i].syncRows)
	}
	return syncs.Wait()
}

// CloseFiles makes the next rows start new files. Those since the last SyncRows are garbage.
func (w *Writer) CloseFiles() (err error) {
	for i := range w.classes {
		err = errors.Join(err, w.classes[i].closeFile())
	}
	return err
}

// DiscardFilesFrom closes all files, and deletes those from firstNumber on, to which no address may refer. No file may have a reader.
func (w *Writer) DiscardFilesFrom(firstNumber uint64) error {
	err := w.CloseFiles()
	w.files.RetireFiles(slices.DeleteFunc(w.takeClosedFiles(), func(file *File) bool { return file.Number < firstNumber }))
	return errors.Join(err, w.files.DeleteRetiredFiles())
}

func (w *Writer) takeClosedFiles() (closed []*File) {
	for i := range w.classes {
		closed, w.classes[i].closed = append(closed, w.classes[i].closed...), nil
	}
	return closed
}

// FinishFiles hands the closed files to the collector.
func (w *Writer) FinishFiles() { w.files.setState(w.takeClosedFiles(), fileFinished) }

// FinishAllFiles is like FinishFiles, and includes the current files.
func (w *Writer) FinishAllFiles() error {
	defer w.FinishFiles()
	return w.CloseFiles()
}

func (w *Writer) GetWrittenBytes() (byteCount int64) {
	for i := range w.classes {
		byteCount += w.classes[i].writtenBytes.Load()
	}
	return byteCount
}

// pageWriter writes one file at a time. It never changes a page that is durable.
type pageWriter struct {
	files        *Files
	writtenBytes atomic.Int64
	closed       []*File // Not yet finished.

	file         *File // Nil between files.
	output       vfs.File
	isListed     bool // The file's directory entry is durable.
	maxPageCount int
	offset       int // In the file's stream.
	rowBytes     int // offset, less the padding.
	unsynced     Tally
	pages        []byte // Not yet written. Only the last may be incomplete.
}

func (w *pageWriter) appendRow(r StoredRow) (Address, error) {
	if w.file == nil || w.offset/PayloadBytes >= w.maxPageCount {
		if err := w.startFile(); err != nil {
			return Address{}, err
		}
	}
	header := appendRowHeader(make([]byte, 0, 2*binary.MaxVarintLen32), r)
	address := Address{w.file.Number, uint32(w.offset), uint32(len(header) + len(r.Key) + len(r.body))}
	w.rowBytes += int(address.Length)
	w.unsynced.RowCount++
	w.unsynced.RowBytes += int64(address.Length)
	firstRow := w.getCurrentPage()[pageFirstRowOffset:]
	binary.LittleEndian.PutUint16(firstRow, min(binary.LittleEndian.Uint16(firstRow), uint16(w.offset%PayloadBytes)))
	w.appendBytes(header)
	w.appendBytes(r.Key)
	w.appendBytes(r.body)
	if len(w.pages) < disk.TableBufferBytes {
		return address, nil
	}
	return address, w.writePages()
}

// getCurrentPage returns the incomplete page, which it starts if there is none.
func (w *pageWriter) getCurrentPage() []byte {
	start := len(w.pages) / PageBytes * PageBytes
	if start == len(w.pages) {
		w.pages = slices.Grow(w.pages, PageBytes)[:start+pageHeaderBytes]
		binary.LittleEndian.PutUint16(w.pages[start+pageFirstRowOffset:], PayloadBytes)
	}
	return w.pages[start : start+PageBytes]
}

func (w *pageWriter) appendBytes(data []byte) {
	for len(data) > 0 {
		page := w.getCurrentPage()
		count := copy(page[len(w.pages)%PageBytes:], data)
		data, w.pages, w.offset = data[count:], w.pages[:len(w.pages)+count], w.offset+count
		if len(w.pages)%PageBytes == 0 {
			binary.LittleEndian.PutUint32(page[pageRowBytesOffset:], uint32(w.rowBytes))
			binary.LittleEndian.PutUint32(page[pageChecksumOffset:], computePageChecksum(page, w.file.Number, w.offset/PayloadBytes-1))
		}
	}
}

// writePages writes the complete pages.
func (w *pageWriter) writePages() error {
	count, err := w.output.Write(w.pages[:len(w.pages)/PageBytes*PageBytes])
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
	if w.output, err = w.files.disk.CreateBulkFile(w.files.GetPath(file.Number)); err != nil {
		return err
	}
	w.file, w.isListed, w.maxPageCount, w.offset, w.rowBytes = file, false, int(w.files.GetMaxFileBytes()/PageBytes), 0, 0
	w.appendBytes(file.getPreamble())
	return nil
}

func (w *pageWriter) syncRows() error {
	// Only this writer changes the page count of a growing file.
	if w.file == nil || w.offset == w.file.pageCount*PayloadBytes {
		return nil
	}
	paddingBytes := (PayloadBytes - w.offset%PayloadBytes) % PayloadBytes
	w.appendBytes(pagePadding[:paddingBytes])
	if err := w.writePages(); err != nil {
		return err
	}
	if err := w.output.Sync(); err != nil {
		return err
	}
	w.files.extendFile(w.file, w.offset/PayloadBytes, paddingBytes, w.unsynced)
	w.unsynced = Tally{}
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
