package server

import (
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"

	"github.com/forestamp/forestamp/internal/state"
)

const (
	// minPacedReadBytes is the size from which a storage read waits for the collector.
	minPacedReadBytes = 256 << 10
	// The copies of 1/releaseDivisor of the heap's limit can fill the budget's reserve.
	releaseDivisor = 32
)

// waitForCollector delays a read of byteCount bytes while the heap exceeds its goal near the memory limit. The
// read is copied several times on its way to a client, and the runtime does not slow that down
// when its mark workers lack a CPU: the heap then grew by 120 MiB within one collection.
func (s *Server) waitForCollector(byteCount int) {
	if byteCount < minPacedReadBytes {
		return
	}
	if s.needsHeapRelease(byteCount) {
		debug.FreeOSMemory()
		return
	}
	samples := []runtimemetrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/gc/gomemlimit:bytes"}}
	runtimemetrics.Read(samples)
	heapBytes, goalBytes, limitBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
	if heapBytes > min(max(goalBytes, limitBytes/2), limitBytes) {
		runtime.GC()
	}
}

// needsHeapRelease reports whether a storage request of byteCount bytes is large for the heap, and the runtime exceeds
// its memory limit. It then stops returning free pages to the kernel once the collector takes half of the CPU time.
func (s *Server) needsHeapRelease(byteCount int) bool {
	if byteCount < minPacedReadBytes || int64(byteCount) < getHeapLimit(s.cluster.Load().MemoryBudgetMiB)/releaseDivisor {
		return false
	}
	samples := []runtimemetrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/gc/gomemlimit:bytes"}}
	runtimemetrics.Read(samples)
	return samples[0].Value.Uint64()-samples[1].Value.Uint64() > samples[2].Value.Uint64()
}

func getReadBytes(batch *state.ReadBatch) (byteCount int) {
	for i := range batch.Entries {
		byteCount += len(batch.Entries[i].Value)
	}
	for i := range batch.Ranges {
		for _, row := range batch.Ranges[i].Rows {
			byteCount += len(row.Key) + len(row.Value)
		}
	}
	return byteCount
}

func getRecordBytes(batch *state.WriteBatch) (byteCount int) {
	for _, record := range batch.Records {
		byteCount += len(record.Data)
	}
	return byteCount
}
