package transport

import (
	"crypto/tls"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol/upgrade"
	"github.com/forestamp/forestamp/internal/server/security"
	"github.com/forestamp/forestamp/internal/topology"
)

func TestNodeWithoutIdentityLearnsItWhileRejected(t *testing.T) {
	cluster := newTestCluster(t, 3, 1)
	var learned []byte
	cluster.configs[0].GetIdentity = func() []byte { return learned }
	cluster.configs[0].CheckIdentity = func(_ topology.NodeID, identity []byte) error {
		learned = identity
		return nil
	}
	transport := cluster.startNodes()[0]
	require.ErrorIs(t, transport.Probe(t.Context(), 1), ErrRejected)
	require.Equal(t, testIdentity, learned)
	require.NoError(t, transport.Probe(t.Context(), 1))
}

func TestOtherClusterExchangesNoFrames(t *testing.T) {
	cluster := newTestCluster(t, 3, 1)
	cluster.configs[0].GetIdentity = func() []byte { return []byte("other") }
	transports := cluster.startNodes()
	require.ErrorIs(t, transports[1].Probe(t.Context(), 0), errWrongIdentity)
	for from, transport := range transports[:2] {
		transport.Send(topology.NodeID(1-from), nil, false)
		waitUntil(t, func() bool { return transport.GetStats().DroppedFrames == 1 })
		require.Empty(t, cluster.frames[1-from])
	}
}

func TestAddressOfAnotherNodeIsRejected(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, cluster *testCluster) {
		transport := cluster.startNodes()[0]
		transport.SetAddress(1, cluster.configs[0].Addresses[2])
		require.ErrorContains(t, transport.Probe(t.Context(), 1), "expected")
		require.ErrorContains(t, transport.Probe(t.Context(), 3), "node is 3")
	})
}

// replacedCredentials dials with another TLS configuration than its own.
type replacedCredentials struct {
	Credentials
	clientConfig *tls.Config
}

func (c replacedCredentials) GetPeerClientConfig() *tls.Config { return c.clientConfig }

func TestPeerNeedsItsOwnNodeCertificate(t *testing.T) {
	loadFiles := func(t *testing.T, files security.Files) []tls.Certificate {
		certificate, err := tls.LoadX509KeyPair(files.Certificate, files.Key)
		require.NoError(t, err)
		return []tls.Certificate{certificate}
	}
	for _, name := range []string{"own", "none", "other node", "admin client", "other authority"} {
		t.Run(name, func(t *testing.T) {
			cluster := newTestCluster(t, 3, 1)
			directory := cluster.addCredentials()
			credentials := cluster.configs[0].Credentials
			clientConfig := credentials.GetPeerClientConfig()
			switch name {
			case "none":
				clientConfig.Certificates = nil
			case "other node":
				clientConfig.Certificates = loadFiles(t, security.GetNodeFiles(directory, "n2"))
			case "admin client":
				authority, err := security.LoadAuthority(directory)
				require.NoError(t, err)
				require.NoError(t, authority.IssueClient("n0", security.RoleAdmin, security.IssueOptions{Validity: time.Hour}))
				clientConfig.Certificates = loadFiles(t, security.GetClientFiles(directory, "n0"))
			case "other authority":
				clientConfig.Certificates = loadFiles(t, security.GetNodeFiles(newTestCluster(t, 1, 1).addCredentials(), "n0"))
			}
			cluster.configs[0].Credentials = replacedCredentials{credentials, clientConfig}
			identities := make(chan []byte, 1)
			cluster.configs[1].CheckIdentity = func(_ topology.NodeID, identity []byte) error {
				identities <- identity
				return nil
			}
			err := cluster.startNodes()[0].Probe(t.Context(), 1)
			require.Equal(t, name == "own", err == nil, "error: %v", err)
			require.Equal(t, name == "own", len(identities) == 1)
		})
	}
}

func TestPlaintextAndTLSNodesDoNotConnect(t *testing.T) {
	cluster := newTestCluster(t, 3, 1)
	cluster.addCredentials()
	cluster.configs[0].Credentials = nil
	transports := cluster.startNodes()
	require.Error(t, transports[0].Probe(t.Context(), 1))
	require.Error(t, transports[1].Probe(t.Context(), 0))
}

func TestNodeOfALargerClusterFileLearnsThatTheFilesDiffer(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, cluster *testCluster) {
		smaller := &cluster.configs[0]
		smaller.Layout.RegionCount, smaller.Addresses = 1, smaller.Addresses[:1]
		cluster.configs[2].CheckIdentity = func(_ topology.NodeID, identity []byte) error {
			t.Errorf("a node that the acceptor cannot authenticate has received the identity %q", identity)
			return nil
		}
		err := cluster.startNodes()[2].Probe(t.Context(), 0)
		require.ErrorIs(t, err, ErrRejected)
		require.ErrorContains(t, err, "the cluster files differ: that of the dialing node makes it node 2")
	})
}

func TestBothEndsLearnWhyTheirVersionsConflict(t *testing.T) {
	cluster := newTestCluster(t, 3, 1)
	nodes := []upgrade.Node{
		{Supported: upgrade.Range{Min: 5, Max: 6}, Record: upgrade.Record{Active: 5, Promise: upgrade.Attempt{Version: 6}}},
		{Supported: upgrade.Range{Min: 5, Max: 5}, Record: upgrade.Record{Active: 5}},
		{Supported: upgrade.Range{Min: 4, Max: 7}, Record: upgrade.Record{Active: 5}},
	}
	for index, node := range nodes {
		cluster.configs[index].GetVersions = node.GetVersions
		cluster.configs[index].CheckVersions = func(from topology.NodeID, versions upgrade.Versions) error {
			assert.Equal(t, nodes[from].GetVersions(), versions)
			return new(node).AcceptPeer(from, versions)
		}
	}
	transports := cluster.startNodes()
	require.ErrorContains(t, transports[0].Probe(t.Context(), 1), "the peer's release supports only version 5, but `forestamp upgrade finalize` has begun for version 6")
	require.ErrorContains(t, transports[1].Probe(t.Context(), 0), "this node's release supports only version 5")
	require.NoError(t, transports[2].Probe(t.Context(), 0))
	require.NoError(t, transports[2].Probe(t.Context(), 1))
}
