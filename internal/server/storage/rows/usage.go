package rows

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
)

// Usage is what a collection knows of a row file.
type Usage struct {
	File *File
	// At the start of the collection:
	IsFinished               bool
	TotalBytes, GarbageBytes int64
	Tally                    Tally
	MayAwaitIngestion        bool // A flush may have written rows that the ordered index lacks.

	IsVictim                   bool
	LiveRowCount, LiveRowBytes int64 // Of the rows passed so far.
}

// CountLiveRow may run concurrently with itself.
func (u *Usage) CountLiveRow(address Address) {
	atomic.AddInt64(&u.LiveRowCount, 1)
	atomic.AddInt64(&u.LiveRowBytes, int64(address.Length))
}

// GetLiveBytes adds the page headers to LiveRowBytes.
func (u *Usage) GetLiveBytes() int64 { return u.LiveRowBytes * PageBytes / PayloadBytes }

// ListUsage describes the files that are not retired. Reads wait meanwhile, so periodic work uses GetTotals instead.
func (r *Files) ListUsage() []*Usage {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	usages := make([]*Usage, 0, len(r.files))
	for _, file := range r.files {
		if file.state != fileRetired {
			usages = append(usages, &Usage{
				File: file, IsFinished: file.state == fileFinished, TotalBytes: file.getBytes(), GarbageBytes: min(file.garbageBytes, file.getBytes()),
				Tally: file.tally,
			})
		}
	}
	return usages
}

// ApplyCounts follows a whole pass over the ordered index. It retires the victims and the finished files
// without live rows, and corrects the estimates of the others.
func (r *Files) ApplyCounts(usages map[uint64]*Usage) {
	var unused []*File
	r.mutex.Lock()
	for _, usage := range usages {
		if usage.IsFinished && (usage.IsVictim || usage.LiveRowBytes == 0) {
			unused = append(unused, usage.File)
		}
		if usage.MayAwaitIngestion || usage.File.getBytes() != usage.TotalBytes { // The pass has not counted the rows of TotalBytes.
			continue
		}
		// The count includes an unknown part of the rows that were replaced during the collection.
		file, countedBytes := usage.File, usage.TotalBytes-usage.GetLiveBytes()
		r.updateFile(file, func() {
			file.garbageBytes = min(max(file.garbageBytes, countedBytes), countedBytes+file.garbageBytes-usage.GarbageBytes)
			file.tally.RowCount += usage.LiveRowCount - usage.Tally.RowCount
			file.tally.RowBytes += usage.LiveRowBytes - usage.Tally.RowBytes
			file.tally.replacedCount -= usage.Tally.replacedCount
		})
	}
	r.mutex.Unlock()
	r.RetireFiles(unused)
}

func SumUsage(usages []*Usage) (liveBytes, garbageBytes int64) {
	for _, usage := range usages {
		liveBytes, garbageBytes = liveBytes+usage.TotalBytes-usage.GarbageBytes, garbageBytes+usage.GarbageBytes
	}
	return liveBytes, garbageBytes
}

// SumReclaimableBytes returns the share of finished files in Totals.FinishedGarbageBytes.
func SumReclaimableBytes(usages []*Usage) (byteCount int64) {
	for _, usage := range usages {
		byteCount += getReclaimableBytes(usage.GarbageBytes)
	}
	return byteCount
}

// CheckHasGarbage compares a finished file's rows, whose size is in its last page, with those that a collection has counted.
func (r *Files) CheckHasGarbage(usage *Usage) (bool, error) {
	if usage.LiveRowBytes == 0 { // It is retired.
		return false, nil
	}
	var page []byte
	payload, err := r.readPayload(PageRange{FileID(usage.File.Number), int(usage.TotalBytes/PageBytes) - 1, 1}, &page)
	if payload.ChecksumError != nil || usage.File.hasPartialPage { // A crash has left pages that were never synced.
		return true, nil
	}
	return err == nil && len(payload.Data) > 0 && int64(binary.LittleEndian.Uint32(page[pageRowBytesOffset:])) != usage.LiveRowBytes, err
}

func (r *Files) ListRequiredFiles() (files []disk.RequiredFile) {
	for _, usage := range r.ListUsage() {
		if usage.TotalBytes > 0 { // Otherwise it may not be created yet.
			files = append(files, disk.RequiredFile{Path: r.GetPath(usage.File.Number), MinBytes: usage.TotalBytes})
		}
	}
	return files
}
