package localcluster

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"net/rpc"
	"net/rpc/jsonrpc"
	"os"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/forestamp/forestamp/internal/server"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/tools/emulation"
	"github.com/forestamp/forestamp/internal/tools/faultfs"
)

// ChildCommand is the hidden subcommand of the binary that must call RunChild.
const ChildCommand = "local-node"

// Faults is the complete injected state of one process.
type Faults struct {
	Emulation                          emulation.Settings
	DiskStalled, DiskFull, SyncFailing bool
	StalledPathPrefix                  string // Limits DiskStalled.
}

// StartRequest is the first request to a child.
type StartRequest struct {
	ClusterFile, NodeName, DataDirectory string
	DiskFaults, OmitsHostSyncs           bool
	DiskBytes                            int64
	Faults                               Faults
}

// Controller is the net/rpc service that a child offers on its standard input
// and output, so only the process that started it can inject faults.
type Controller struct {
	ctx     context.Context
	stopped chan error

	server       atomic.Pointer[server.Server]
	emulator     atomic.Pointer[emulation.Emulator]
	disk         atomic.Pointer[faultfs.FS]
	limitedDisk  atomic.Pointer[faultfs.Limited]
	throttleLoop atomic.Pointer[throttleLoop]
}

// RunChild runs a server, or throttles one, under the control of the parent process, until ctx
// ends or the parent closes the control pipe.
func RunChild(ctx context.Context) error {
	if input, err := os.Stdin.Stat(); err != nil || input.Mode()&fs.ModeNamedPipe == 0 {
		return errors.New(ChildCommand + " is started by `forestamp dev` and `forestamp bench`; use `forestamp server`")
	}
	// The Go 1.26 runtime can miss a goroutine that enters a blocking system call as a collection begins. All
	// others then stay stopped until that call returns, a timer is due, or a minute has passed.
	if err := syscall.SetNonblock(syscall.Stdin, true); err != nil {
		return err
	}
	requests := os.NewFile(uintptr(syscall.Stdin), "control pipe")
	controller := &Controller{ctx: ctx, stopped: make(chan error, 2)}
	if err := rpc.Register(controller); err != nil {
		return err
	}
	go func() {
		jsonrpc.ServeConn(pipePair{requests, os.Stdout})
		controller.stopped <- errors.New("the parent process closed the control pipe")
	}()
	return <-controller.stopped
}

// StartServer starts the server in the background, since its disk may be stalled.
func (c *Controller) StartServer(request StartRequest, _ *struct{}) error {
	cluster, err := config.Load(request.ClusterFile)
	if err != nil {
		return err
	}
	self, err := cluster.FindNode(request.NodeName)
	if err != nil {
		return err
	}
	options := server.Options{
		ClusterFile: request.ClusterFile, NodeName: request.NodeName, DataDirectory: request.DataDirectory,
		Logger: slog.New(slog.NewJSONHandler(os.Stderr, nil)), OnOpen: c.server.Store,
	}
	emulator, err := emulation.New(cluster.GetLayout(), self, request.Faults.Emulation)
	if err != nil {
		return err
	}
	c.emulator.Store(emulator)
	options.Clock, options.Emulator = emulator.GetClock(), emulator
	if request.OmitsHostSyncs {
		options.FS = faultfs.Unsynced{FS: vfs.Default}
	}
	if request.DiskFaults {
		c.disk.Store(faultfs.New(cmp.Or(options.FS, disk.SystemFS)))
		options.FS = c.disk.Load()
		c.setDiskFaults(request.Faults)
	}
	if request.DiskBytes != 0 {
		limited, err := faultfs.NewLimited(cmp.Or(options.FS, disk.SystemFS), request.DataDirectory, request.DiskBytes)
		if err != nil {
			return err
		}
		options.FS = limited
		c.limitedDisk.Store(limited)
	}
	go func() { c.stopped <- server.RunProcess(c.ctx, options) }()
	return nil
}

// SetFaults replaces the injected state.
func (c *Controller) SetFaults(faults Faults, _ *struct{}) error {
	c.setDiskFaults(faults)
	return c.emulator.Load().Update(faults.Emulation)
}

func (c *Controller) setDiskFaults(faults Faults) {
	if disk := c.disk.Load(); disk != nil {
		disk.SetStalledBelow(faults.StalledPathPrefix, faults.DiskStalled)
		disk.SetFull(faults.DiskFull)
		disk.SetSyncFailing(faults.SyncFailing)
	}
}

// FillDisk takes all free space of the emulated disk with a file in directory.
func (c *Controller) FillDisk(directory string, _ *struct{}) error {
	if disk := c.limitedDisk.Load(); disk != nil {
		return disk.FillDisk(directory)
	}
	return errors.New("filling a disk needs Options.DiskMiB")
}

// GetCounters returns the protocol counters.
func (c *Controller) GetCounters(_ struct{}, counters *map[string]uint64) error {
	if s := c.server.Load(); s != nil {
		maps.Copy(*counters, s.GetNodeStatus().Counters)
	}
	return nil
}
