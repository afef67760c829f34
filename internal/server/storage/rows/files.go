package rows

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/forestamp/forestamp/internal/server/storage/background"
	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/frame"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/space"
)

const (
	// SmallStoreGarbageBytes is the garbage that a store of any size may keep.
	SmallStoreGarbageBytes    = 8 << 20
	readExclusionTimeout      = 2 * time.Second
	readExclusionPollInterval = 50 * time.Microsecond
)

const FileSuffix = ".rows"

// MaxFileCount is the number of FileID values.
const MaxFileCount = math.MaxUint16 + 1

// rowFileState only rises.
type rowFileState int

const (
	fileGrowing  rowFileState = iota
	fileFinished              // The ordered index will gain no address in it.
	fileRetired               // The ordered index has no address in it.
)

// File describes a file. Files.mutex guards the fields from state on.
type File struct {
	Number         uint64
	storeID        uint32 // That of schema.RowMark, or 0 if the file is older.
	isForeign      bool   // Set while reader is opened.
	hasPartialPage bool   // A crash has interrupted a write.
	state          rowFileState
	pageCount      int   // Those that are durable.
	garbageBytes   int64 // An estimate, which each collection corrects.
	tally          Tally
	retiredEpoch   uint64
	reader         vfs.File
	readerCount    int
}

func (f *File) getBytes() int64 { return int64(f.pageCount) * PageBytes }

// Tally describes the rows of a file that were live at the last collection or were appended since.
type Tally struct{ RowCount, RowBytes, replacedCount int64 }

// estimateLiveBytes assumes that the replaced rows have the mean length. It includes the page headers.
func (t Tally) estimateLiveBytes() int64 {
	liveShare := float64(max(t.RowCount-t.replacedCount, 0)) / float64(max(t.RowCount, 1))
	return int64(float64(t.RowBytes)*liveShare) * PageBytes / PayloadBytes
}

// Pin keeps the files below NumberLimit that are retired after epoch.
type Pin struct{ epoch, NumberLimit uint64 }

// Files is the directory of the files that hold the DataSpace rows. It needs no manifest,
// because a file is durable before the ordered index refers to it, and garbage once that does not.
type Files struct {
	disk           *disk.FS
	directory      string
	options        Options
	totalBytes     atomic.Int64
	mayDelete      chan struct{} // Signals that DeleteRetiredFiles may have work.
	deletionMutex  sync.Mutex    // Held during DeleteRetiredFiles.
	directoryMutex sync.Mutex    // Limits the syncs of the directory to one descriptor.

	mutex        sync.Mutex
	readerIdle   sync.Cond
	files        map[FileID]*File
	retiredFiles map[*File]struct{} // Those of files.
	totals       Totals
	openFiles    map[*File]struct{} // Those being opened too.
	nextNumber   uint64
	mark         schema.RowMark
	epoch        uint64
	pinUseCounts map[Pin]int

	areReadsExcluded bool // See ExcludeReads.
	readsAdmitted    sync.Cond
}

// Options configures a directory of row files.
type Options struct {
	MaxOpenCount int // The files that stay open between reads.
	// A finished file has between these sizes, unless all files together are far smaller.
	MinFileBytes, MaxFileBytes int64
	// ExpectedBytes is the size that all files will have, if that is known.
	ExpectedBytes int64
}

// GetMaxFileBytes returns the length from which no further row starts in a file, if all files have totalBytes.
func (o Options) GetMaxFileBytes(totalBytes int64) int64 {
	// A growing file is not collected, so it must not be most of a small store.
	minBytes := min(o.MinFileBytes, max(totalBytes, SmallStoreGarbageBytes)/4)
	return min(max(totalBytes/space.TargetRowFileCount, minBytes, PageBytes)/PageBytes*PageBytes, o.MaxFileBytes)
}

// Open lists the files in directory, which it creates if necessary.
func Open(disk *disk.FS, directory string, options Options) (*Files, error) {
	if err := disk.CreateDirectory(directory); err != nil {
		return nil, err
	}
	r := &Files{
		disk: disk, directory: directory, options: options, mayDelete: make(chan struct{}, 1),
		files: map[FileID]*File{}, retiredFiles: map[*File]struct{}{}, openFiles: map[*File]struct{}{}, nextNumber: 1, pinUseCounts: map[Pin]int{},
	}
	r.readerIdle.L, r.readsAdmitted.L = &r.mutex, &r.mutex
	names, err := disk.List(directory)
	for _, name := range names {
		digits, isRowFile := strings.CutSuffix(name, FileSuffix)
		number, err := strconv.ParseUint(digits, 10, 64)
		if !isRowFile || err != nil {
			continue
		}
		info, err := disk.Stat(r.GetPath(number))
		if err != nil {
			return nil, err
		}
		if other := r.files[FileID(number)]; other != nil {
			return nil, fmt.Errorf("the numbers of row files %s and %s agree in their low 16 bits", r.GetPath(number), r.GetPath(other.Number))
		}
		file := &File{Number: number, hasPartialPage: info.Size()%PageBytes != 0, state: fileFinished, pageCount: int(info.Size() / PageBytes)}
		r.files[FileID(number)], r.nextNumber = file, max(r.nextNumber, number+1)
		r.totalBytes.Add(file.getBytes())
		r.totals.addFile(file, 1)
	}
	return r, err
}

func (r *Files) GetPath(number uint64) string {
	return r.disk.PathJoin(r.directory, fmt.Sprintf("%08d%s", number, FileSuffix))
}

