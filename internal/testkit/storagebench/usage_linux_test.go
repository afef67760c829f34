package storagebench

import (
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/forestamp/forestamp/internal/server/storage"
)

// usage is a sample of cumulative counters.
type usage struct {
	storage.Metrics
	time    time.Time
	cpuTime time.Duration
	// The bytes that the process moved from and to the device, in whole pages.
	deviceReadBytes, deviceWrittenBytes float64
	deviceReadCount                     float64 // Of all processes.
	anonymousBytes                      float64
}

func (r *replica) sampleUsage(b *testing.B) usage {
	self, err := procfs.Self()
	require.NoError(b, err)
	io, err := self.IO()
	require.NoError(b, err)
	status, err := self.NewStatus()
	require.NoError(b, err)
	return usage{
		r.storage.GetMetrics(), time.Now(), getCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID),
		float64(io.ReadBytes), float64(io.WriteBytes), countDeviceReads(b, r.directory), float64(status.RssAnon),
	}
}

func countDeviceReads(b *testing.B, path string) float64 {
	var status unix.Stat_t
	require.NoError(b, unix.Stat(path, &status))
	devices, err := blockdevice.NewDefaultFS()
	require.NoError(b, err)
	statistics, err := devices.ProcDiskstats()
	require.NoError(b, err)
	for _, device := range statistics {
		if unix.Mkdev(device.MajorNumber, device.MinorNumber) == status.Dev {
			return float64(device.ReadIOs)
		}
	}
	return 0
}

func getCPUTime(clock int32) time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(clock, &now); err != nil {
		panic(err)
	}
	return time.Duration(now.Nano())
}

func getQuantileMilliseconds(durations []time.Duration, quantile float64) float64 {
	slices.Sort(durations)
	return durations[int(quantile*float64(len(durations)))].Seconds() * 1000
}

// reportBulkWork runs work over all the data and reports its cost.
func (r *replica) reportBulkWork(b *testing.B, work func()) {
	before := r.sampleUsage(b)
	work()
	after, liveBytes := r.sampleUsage(b), float64(r.liveBytes)
	b.ReportMetric(liveBytes/1e6/after.time.Sub(before.time).Seconds(), "MB/s")
	b.ReportMetric((after.cpuTime-before.cpuTime).Seconds()/(liveBytes/1e9), "cpu-s/GB")
	b.ReportMetric((after.deviceReadBytes-before.deviceReadBytes)/liveBytes, "read-B/B")
	b.ReportMetric((after.deviceWrittenBytes-before.deviceWrittenBytes)/liveBytes, "written-B/B")
}
