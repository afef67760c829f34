// Package progress shows the rate of a long transfer and its time left.
package progress

import (
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/term"
)

const (
	terminalInterval = 200 * time.Millisecond
	logInterval      = 10 * time.Second
	// rateWindow is the period over which the rate is averaged.
	rateWindow = 10 * time.Second
)

// Meter counts the bytes of a transfer. On a terminal it keeps one line up to date, and
// elsewhere it prints a line every 10 seconds. It is safe for concurrent use.
type Meter struct {
	byteCount, skippedBytes, totalBytes atomic.Int64
	stop                                func()
}

// Start returns the Meter of a transfer of totalBytes, which is 0 if unknown. The caller must call Stop.
func Start(output io.Writer, description string, totalBytes int64) *Meter {
	m, stopping := new(Meter), make(chan struct{})
	m.AddTotalBytes(totalBytes)
	interval, format, ending := logInterval, "%s: %s\n", ""
	if file, isFile := output.(*os.File); isFile && term.IsTerminal(int(file.Fd())) {
		const eraseLine = "\r\x1b[K"
		interval, format, ending = terminalInterval, eraseLine+"%s: %s", eraseLine
	}
	var printer sync.WaitGroup
	printer.Go(func() {
		for ticks, counts := time.Tick(interval), []int64{0}; ; {
			select {
			case <-stopping:
				_, _ = io.WriteString(output, ending)
				return
			case <-ticks:
			}
			byteCount := m.GetByteCount()
			bytesPerSecond := float64(byteCount-counts[0]) / (float64(len(counts)) * interval.Seconds())
			if counts = append(counts, byteCount); len(counts) > int(rateWindow/interval) {
				counts = counts[1:]
			}
			_, _ = fmt.Fprintf(output, format, description, describeProgress(byteCount+m.skippedBytes.Load(), m.totalBytes.Load(), bytesPerSecond))
		}
	})
	m.stop = sync.OnceFunc(func() {
		close(stopping)
		printer.Wait()
	})
	return m
}

func describeProgress(byteCount, totalBytes int64, bytesPerSecond float64) string {
	if totalBytes <= 0 {
		return fmt.Sprintf("%.1f MB, %.1f MB/s", float64(byteCount)/1e6, bytesPerSecond/1e6)
	}
	byteCount = min(byteCount, totalBytes)
	text := fmt.Sprintf("%d%% of %.1f MB, %.1f MB/s", 100*byteCount/totalBytes, float64(totalBytes)/1e6, bytesPerSecond/1e6)
	if bytesPerSecond > 0 {
		const maxSeconds = 1e9
		text += fmt.Sprintf(", %v left", time.Duration(min(float64(totalBytes-byteCount)/bytesPerSecond, maxSeconds))*time.Second)
	}
	return text
}

// AddBytes counts byteCount more bytes as transferred.
func (m *Meter) AddBytes(byteCount int64) { m.byteCount.Add(byteCount) }

// SkipBytes counts byteCount bytes that an earlier process transferred. They are no part of the rate.
func (m *Meter) SkipBytes(byteCount int64) { m.skippedBytes.Add(byteCount) }

// AddTotalBytes changes the expected size of the transfer by byteCount.
func (m *Meter) AddTotalBytes(byteCount int64) { m.totalBytes.Add(byteCount) }

// GetByteCount returns the bytes counted so far.
func (m *Meter) GetByteCount() int64 { return m.byteCount.Load() }

// Write counts data as transferred.
func (m *Meter) Write(data []byte) (int, error) {
	m.AddBytes(int64(len(data)))
	return len(data), nil
}

// Stop ends the output, and erases it on a terminal. It may be called more than once.
func (m *Meter) Stop() { m.stop() }
