package server

import (
	"io"
	"log/slog"
	"sync"
	"time"
)

const (
	// maxQueuedLogBytes bounds the records that await the output. Further ones are dropped.
	maxQueuedLogBytes = 1 << 20
	logFlushTimeout   = time.Second
)

// LogWriter passes log records to an output that may block or fail, such as a
// pipe, without ever waiting for it. It is safe for concurrent use.
type LogWriter struct {
	output io.Writer

	mutex        sync.Mutex
	queue        []byte
	droppedCount int
	emptied      chan struct{} // Nil unless a goroutine is writing the queue.
}

// NewLogWriter returns a LogWriter to output.
func NewLogWriter(output io.Writer) *LogWriter { return &LogWriter{output: output} }

// Write queues or drops one record, and never fails.
func (w *LogWriter) Write(record []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.queue) >= maxQueuedLogBytes {
		w.droppedCount++
		return len(record), nil
	}
	if w.queue = append(w.queue, record...); w.emptied == nil {
		w.emptied = make(chan struct{})
		go w.writeQueue()
	}
	return len(record), nil
}

func (w *LogWriter) writeQueue() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.queue) > 0 {
		records, droppedCount := w.queue, w.droppedCount
		w.queue, w.droppedCount = nil, 0
		w.mutex.Unlock()
		_, _ = w.output.Write(records) // There is nowhere to report an error.
		if droppedCount > 0 {
			slog.New(slog.NewJSONHandler(w.output, nil)).Warn("log records dropped, because the output was blocked", "record_count", droppedCount)
		}
		w.mutex.Lock()
	}
	close(w.emptied)
	w.emptied = nil
}

// Flush waits until the queue is written, for at most logFlushTimeout.
func (w *LogWriter) Flush() {
	w.mutex.Lock()
	emptied := w.emptied
	w.mutex.Unlock()
	if emptied != nil {
		select {
		case <-emptied:
		case <-time.After(logFlushTimeout):
		}
	}
}
