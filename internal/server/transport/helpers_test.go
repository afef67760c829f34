package transport

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/security"
	"github.com/forestamp/forestamp/internal/tools/emulation"
	"github.com/forestamp/forestamp/internal/topology"
)

const testTimeout = 30 * time.Second

var (
	testIdentity     = []byte("cluster")
	errWrongIdentity = errors.New("wrong identity")
)

type receivedFrame struct {
	from topology.NodeID
	data []byte
}

// testCluster holds the configurations of nodes on loopback. A test adjusts them
// and then starts the nodes that it needs.
type testCluster struct {
	t       testing.TB
	configs []Config
	frames  []chan receivedFrame // Filled by the default HandleFrame.
}

func newTestCluster(t testing.TB, regionCount, groupCount int) *testCluster {
	layout := topology.Layout{RegionCount: regionCount, GroupCount: groupCount}
	cluster := &testCluster{t: t}
	addresses := make([]string, layout.NodeCount())
	for id := range addresses {
		listener, frames := openListener(t), make(chan receivedFrame, 1<<14)
		addresses[id] = listener.Addr().String()
		cluster.frames = append(cluster.frames, frames)
		cluster.configs = append(cluster.configs, Config{
			Layout: layout, Self: topology.NodeID(id), Listener: listener, Addresses: addresses,
			Logger: slog.New(slog.DiscardHandler),
			HandleFrame: func(from topology.NodeID, data []byte) {
				select {
				case frames <- receivedFrame{from, data}:
				default:
				}
			},
			GetIdentity: func() []byte { return testIdentity },
			CheckIdentity: func(_ topology.NodeID, identity []byte) error {
				if !bytes.Equal(identity, testIdentity) {
					return errWrongIdentity
				}
				return nil
			},
		})
	}
	return cluster
}

func openListener(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func (c *testCluster) addEmulators(settings emulation.Settings) (emulators []*emulation.Emulator) {
	for index := range c.configs {
		config := &c.configs[index]
		emulator, err := emulation.New(config.Layout, config.Self, settings)
		require.NoError(c.t, err)
		c.t.Cleanup(emulator.Close)
		config.Emulator, emulators = emulator, append(emulators, emulator)
	}
	return emulators
}

func (c *testCluster) startNode(index int) *Transport {
	transport, err := New(c.configs[index])
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = transport.Close() })
	return transport
}

func (c *testCluster) startNodes() (transports []*Transport) {
	for index := range c.configs {
		transports = append(transports, c.startNode(index))
	}
	return transports
}

func (c *testCluster) receiveFrame(index int) receivedFrame {
	select {
	case received := <-c.frames[index]:
		return received
	case <-time.After(testTimeout):
		require.FailNow(c.t, "no frame arrived", "node %d", index)
		return receivedFrame{}
	}
}

// sendUntilReceived retransmits text, as the protocol would, and discards other frames.
func (c *testCluster) sendUntilReceived(sender *Transport, to topology.NodeID, text string) {
	waitUntil(c.t, func() bool {
		sender.Send(to, []byte(text), false)
		for len(c.frames[to]) > 0 {
			if string(c.receiveFrame(int(to)).data) == text {
				return true
			}
		}
		return false
	})
}

func waitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "the condition is false after %v", testTimeout)
	}
}

func newUniformSettings(rtt time.Duration, lossRate float64) (settings emulation.Settings) {
	for first := range topology.MaxRegionCount {
		for second := range first {
			settings.Network.SetRTT(first, second, rtt)
		}
	}
	settings.Network.SetUniformLossRate(lossRate)
	return settings
}

// addCredentials enables TLS and returns the directory of the certificates.
func (c *testCluster) addCredentials() string {
	directory := c.t.TempDir()
	authority, err := security.CreateAuthority(directory, time.Hour)
	require.NoError(c.t, err)
	var names []string
	for index := range c.configs {
		names = append(names, fmt.Sprint("n", index))
		require.NoError(c.t, authority.IssueNode(names[index], nil, security.IssueOptions{}))
	}
	for index := range c.configs {
		c.configs[index].Credentials, err = security.LoadNode(directory, names, topology.NodeID(index))
		require.NoError(c.t, err)
	}
	return directory
}
