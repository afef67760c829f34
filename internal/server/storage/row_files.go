package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	rowDirectoryName = "rows"
	rowFileSuffix    = ".rows"
	// A file is closed at 1/targetRowFileCount of the size of all files, so that most of them can stay open.
	targetRowFileCount = 1024
	// minOpenRowFileCount files may be open in addition to MinOpenTableCount tables.
	minOpenRowFileCount = 4
)

// rowFileState only rises.
type rowFileState int

const (
	fileGrowing  rowFileState = iota
	fileFinished              // The ordered index will gain no address in it.
	fileRetired               // The ordered index has no address in it.
)

// rowFile describes a file. rowFiles.mutex guards the fields from state on.
type rowFile struct {
	number         uint64
	hasPartialPage bool // A crash has interrupted a write.
	state          rowFileState
	pageCount      int   // Those that are durable.
	garbageBytes   int64 // An estimate, which each collection corrects.
	tally          rowTally
	retiredEpoch   uint64
	reader         vfs.File
	readerCount    int
}

func (f *rowFile) getBytes() int64 { return int64(f.pageCount) * rowPageBytes }

// rowTally describes the rows of a file that were live at the last collection or were appended since.
type rowTally struct{ rowCount, rowBytes, replacedCount int64 }

// estimateLiveBytes assumes that the replaced rows have the mean length. It includes the page headers.
func (t rowTally) estimateLiveBytes() int64 {
	liveShare := float64(max(t.rowCount-t.replacedCount, 0)) / float64(max(t.rowCount, 1))
	return int64(float64(t.rowBytes)*liveShare) * rowPageBytes / rowPayloadBytes
}

// rowPin keeps the files below numberLimit that are retired after epoch.
type rowPin struct{ epoch, numberLimit uint64 }

// rowFiles is the directory of the files that hold the DataSpace rows. It needs no manifest,
// because a file is durable before the ordered index refers to it, and garbage once that does not.
type rowFiles struct {
	disk           *guardedFS
	directory      string
	maxOpenCount   int
	minFileBytes   int64
	totalBytes     atomic.Int64
	mayDelete      chan struct{} // Signals that deleteRetiredFiles may have work.
	directoryMutex sync.Mutex    // Limits the syncs of the directory to one descriptor.

	mutex        sync.Mutex
	readerIdle   sync.Cond
	files        map[fileID]*rowFile
	openFiles    map[*rowFile]struct{} // Those being opened too.
	nextNumber   uint64
	epoch        uint64
	pinUseCounts map[rowPin]int

	areReadsExcluded bool // See excludeReads.
	readsAdmitted    sync.Cond
}

// splitOpenFiles divides Options.OpenTableCount between Pebble's tables and the row files.
func splitOpenFiles(totalCount int) (tableCount, rowFileCount int) {
	tableCount = max(totalCount/4, MinOpenTableCount)
	return tableCount, max(totalCount-tableCount, minOpenRowFileCount)
}

func openRowFiles(disk *guardedFS, directory string, options Options) (*rowFiles, error) {
	if err := disk.createDirectory(directory); err != nil {
		return nil, err
	}
	r := &rowFiles{
		disk: disk, directory: directory, minFileBytes: options.getMinGarbageBytes(disk.measureSpace(directory)) / 32, mayDelete: make(chan struct{}, 1),
		files: map[fileID]*rowFile{}, openFiles: map[*rowFile]struct{}{}, nextNumber: 1, pinUseCounts: map[rowPin]int{},
	}
	r.readerIdle.L, r.readsAdmitted.L = &r.mutex, &r.mutex
	_, r.maxOpenCount = splitOpenFiles(options.OpenTableCount)
	names, err := disk.List(directory)
	for _, name := range names {
		digits, isRowFile := strings.CutSuffix(name, rowFileSuffix)
		number, err := strconv.ParseUint(digits, 10, 64)
		if !isRowFile || err != nil {
			continue
		}
		info, err := disk.Stat(r.getPath(number))
		if err != nil {
			return nil, err
		}
		if other := r.files[fileID(number)]; other != nil {
			return nil, fmt.Errorf("the numbers of row files %s and %s agree in their low 16 bits", r.getPath(number), r.getPath(other.number))
		}
		file := &rowFile{number: number, hasPartialPage: info.Size()%rowPageBytes != 0, state: fileFinished, pageCount: int(info.Size() / rowPageBytes)}
		r.files[fileID(number)], r.nextNumber = file, max(r.nextNumber, number+1)
		r.totalBytes.Add(file.getBytes())
	}
	return r, err
}

func (r *rowFiles) getPath(number uint64) string {
	return r.disk.PathJoin(r.directory, fmt.Sprintf("%08d%s", number, rowFileSuffix))
}

func (r *rowFiles) syncDirectory() error {
	r.directoryMutex.Lock()
	defer r.directoryMutex.Unlock()
	return r.disk.syncDirectory(r.directory)
}

// getMaxPageCount returns the length from which no further row starts in a file.
func (r *rowFiles) getMaxPageCount() int {
	totalBytes := r.totalBytes.Load()
	// A growing file is not collected, so it must not be most of a small store.
	minBytes := min(r.minFileBytes, max(totalBytes, smallStoreGarbageBytes)/4)
	return int(min(max(totalBytes/targetRowFileCount, minBytes, rowPageBytes)/rowPageBytes, 1<<slotPageBits))
}

