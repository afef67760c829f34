package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
)

// serverProcess is a one-node cluster that "forestamp server" runs.
type serverProcess struct {
	*localclustertest.Cluster
	node    config.Node
	command *exec.Cmd
	exited  chan error
}

func startServerProcess(t *testing.T, descriptorLimit int, log io.Writer) *serverProcess {
	t.Parallel()
	// The local cluster only provides the cluster file and reserves the ports.
	cluster := localclustertest.Start(t, localcluster.Options{RegionCount: 1, GroupCount: 1, SkipInit: true})
	require.NoError(t, cluster.GetNode(0).Destroy())
	p := &serverProcess{Cluster: &localclustertest.Cluster{Cluster: cluster, T: t}, node: cluster.GetConfig().Nodes[0], exited: make(chan error, 1)}
	p.command = exec.CommandContext(t.Context(), "sh", "-c", `ulimit -n "$0" && exec "$@"`, strconv.Itoa(descriptorLimit), localclustertest.BuildBinary(t),
		"server", "--config", cluster.GetClusterFile(), "--node", p.node.Name, "--data-dir", cluster.GetNode(0).GetDataDirectory())
	p.command.Stderr = log
	require.NoError(t, p.command.Start())
	go func() {
		p.exited <- p.command.Wait()
		close(p.exited)
	}()
	t.Cleanup(func() { t.Log("exit of the server, unless checked earlier:", <-p.exited) })
	return p
}

func (p *serverProcess) initCluster() {
	waitUntilServersAnswer(p.T, p.Cluster.Cluster)
	requireBinaryOutput(p.T, 0, "is ready", "init", "--config", p.GetClusterFile())
}

func (p *serverProcess) waitForExit() error {
	select {
	case err := <-p.exited:
		return err
	case <-p.NewTimeoutContext().Done():
		p.T.Fatal("the server does not exit")
		return nil
	}
}

func (p *serverProcess) requireCleanStop() {
	p.T.Helper()
	require.NoError(p.T, p.command.Process.Signal(syscall.SIGTERM))
	require.NoError(p.T, p.waitForExit())
}

// openConnections opens count connections to address that send only greeting.
func (p *serverProcess) openConnections(address string, count int, greeting string) {
	for range count {
		connection, err := net.Dial("tcp", address)
		require.NoError(p.T, err)
		p.T.Cleanup(func() { _ = connection.Close() })
		_, _ = connection.Write([]byte(greeting)) // The server may have refused it.
	}
}

func (p *serverProcess) waitUntilRunning(description string, condition func() bool) {
	p.WaitUntil(description, func() bool {
		require.Empty(p.T, p.exited, "the server has exited")
		return condition()
	})
}

// http2Greeting is a client's connection preface and an empty SETTINGS frame.
const http2Greeting = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00"

