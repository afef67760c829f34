package etcdpeer

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/forestamp/forestamp/internal/tools/emulation"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// maxMessageBytes bounds a request to etcd and its response.
const maxMessageBytes = 16 << 20

// member is the etcd process of one region.
type member struct {
	name                       string
	clientAddress, peerAddress string
	// proxy is the peer address that the member advertises.
	proxy net.Listener
	// emulator delays the data that the member receives from its peers.
	emulator   *emulation.Emulator
	connection *grpc.ClientConn
	command    *exec.Cmd
	pauseCount int
}

func (m *member) getAdvertisedURL() string { return "http://" + m.proxy.Addr().String() }

// findFreeAddress returns a loopback address on which nothing listens now.
func findFreeAddress() (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	return listener.Addr().String(), listener.Close()
}

// addMember prepares everything of the next region's member but its process.
func (c *cluster) addMember() (err error) {
	region := len(c.members)
	m := &member{name: fmt.Sprint("r", region)}
	if m.proxy, err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
		return err
	}
	c.cleanups = append(c.cleanups, m.proxy.Close)
	if m.clientAddress, err = findFreeAddress(); err != nil {
		return err
	}
	if m.peerAddress, err = findFreeAddress(); err != nil {
		return err
	}
	layout := topology.Layout{RegionCount: c.Scenario.GetRegionCount(), GroupCount: 1, ShardCount: 1}
	if m.emulator, err = emulation.New(layout, topology.NodeID(region), c.settings); err != nil {
		return err
	}
	c.cleanups = append(c.cleanups, func() error { m.emulator.Close(); return nil })
	m.connection, err = grpc.NewClient("passthrough:///"+m.clientAddress, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(emulation.NewDialer(c.settings.Network.LocalRTT)),
		grpc.WithDefaultCallOptions(grpc.WaitForReady(true), grpc.MaxCallRecvMsgSize(maxMessageBytes)))
	if err != nil {
		return err
	}
	c.cleanups = append(c.cleanups, m.connection.Close)
	c.members = append(c.members, m)
	return nil
}

// startMember starts the process. The election timeout is ten round trips, and
// otherwise only the limits that the benchmark would exceed
// differ from their defaults.
func (c *cluster) startMember(m *member, directory string, longestRTT time.Duration, reportExit func(error)) error {
	var peers []string
	for _, peer := range c.members {
		peers = append(peers, peer.name+"="+peer.getAdvertisedURL())
	}
	m.command = exec.Command(c.Binary, "--name", m.name, "--data-dir", filepath.Join(directory, m.name),
		"--listen-client-urls", "http://"+m.clientAddress, "--advertise-client-urls", "http://"+m.clientAddress,
		"--listen-peer-urls", "http://"+m.peerAddress, "--initial-advertise-peer-urls", m.getAdvertisedURL(),
		"--initial-cluster", strings.Join(peers, ","), "--election-timeout", fmt.Sprint(max(10*longestRTT.Milliseconds(), 1000)),
		"--max-txn-ops", fmt.Sprint(2*txn.MaxOperationCount), "--max-request-bytes", fmt.Sprint(maxMessageBytes/2),
		"--quota-backend-bytes", fmt.Sprint(8<<30))
	var log tailWriter
	m.command.Stderr = &log
	if err := m.command.Start(); err != nil {
		return err
	}
	exited := make(chan struct{})
	go func() {
		defer close(exited)
		err := m.command.Wait()
		select {
		case <-c.closed:
		default:
			reportExit(fmt.Errorf("etcd member %s exited (%v):\n%s", m.name, err, log))
		}
	}()
	c.cleanups = append(c.cleanups, func() error {
		err := m.sendSignal(syscall.SIGKILL)
		<-exited
		return err
	})
	return nil
}

func (m *member) sendSignal(signal syscall.Signal) error {
	if err := m.command.Process.Signal(signal); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

// tailWriter keeps the end of a log.
type tailWriter []byte

func (w *tailWriter) Write(data []byte) (int, error) {
	const maxBytes = 2 << 10
	*w = append(*w, data...)
	*w = (*w)[max(len(*w)-maxBytes, 0):]
	return len(data), nil
}
