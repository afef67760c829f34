package localcluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/forestamp/forestamp/internal/topology"
)

// stopTimeout bounds the time from SIGTERM to the exit of a process.
const stopTimeout = time.Minute

var errNotRunning = errors.New("the process is not running")

// Usage is the resource consumption of all the processes that a Node has had.
type Usage struct {
	CPUTime      time.Duration // User and system.
	PeakRSSBytes int64
}

// Node is one server of a Cluster: a data directory and its successive processes.
type Node struct {
	cluster         *Cluster
	id              topology.NodeID
	name            string
	clusterFile     string
	directorySuffix string // See NewMachine.
	cgroup          string // Directory of the memory cgroup, or "".

	mutex    sync.Mutex
	binary   string   // Replaces Options.Binary, unless it is "".
	process  *process // Nil while stopped.
	paused   bool
	closed   bool
	faults   Faults
	finished Usage // CPUTime of the earlier processes, and the peak of all.

	throttle           Throttle
	throttler          *process // Nil until the first throttle.
	isThrottling       bool
	throttleStatistics ThrottleStatistics
}

// GetName returns "r2n1" for the node of group 1 in region 2.
func (n *Node) GetName() string { return n.name }

// GetDataDirectory returns the path of the data directory.
func (n *Node) GetDataDirectory() string {
	return filepath.Join(n.cluster.options.Directory, n.name+n.directorySuffix)
}

// GetLogFile returns the path of the file that receives the output of the processes.
func (n *Node) GetLogFile() string { return n.GetDataDirectory() + ".log" }

// SetBinary selects the executable of the node's next processes.
func (n *Node) SetBinary(path string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.binary = path
}

// Restart starts a process unless one is running, and does not wait for it to
// be ready. Emulation settings, disk faults and the throttle carry over.
func (n *Node) Restart() (err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.closed {
		return fmt.Errorf("node %s: the cluster is closed", n.name)
	}
	if n.isRunning() {
		return nil
	}
	n.killProcess()
	if n.process, err = startProcess(n); err == nil {
		err = n.process.joinCgroup(n.cgroup)
	}
	if err != nil {
		return fmt.Errorf("start node %s: %w", n.name, err)
	}
	n.faults.Emulation = n.cluster.getSettings()
	err = n.process.callChild("StartServer", StartRequest{
		ClusterFile: n.clusterFile, NodeName: n.name, DataDirectory: n.GetDataDirectory(),
		DiskFaults: n.cluster.options.DiskFaults, OmitsHostSyncs: n.cluster.options.OmitsHostSyncs,
		DiskBytes: int64(n.cluster.options.DiskMiB) << 20, Faults: n.faults,
	}, nil)
	return errors.Join(err, n.startThrottling())
}

// Pause suspends the process, if there is one.
func (n *Node) Pause() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.paused = n.isRunning()
	return errors.Join(n.stopThrottling(), n.sendSignal(syscall.SIGSTOP))
}

// Resume reverts Pause.
func (n *Node) Resume() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.paused = false
	return errors.Join(n.sendSignal(syscall.SIGCONT), n.sendFaults(), n.startThrottling())
}

// Crash kills the process. With Options.DiskFaults its unsynced writes are lost.
func (n *Node) Crash() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.killProcess()
	return nil
}

// Destroy kills the process and deletes its data directory.
func (n *Node) Destroy() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.killProcess()
	return os.RemoveAll(n.GetDataDirectory())
}

// Stop sends SIGTERM, and returns an error unless the process then exits with status 0.
func (n *Node) Stop() error {
	n.mutex.Lock()
	p := n.process
	if p == nil {
		n.mutex.Unlock()
		return nil
	}
	n.samplePeakRSS()
	p.exitExpected.Store(true)
	err := errors.Join(n.stopThrottling(), n.sendSignal(syscall.SIGTERM), n.sendSignal(syscall.SIGCONT))
	n.paused = false
	n.mutex.Unlock()
	if err != nil {
		return err
	}
	if !p.waitForExit(stopTimeout) {
		return fmt.Errorf("node %s is still running %v after SIGTERM", n.name, stopTimeout)
	}
	if !p.command.ProcessState.Success() {
		return p.describeExit()
	}
	return nil
}