func TestIdleConnectionsLeaveDescriptorsForStorage(t *testing.T) {
	const descriptorLimit = 256
	p := startServerProcess(t, descriptorLimit, t.Output())
	p.initCluster()
	earlyClient := p.ConnectClient(0)
	require.NoError(t, earlyClient.WaitUntilConnected(t.Context()))
	p.openConnections(p.node.ClientAddress, descriptorLimit, http2Greeting)
	p.openConnections(p.node.HTTPAddress, descriptorLimit, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
	p.openConnections(p.node.ClientAddress, descriptorLimit/4, "")
	p.openConnections(p.node.PeerAddress, descriptorLimit/4, "")

	// These writes fill log segments and cause flushes, and a new client displaces an idle one.
	for _, c := range []*client.Client{earlyClient, p.ConnectClient(0)} {
		for index := range 40 {
			p.waitUntilRunning("a commit", func() bool {
				_, err := c.Put(t.Context(), fmt.Sprint("key", index), make([]byte, 1<<20))
				return err == nil
			})
		}
	}
	p.waitUntilRunning("a checksum", func() bool { return p.CompareChecksums(p.NewTimeoutContext()) == nil })
	p.waitUntilRunning("a health check", func() bool {
		response, err := http.Get("http://" + p.node.HTTPAddress + "/readyz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
	p.requireCleanStop()
}

func TestServerRefusesInsufficientDescriptorLimit(t *testing.T) {
	var log bytes.Buffer
	require.Error(t, startServerProcess(t, 100, &log).waitForExit())
	require.Contains(t, log.String(), "the limit on open files is 100")
}

func TestSilentConnectionsDoNotPreventStop(t *testing.T) {
	p := startServerProcess(t, 1024, t.Output())
	p.initCluster()
	for _, address := range []string{p.node.ClientAddress, p.node.HTTPAddress, p.node.PeerAddress} {
		for _, greeting := range []string{"", "P", http2Greeting} {
			p.openConnections(address, 1, greeting)
		}
	}
	// Connections are accepted in order, so this one follows those.
	requireBinaryOutput(t, 0, "", "put", "--endpoint", p.node.ClientAddress, "key", "value")
	p.requireCleanStop()
}

func TestServerOutlivesItsLogReader(t *testing.T) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	require.NoError(t, reader.Close())
	p := startServerProcess(t, 1024, writer)
	require.NoError(t, writer.Close())
	p.initCluster()
	p.requireCleanStop()
}

// openFullPipe returns the writing end of a pipe that is full and is never read.
func openFullPipe(t *testing.T) *os.File {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, errors.Join(reader.Close(), writer.Close())) })
	for byteCount := 1; byteCount > 0; {
		require.NoError(t, writer.SetWriteDeadline(time.Now().Add(time.Second)))
		byteCount, err = writer.Write(make([]byte, 1<<20))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	}
	return writer
}

func TestServerRunsWithFullLogPipe(t *testing.T) {
	p := startServerProcess(t, 1024, openFullPipe(t))
	p.initCluster()
	requireBinaryOutput(t, 0, "is drained", "drain", "--endpoint", p.node.ClientAddress, p.node.Name)
	p.requireCleanStop()
}

// The runtime handles SIGABRT like a panic: it prints the stacks and exits.
func TestCrashingServerExitsWithFullLogPipe(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs /proc")
	}
	pipe := openFullPipe(t)
	require.NoError(t, syscall.SetNonblock(int(pipe.Fd()), false)) // As that of a shell.
	p := startServerProcess(t, 1024, pipe)
	waitUntilServersAnswer(t, p.Cluster.Cluster)
	require.NoError(t, p.command.Process.Signal(syscall.SIGABRT))
	require.EqualError(t, p.waitForExit(), "exit status 2")
}

// openFullSocket returns a blocking socket that is full and is never read.
func openFullSocket(t *testing.T) *os.File {
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	require.NoError(t, err)
	syscall.CloseOnExec(descriptors[0])
	syscall.CloseOnExec(descriptors[1])
	reader, writer := os.NewFile(uintptr(descriptors[0]), "reader"), os.NewFile(uintptr(descriptors[1]), "writer")
	t.Cleanup(func() { require.NoError(t, errors.Join(reader.Close(), writer.Close())) })
	for err == nil {
		err = syscall.Sendto(descriptors[1], make([]byte, 4096), syscall.MSG_DONTWAIT, nil)
	}
	require.ErrorIs(t, err, syscall.EAGAIN)
	return writer
}

func TestCrashingServerExitsWithFullLogSocket(t *testing.T) {
	if runtime.GOOS != "linux" || testing.Short() {
		t.Skip("needs Linux, and takes over 5 s")
	}
	p := startServerProcess(t, 1024, openFullSocket(t))
	waitUntilServersAnswer(t, p.Cluster.Cluster)

	// Neither the full socket nor a pause ends a process that has not crashed.
	require.NoError(t, p.command.Process.Signal(syscall.SIGSTOP))
	time.Sleep(5500 * time.Millisecond)
	require.NoError(t, p.command.Process.Signal(syscall.SIGCONT))
	p.initCluster()
	require.Empty(t, p.exited)

	require.NoError(t, p.command.Process.Signal(syscall.SIGABRT))
	require.EqualError(t, p.waitForExit(), "exit status 2")
}

func TestFailedServerExitsWithFullLogPipe(t *testing.T) {
	require.EqualError(t, startServerProcess(t, 100, openFullPipe(t)).waitForExit(), "exit status 1")
}