func (r *Files) syncDirectory() error {
	r.directoryMutex.Lock()
	defer r.directoryMutex.Unlock()
	return r.disk.SyncDirectory(r.directory)
}

// GetTotalBytes returns the size of all files.
func (r *Files) GetTotalBytes() int64 { return r.totalBytes.Load() }

// GetMaxFileBytes returns the length from which no further row starts in a new file.
func (r *Files) GetMaxFileBytes() int64 {
	return r.options.GetMaxFileBytes(max(r.GetTotalBytes(), r.options.ExpectedBytes))
}

// addFile reserves the number of a growing file, which the caller creates.
func (r *Files) addFile() (*File, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.files) >= MaxFileCount {
		return nil, fmt.Errorf("directory %s has the maximum of %d row files", r.directory, len(r.files))
	}
	for r.files[FileID(r.nextNumber)] != nil {
		r.nextNumber++
	}
	file := &File{Number: r.nextNumber, storeID: r.mark.StoreID}
	r.files[FileID(file.Number)] = file
	r.nextNumber++
	return file, nil
}

// extendFile makes the file's first pageCount pages readable.
func (r *Files) extendFile(file *File, pageCount, paddingBytes int, added Tally) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.totalBytes.Add(int64(pageCount-file.pageCount) * PageBytes)
	r.updateFile(file, func() {
		file.pageCount, file.garbageBytes = pageCount, file.garbageBytes+int64(paddingBytes)
		file.tally.RowCount += added.RowCount
		file.tally.RowBytes += added.RowBytes
	})
}

func (r *Files) setState(files []*File, state rowFileState) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, file := range files {
		if r.updateFile(file, func() { file.state = state }); state == fileRetired {
			r.retiredFiles[file] = struct{}{}
			r.epoch++
			file.retiredEpoch = r.epoch
			background.SendSignal(r.mayDelete)
		}
	}
}

// RetireFiles takes files in which the ordered index has no address. They are deleted once no pin keeps them.
func (r *Files) RetireFiles(files []*File) { r.setState(files, fileRetired) }

// IsRetired reports whether RetireFiles has received file.
func (r *Files) IsRetired(file *File) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return file.state == fileRetired
}

// SkipNumbersBelow keeps new files from getting a number below numberLimit.
func (r *Files) SkipNumbersBelow(numberLimit uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.nextNumber = max(r.nextNumber, numberLimit)
}

// AddGarbage accounts for rows of which only the pages are known. The number of page
// boundaries that a row crosses estimates its size in pages, if its offset is random. See Totals.
func (r *Files) AddGarbage(rows []PageRange) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, pages := range rows {
		if file := r.files[pages.File]; file != nil {
			r.updateFile(file, func() {
				file.garbageBytes += int64(pages.Count-1) * PageBytes
				file.tally.replacedCount++
			})
		}
	}
}

// ValidateAddress returns an error that names the file if that is missing or too short.
func (r *Files) ValidateAddress(address Address) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	pages := address.GetPages()
	if file := r.files[pages.File]; file == nil || file.Number != address.FileNumber {
		return fmt.Errorf("row file %s: %w", r.GetPath(address.FileNumber), fs.ErrNotExist)
	} else if pages.First+pages.Count > file.pageCount {
		return frame.NewCorruptionError(r.GetPath(file.Number), file.getBytes(), errors.New("the file is truncated"))
	}
	return nil
}

// PinFiles keeps every address valid that the ordered index holds from now until ReleasePin.
func (r *Files) PinFiles() Pin { return r.PinFilesBelow(math.MaxUint64) }

func (r *Files) PinFilesBelow(numberLimit uint64) Pin {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for r.areReadsExcluded {
		r.readsAdmitted.Wait()
	}
	pin := Pin{r.epoch, numberLimit}
	r.pinUseCounts[pin]++
	return pin
}

func (r *Files) GetNextNumber() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.nextNumber
}

// RetainPin makes a pin that is held require one more ReleasePin.
func (r *Files) RetainPin(pin Pin) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pinUseCounts[pin]++
}

func (r *Files) ReleasePin(pin Pin) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.pinUseCounts[pin]--; r.pinUseCounts[pin] == 0 {
		if delete(r.pinUseCounts, pin); pin.epoch < r.epoch {
			background.SendSignal(r.mayDelete)
		}
	}
}

// HasRetiredFileBelow reports whether such a file is not yet durably deleted.
func (r *Files) HasRetiredFileBelow(numberLimit uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for file := range r.retiredFiles {
		if file.Number < numberLimit {
			return true
		}
	}
	return false
}

func (r *Files) Close() (err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for file := range r.openFiles {
		err = errors.Join(err, r.closeReader(file))
	}
	return err
}

// ExcludeReads blocks PinFiles until AdmitReads, from a time when none of its pins is held, and reports whether
// there was one within readExclusionTimeout. Pebble removes an excised range before it publishes the
// sequence number of the ingested table, so an iterator that is opened in between finds neither.
func (r *Files) ExcludeReads() bool {
	for started := time.Now(); time.Since(started) < readExclusionTimeout; time.Sleep(readExclusionPollInterval) {
		r.mutex.Lock()
		hasReads := slices.ContainsFunc(slices.Collect(maps.Keys(r.pinUseCounts)), func(pin Pin) bool { return pin.NumberLimit == math.MaxUint64 })
		r.areReadsExcluded = !hasReads
		r.mutex.Unlock() // The ingestion may wait for space, and the deletions that free some need the mutex.
		if !hasReads {
			return true
		}
	}
	return false
}

func (r *Files) AdmitReads() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.areReadsExcluded = false
	r.readsAdmitted.Broadcast()
}