// ExpectExit runs cause, which must make the process exit within timeout, and
// returns the end of its log. That exit does not fail the Cluster.
func (n *Node) ExpectExit(timeout time.Duration, cause func() error) (string, error) {
	n.mutex.Lock()
	p := n.process
	n.mutex.Unlock()
	if p == nil {
		return "", errNotRunning
	}
	p.exitExpected.Store(true)
	n.cluster.recordFault()
	if err := cause(); err != nil {
		return "", err
	}
	if !p.waitForExit(timeout) {
		p.exitExpected.Store(false)
		return "", fmt.Errorf("node %s is still running after %v", n.name, timeout)
	}
	return p.describeExit().Error(), nil
}

// SetDiskStalled blocks or unblocks all writes and syncs.
func (n *Node) SetDiskStalled(stalled bool) error {
	return n.updateDiskFaults(func(faults *Faults) { faults.DiskStalled, faults.StalledPathPrefix = stalled, "" })
}

// StallSubdirectory blocks the writes and syncs below that part of the data directory, until SetDiskStalled(false).
func (n *Node) StallSubdirectory(name string) error {
	path := filepath.Join(n.GetDataDirectory(), name)
	return n.updateDiskFaults(func(faults *Faults) { faults.DiskStalled, faults.StalledPathPrefix = true, path })
}

// SetDiskFull makes writes fail with ENOSPC.
func (n *Node) SetDiskFull(full bool) error {
	return n.updateDiskFaults(func(faults *Faults) { faults.DiskFull = full })
}

// FillDisk takes all free space of the node's emulated disk, as another program would.
func (n *Node) FillDisk() error {
	n.cluster.recordFault()
	return n.callChild("FillDisk", n.GetDataDirectory(), nil)
}

// SetSyncFailing makes syncs fail with EIO, which stops the process; see ExpectExit.
func (n *Node) SetSyncFailing(failing bool) error {
	return n.updateDiskFaults(func(faults *Faults) { faults.SyncFailing = failing })
}

// GetUsage returns the consumption so far. It is complete only on Linux.
func (n *Node) GetUsage() Usage {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.samplePeakRSS()
	usage := n.finished
	if n.process != nil {
		usage.CPUTime += n.process.getCPUTime()
	}
	return usage
}

func (n *Node) callChild(method string, request, response any) error {
	n.mutex.Lock()
	p, isRunning := n.process, n.isRunning() && !n.paused
	n.mutex.Unlock()
	if !isRunning {
		return fmt.Errorf("node %s: %w", n.name, errNotRunning)
	}
	return p.callChild(method, request, response)
}

func (n *Node) updateDiskFaults(update func(*Faults)) error {
	if !n.cluster.options.DiskFaults {
		return errors.New("disk faults need Options.DiskFaults")
	}
	return n.updateFaults(update)
}

func (n *Node) updateFaults(update func(*Faults)) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.cluster.recordFault()
	update(&n.faults)
	return n.sendFaults()
}

func (n *Node) reloadClusterFile() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.sendSignal(syscall.SIGHUP)
}

func (n *Node) closeNode() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.closed = true
	n.killProcess()
	if n.throttler != nil {
		n.throttler.killAndWait()
	}
	return nil
}

// The methods below need n.mutex.

func (n *Node) isRunning() bool { return n.process != nil && !n.process.hasExited() }

func (n *Node) sendFaults() error {
	if !n.isRunning() || n.paused {
		return nil
	}
	n.faults.Emulation = n.cluster.getSettings()
	// An exit meanwhile is either expected or reported by Cluster.Err.
	if err := n.process.callChild("SetFaults", n.faults, nil); err != nil && !n.process.hasExited() {
		return err
	}
	return nil
}

func (n *Node) sendSignal(signal syscall.Signal) error {
	if n.process == nil {
		return nil
	}
	n.cluster.recordFault()
	return ignoreExited(n.process.command.Process.Signal(signal))
}

// samplePeakRSS reads /proc, because the peak in a child's rusage also covers
// the memory that its parent had before exec.
func (n *Node) samplePeakRSS() {
	if n.isRunning() {
		n.finished.PeakRSSBytes = max(n.finished.PeakRSSBytes, n.process.getPeakRSS())
	}
}

func (n *Node) killProcess() {
	n.cluster.recordFault()
	if n.process == nil {
		return
	}
	n.samplePeakRSS()
	n.process.killAndWait()
	_ = n.stopThrottling() // Cluster.Err reports an exit of the throttler.
	n.finished.CPUTime += n.process.getCPUTime()
	n.process, n.paused = nil, false
}
