package storage

import (
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

const (
	minCompactionBytesPerSecond = 8 << 20

	compactionWriteCategory vfs.DiskWriteCategory = "pebble-compaction"
)

// compactionPacer is Pebble's file system. It spreads compactions over time,
// because at full speed they delay the vote log's syncs and uncached reads.
type compactionPacer struct {
	vfs.FS
	limiter  *rate.Limiter
	stopping <-chan struct{} // Ends the pacing, so that the database can close.
}

func newCompactionPacer(fileSystem vfs.FS, stopping <-chan struct{}) *compactionPacer {
	return &compactionPacer{fileSystem, rate.NewLimiter(minCompactionBytesPerSecond, tableBufferBytes), stopping}
}

// setFillFactor quadruples the rate for each multiple of its compaction threshold that level 0 holds.
func (p *compactionPacer) setFillFactor(fillFactor float64) {
	p.limiter.SetLimit(rate.Limit(minCompactionBytesPerSecond * math.Pow(4, min(fillFactor, maxFillFactor))))
}

func (p *compactionPacer) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := p.FS.Create(path, category)
	if err != nil || category != compactionWriteCategory {
		return file, err
	}
	return &pacedFile{File: file, pacer: p}, nil
}

func (p *compactionPacer) Unwrap() vfs.FS { return p.FS }

type pacedFile struct {
	vfs.File
	pacer        *compactionPacer
	unpacedBytes int
}

func (f *pacedFile) Write(data []byte) (int, error) {
	for f.unpacedBytes += len(data); f.unpacedBytes >= tableBufferBytes; f.unpacedBytes -= tableBufferBytes {
		select {
		case <-time.After(f.pacer.limiter.ReserveN(time.Now(), tableBufferBytes).Delay()):
		case <-f.pacer.stopping:
		}
	}
	return f.File.Write(data)
}
