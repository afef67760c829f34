package storage

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/forestamp/forestamp/internal/server/storage/pacing"
	"github.com/forestamp/forestamp/internal/server/storage/snapshot"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
)

const benchmarkRowBytes = 180

// openBenchmarkStore returns a store of rowCount incompressible rows.
func openBenchmarkStore(b *testing.B, options Options, rowCount int) *Store {
	storage, err := Open(b.TempDir(), options)
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, storage.Close()) })
	random, batch := storagetest.NewRandom(1), &state.WriteBatch{AppliedSlot: 1}
	for index := range rowCount {
		key := fmt.Sprintf("{a%08d}/i/%06d", index/4, index%4)
		if batch.Entries = append(batch.Entries, state.Entry{Key: key, Value: storagetest.GenerateBytes(random, benchmarkRowBytes-len(key)), Version: 1}); len(batch.Entries) == 1000 {
			applyBatch(b, storage.Store, batch)
			batch.Entries = batch.Entries[:0]
		}
	}
	require.NoError(b, storage.Store.Flush())
	return storage.Store
}

// listenForReceiver serves store over TCP on loopback. Each listener has its own lease, as a separate source has.
func listenForReceiver(b *testing.B, store *Store, index int, roundTrip time.Duration) SnapshotSource {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	var handlers sync.WaitGroup
	b.Cleanup(func() { _ = listener.Close(); handlers.Wait() })
	handlers.Go(func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			handlers.Go(func() {
				_ = store.ServeSnapshot(b.Context(), index, connection, (&testSource{store: store}).cutState) // The receiver observes any failure.
				_ = connection.Close()
			})
		}
	})
	return SnapshotSource{Name: fmt.Sprint(index), UseStream: func(ctx context.Context, use func(io.ReadWriter) error) error {
		connection, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			return err
		}
		defer func() { _ = connection.Close() }()
		defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
		delayed, writer := io.Pipe()
		defer func() { _ = delayed.Close() }()
		go delayBytes(writer, connection, roundTrip)
		return use(struct {
			io.Reader
			io.Writer
		}{delayed, connection})
	}}
}

// delayBytes models a TCP connection with Linux's default window of 4 MiB: each byte
// arrives roundTrip late, and no more than the window is under way.
func delayBytes(target *io.PipeWriter, source io.Reader, roundTrip time.Duration) {
	type segment struct {
		data  []byte
		dueAt time.Time
	}
	window, segments := semaphore.NewWeighted(4<<20), make(chan segment, 4096)
	go func() {
		defer close(segments)
		for buffer := make([]byte, 256<<10); ; {
			count, err := source.Read(buffer)
			if err != nil || window.Acquire(context.Background(), int64(count)) != nil {
				return
			}
			segments <- segment{bytes.Clone(buffer[:count]), time.Now().Add(roundTrip)}
		}
	}()
	for next := range segments {
		time.Sleep(time.Until(next.dueAt))
		_, _ = target.Write(next.data) // After the receiver has closed, the rest is discarded.
		window.Release(int64(len(next.data)))
	}
	_ = target.Close()
}

// BenchmarkSnapshot copies 2 GB at the default rate per source. Run it with -benchtime 1x.
func BenchmarkSnapshot(b *testing.B) {
	const rowCount = 11_000_000
	source := openBenchmarkStore(b, Options{}, rowCount)
	for _, variant := range []struct {
		sourceCount, streamCount int
		roundTrip                time.Duration
	}{{1, 1, 190 * time.Millisecond}, {1, 6, 190 * time.Millisecond}, {4, 6, 190 * time.Millisecond}, {4, 6, 0}} {
		b.Run(fmt.Sprintf("sources=%d,streams=%d,rtt=%v", variant.sourceCount, variant.streamCount, variant.roundTrip), func(b *testing.B) {
			bounds := pacing.GetBounds(float64(variant.sourceCount * DefaultSnapshotBytesPerSecond))
			source.snapshotFlow.SetBounds(bounds)
			source.hashFlow.SetBounds(bounds)
			var sources []SnapshotSource
			for index := range variant.sourceCount {
				sources = append(sources, listenForReceiver(b, source, index, variant.roundTrip))
			}
			target := openBenchmarkStore(b, Options{SnapshotBytesPerSecond: int64(variant.streamCount)*snapshot.StreamBytesPerSecond - 1}, 0)
			start, startCPU := time.Now(), getCPUTime(b, unix.CLOCK_PROCESS_CPUTIME_ID)
			_, err := target.ReceiveSnapshot(b.Context(), sources, source.GetAppliedSlot)
			require.NoError(b, err)
			installed, err := target.InstallSnapshot()
			require.True(b, installed, err)
			b.ReportMetric(rowCount*benchmarkRowBytes/1e6/time.Since(start).Seconds(), "MB/s")
			b.ReportMetric((getCPUTime(b, unix.CLOCK_PROCESS_CPUTIME_ID)-startCPU).Seconds()/(rowCount*benchmarkRowBytes/1e9), "both-ends-cpu-s/GB")
		})
	}
}

// BenchmarkScrub hashes 360 MB without pacing. Run it with -benchtime 1x.
func BenchmarkScrub(b *testing.B) {
	const rowCount = 2_000_000
	store := openBenchmarkStore(b, Options{}, rowCount)
	view := cutStore(b, store)
	defer view.Close()
	require.NoError(b, store.Flush())
	startCPU := getCPUTime(b, unix.CLOCK_PROCESS_CPUTIME_ID)
	for start, next := (SpanStart{}), (SpanStart{}); next.Shard >= start.Shard; {
		var err error
		start = next
		_, next, err = view.ComputeSpanChecksums(b.Context(), start, 60<<20, time.Millisecond)
		require.NoError(b, err)
	}
	b.ReportMetric((getCPUTime(b, unix.CLOCK_PROCESS_CPUTIME_ID)-startCPU).Seconds()/(rowCount*benchmarkRowBytes/1e9), "cpu-s/GB")
}
