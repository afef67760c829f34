package localcluster

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"net/rpc/jsonrpc"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
)

// logExcerptBytes bounds the part of a log that an error quotes.
const logExcerptBytes = 6 << 10

// process is one run of a Node's server or of its throttler.
type process struct {
	name, logFile string
	logOffset     int64 // Where this process's output starts.
	command       *exec.Cmd
	control       *rpc.Client
	exitExpected  atomic.Bool
	exited        chan struct{} // Closed once command.ProcessState is set.
}

// pipePair joins the two pipes of a control connection.
type pipePair struct {
	io.ReadCloser
	io.Writer
}

// startProcess starts a child that waits for requests on its standard input.
func startProcess(n *Node) (*process, error) {
	p := &process{name: n.name, logFile: n.GetLogFile(), exited: make(chan struct{})}
	log, err := os.OpenFile(p.logFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = log.Close() }() // Only the child writes to it.
	if p.logOffset, err = log.Seek(0, io.SeekEnd); err != nil {
		return nil, err
	}
	p.command = exec.Command(cmp.Or(n.binary, n.cluster.options.Binary), ChildCommand)
	p.command.Env, p.command.Stderr, p.command.SysProcAttr = n.cluster.listChildEnvironment(), log, newProcessAttributes()
	requests, err := p.command.StdinPipe()
	if err != nil {
		return nil, err
	}
	responses, err := p.command.StdoutPipe()
	if err != nil {
		return nil, errors.Join(err, requests.Close())
	}
	started := make(chan error)
	go func() {
		// The parent-death signal follows the thread that started the child.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := p.command.Start()
		if started <- err; err != nil {
			return
		}
		_ = p.command.Wait() // describeExit reads the status.
		if !p.exitExpected.Load() {
			n.cluster.fail(p.describeExit())
		}
		close(p.exited)
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	p.control = jsonrpc.NewClient(pipePair{responses, requests})
	return p, nil
}

// joinCgroup moves the process to the cgroup with the given directory, if that is not "".
func (p *process) joinCgroup(directory string) error {
	if directory == "" {
		return nil
	}
	return os.WriteFile(filepath.Join(directory, "cgroup.procs"), []byte(strconv.Itoa(p.command.Process.Pid)), 0)
}

// killAndWait ends the process without failing the Cluster.
func (p *process) killAndWait() {
	p.exitExpected.Store(true)
	_ = p.command.Process.Kill() // It fails only if the process has exited.
	<-p.exited
}

// callChild calls a method of the child's Controller.
func (p *process) callChild(method string, request, response any) error {
	err := p.control.Call("Controller."+method, request, response)
	if _, isRemote := errors.AsType[rpc.ServerError](err); err != nil && !isRemote && p.waitForExit(5*time.Second) {
		return p.describeExit()
	}
	if err != nil {
		return fmt.Errorf("node %s: %w", p.name, err)
	}
	return nil
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

func (p *process) waitForExit(timeout time.Duration) bool {
	select {
	case <-p.exited:
		return true
	case <-time.After(timeout):
		return false
	}
}

// describeExit returns the exit status with the end of the log or, if the
// process panicked, with the start of the panic's output.
func (p *process) describeExit() error {
	log, err := os.ReadFile(p.logFile)
	log = log[min(p.logOffset, int64(len(log))):]
	start := max(len(log)-logExcerptBytes, 0)
	for _, marker := range []string{"panic: ", "fatal error: "} {
		if index := bytes.Index(log, []byte(marker)); index >= 0 {
			start = min(start, index)
		}
	}
	excerpt := bytes.TrimSpace(log[start:min(start+logExcerptBytes, len(log))])
	return errors.Join(fmt.Errorf("node %s exited (%v); from %s:\n%s", p.name, p.command.ProcessState, p.logFile, excerpt), err)
}

func (p *process) getCPUTime() time.Duration {
	if running, err := procfs.NewProc(p.command.Process.Pid); err == nil && !p.hasExited() {
		if stat, err := running.Stat(); err == nil {
			return time.Duration(stat.CPUTime() * float64(time.Second))
		}
	}
	if !p.hasExited() {
		return 0
	}
	return p.command.ProcessState.UserTime() + p.command.ProcessState.SystemTime()
}

func (p *process) getPeakRSS() int64 {
	running, err := procfs.NewProc(p.command.Process.Pid)
	if err != nil {
		return 0
	}
	status, _ := running.NewStatus() // Zero if the process has just exited.
	return int64(status.VmHWM)
}