// addFile reserves the number of a growing file, which the caller creates.
func (r *rowFiles) addFile() (*rowFile, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.files) > math.MaxUint16 {
		return nil, fmt.Errorf("directory %s has the maximum of %d row files", r.directory, len(r.files))
	}
	for r.files[fileID(r.nextNumber)] != nil {
		r.nextNumber++
	}
	file := &rowFile{number: r.nextNumber}
	r.files[fileID(file.number)] = file
	r.nextNumber++
	return file, nil
}

// extendFile makes the file's first pageCount pages readable.
func (r *rowFiles) extendFile(file *rowFile, pageCount, paddingBytes int, added rowTally) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.totalBytes.Add(int64(pageCount-file.pageCount) * rowPageBytes)
	file.pageCount, file.garbageBytes = pageCount, file.garbageBytes+int64(paddingBytes)
	file.tally.rowCount += added.rowCount
	file.tally.rowBytes += added.rowBytes
}

func (r *rowFiles) setState(files []*rowFile, state rowFileState) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, file := range files {
		if file.state = state; state == fileRetired {
			r.epoch++
			file.retiredEpoch = r.epoch
			sendSignal(r.mayDelete)
		}
	}
}

// addGarbage accounts for rows of which only the pages are known. The number of page
// boundaries that a row crosses estimates its size in pages, if its offset is random. See isRecountDue.
func (r *rowFiles) addGarbage(rows []pageRange) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, pages := range rows {
		if file := r.files[pages.file]; file != nil {
			file.garbageBytes += int64(pages.count-1) * rowPageBytes
			file.tally.replacedCount++
		}
	}
}

// validateAddress returns an error that names the file if that is missing or too short.
func (r *rowFiles) validateAddress(address rowAddress) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	pages := address.getPages()
	if file := r.files[pages.file]; file == nil || file.number != address.fileNumber {
		return fmt.Errorf("row file %s: %w", r.getPath(address.fileNumber), fs.ErrNotExist)
	} else if pages.first+pages.count > file.pageCount {
		return newCorruptionError(r.getPath(file.number), file.getBytes(), errors.New("the file is truncated"))
	}
	return nil
}

// pinFiles keeps every address valid that the ordered index holds from now until releasePin.
func (r *rowFiles) pinFiles() rowPin { return r.pinFilesBelow(math.MaxUint64) }

func (r *rowFiles) pinFilesBelow(numberLimit uint64) rowPin {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for r.areReadsExcluded {
		r.readsAdmitted.Wait()
	}
	pin := rowPin{r.epoch, numberLimit}
	r.pinUseCounts[pin]++
	return pin
}

func (r *rowFiles) getNextNumber() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.nextNumber
}

// retainPin makes a pin that is held require one more releasePin.
func (r *rowFiles) retainPin(pin rowPin) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pinUseCounts[pin]++
}

func (r *rowFiles) releasePin(pin rowPin) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.pinUseCounts[pin]--; r.pinUseCounts[pin] == 0 {
		if delete(r.pinUseCounts, pin); pin.epoch < r.epoch {
			sendSignal(r.mayDelete)
		}
	}
}

// hasRetiredFileBelow reports whether such a file is not yet durably deleted.
func (r *rowFiles) hasRetiredFileBelow(numberLimit uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, file := range r.files {
		if file.state == fileRetired && file.number < numberLimit {
			return true
		}
	}
	return false
}

// isPinned requires the mutex.
func (r *rowFiles) isPinned(file *rowFile) bool {
	for pin := range r.pinUseCounts {
		if pin.epoch < file.retiredEpoch && file.number < pin.numberLimit {
			return true
		}
	}
	return false
}

// deleteRetiredFiles deletes the retired files that are not pinned. It needs no free space, and has one caller at a time.
func (r *rowFiles) deleteRetiredFiles() (err error) {
	var unused []*rowFile
	r.mutex.Lock()
	for _, file := range r.files {
		if file.state == fileRetired && !r.isPinned(file) {
			r.totalBytes.Add(-file.getBytes())
			unused, file.pageCount = append(unused, file), 0 // No further read starts.
		}
	}
	for _, file := range unused {
		for file.readerCount > 0 {
			r.readerIdle.Wait()
		}
		err = errors.Join(err, r.closeReader(file))
	}
	r.mutex.Unlock()
	if len(unused) == 0 {
		return nil
	}
	for _, file := range unused {
		err = errors.Join(err, r.disk.Remove(r.getPath(file.number)))
	}
	// An ID is reused only once no crash can restore its file.
	if err := errors.Join(err, r.syncDirectory()); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, file := range unused {
		delete(r.files, fileID(file.number))
	}
	return nil
}

// runDeleter is apart from the collector, whose writes may wait for the space that it frees.
func (r *rowFiles) runDeleter(stopping <-chan struct{}) {
	for {
		select {
		case <-stopping:
			return
		case <-r.mayDelete:
			if r.disk.recordFailure(r.deleteRetiredFiles()) != nil {
				return
			}
		}
	}
}

func (r *rowFiles) close() (err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for file := range r.openFiles {
		err = errors.Join(err, r.closeReader(file))
	}
	return err
}
