package storage

import (
	"time"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
)

const (
	// A flush for which nothing waits ends after flushDutyFactor of its interval, or sooner at minFlushBytesPerSecond.
	// A longer one would keep flushMutex from collections, and more of the vote log for a restart.
	flushDutyFactor        = 0.5
	minFlushBytesPerSecond = 8 << 20
	// It also ends before the unflushed size reaches maxUnflushedFactor times the one that starts a flush.
	maxUnflushedFactor = 1.5
	flushPollInterval  = 5 * time.Millisecond
)

// flushPacer spreads the rows of one flush evenly over time. At full speed a flush writes about ten times as fast as the vote
// log and the records together, and on a disk whose throughput is limited the vote log's syncs queue behind it.
// The zero value never pauses.
type flushPacer struct {
	// getDueFraction returns the part of totalBytes that must be written by now. It reaches 1 in bounded time.
	getDueFraction                         func() float64
	totalBytes, writtenBytes, checkedBytes int
}

// newFlushPacer takes the size of the job's rows in the write buffer.
func (e *engine) newFlushPacer(job *flushJob, totalBytes int) flushPacer {
	startedAt, initialBytes := time.Now(), e.memory.GetUnflushedBytes()
	seconds := min(flushDutyFactor*e.options.FlushInterval.Seconds(), float64(totalBytes)/minFlushBytesPerSecond)
	roomBytes := maxUnflushedFactor*float64(e.memory.GetFlushBytes()) - float64(initialBytes)
	return flushPacer{totalBytes: totalBytes, getDueFraction: func() float64 {
		if roomBytes <= 0 || e.isJobAwaited(job) || e.rangeReadIsSlow.Load() || e.disk.IsLowOnSpace() {
			return 1
		}
		return max(time.Since(startedAt).Seconds()/seconds, float64(e.memory.GetUnflushedBytes()-initialBytes)/roomBytes)
	}}
}

// addRow follows each row, and pauses while the flush is ahead.
func (p *flushPacer) addRow(byteCount int) {
	if p.writtenBytes += byteCount; p.writtenBytes-p.checkedBytes < disk.TableBufferBytes || p.writtenBytes >= p.totalBytes {
		return
	}
	for p.checkedBytes = p.writtenBytes; p.getDueFraction()*float64(p.totalBytes) < float64(p.writtenBytes); {
		time.Sleep(flushPollInterval)
	}
}
