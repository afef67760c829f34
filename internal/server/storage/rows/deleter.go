package rows

import (
	"errors"
	"math"

	"github.com/forestamp/forestamp/internal/server/storage/background"
	"github.com/forestamp/forestamp/internal/server/storage/pacing"
)

const (
	// Freeing the blocks of a file holds up the file system's journal, and so the syncs of the vote log. The deleter therefore takes
	// deletionStepBytes at a time, and is charged one byte per deletedBytesPerByte, up to maxDeletedBytesPerSecond of files.
	deletionStepBytes        = 64 << 20
	deletedBytesPerByte      = 32
	maxDeletedBytesPerSecond = 2 << 30
)

// isPinned requires the mutex.
func (r *Files) isPinned(file *File) bool {
	for pin := range r.pinUseCounts {
		if pin.epoch < file.retiredEpoch && file.Number < pin.NumberLimit {
			return true
		}
	}
	return false
}

// MeasureRetiredFiles returns the size of the retired files from firstNumber on whose deletion has not begun.
func (r *Files) MeasureRetiredFiles(firstNumber uint64) (byteCount int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for file := range r.retiredFiles {
		if file.Number >= firstNumber {
			byteCount += file.getBytes()
		}
	}
	return byteCount
}

// DeleteRetiredFiles deletes the retired files that are not pinned. It needs no free space.
func (r *Files) DeleteRetiredFiles() error {
	_, err := r.deleteFiles(math.MaxInt64)
	return err
}

// deleteFiles is DeleteRetiredFiles until the deleted files have maxBytes. It returns their size.
func (r *Files) deleteFiles(maxBytes int64) (deletedBytes int64, err error) {
	r.deletionMutex.Lock()
	defer r.deletionMutex.Unlock()
	var unused []*File
	r.mutex.Lock()
	for file := range r.retiredFiles {
		if deletedBytes < maxBytes && !r.isPinned(file) {
			deletedBytes += file.getBytes()
			unused, file.pageCount = append(unused, file), 0 // No further read starts.
		}
	}
	r.totalBytes.Add(-deletedBytes)
	for _, file := range unused {
		for file.readerCount > 0 {
			r.readerIdle.Wait()
		}
		err = errors.Join(err, r.closeReader(file))
	}
	r.mutex.Unlock()
	if len(unused) == 0 {
		return 0, nil
	}
	for _, file := range unused {
		err = errors.Join(err, r.disk.Remove(r.GetPath(file.Number)))
	}
	// An ID is reused only once no crash can restore its file.
	if err := errors.Join(err, r.syncDirectory()); err != nil {
		return 0, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, file := range unused {
		delete(r.files, FileID(file.Number))
		delete(r.retiredFiles, file)
	}
	return deletedBytes, nil
}

// RunDeleter is apart from the collector, whose writes may wait for the space that it frees.
func (r *Files) RunDeleter(stopping <-chan struct{}) {
	flow := r.disk.Pacer.NewFlow(pacing.GetBounds(maxDeletedBytesPerSecond / deletedBytesPerByte))
	for {
		select {
		case <-stopping:
			return
		case <-r.mayDelete:
		}
		deletedBytes, err := r.deleteFiles(deletionStepBytes)
		if r.disk.RecordFailure(err) != nil {
			return
		}
		if deletedBytes < deletionStepBytes {
			continue
		}
		if background.SendSignal(r.mayDelete); !r.disk.IsLowOnSpace() {
			background.WaitUnlessStopping(flow.ReserveBytes(int(deletedBytes/deletedBytesPerByte)), stopping)
		}
	}
}
