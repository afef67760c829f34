package security

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/forestamp/forestamp/internal/topology"
)

// NodeCredentials holds the certificates of a server. New connections use
// replaced files within a second. It implements transport.Credentials and is
// safe for concurrent use.
type NodeCredentials struct {
	nodeNames atomic.Pointer[[]string]
	reloader  *reloader
}

// LoadNode reads the authority's certificate and the files of node self from
// directory. nodeNames is indexed by NodeID.
func LoadNode(directory string, nodeNames []string, self topology.NodeID) (*NodeCredentials, error) {
	name := nodeNames[self]
	reloader, err := newReloader(GetAuthorityFiles(directory).Certificate, GetNodeFiles(directory, name),
		func(material *keyMaterial) error {
			leaf := material.certificate.Leaf
			if err := verifyNodeName(leaf, name); err != nil {
				return err
			}
			// Verify accepts any one of its KeyUsages, and a node both accepts and dials connections.
			for usage, name := range map[x509.ExtKeyUsage]string{x509.ExtKeyUsageServerAuth: "server", x509.ExtKeyUsageClientAuth: "client"} {
				options := x509.VerifyOptions{Roots: material.authorities, DNSName: peerServerName, KeyUsages: []x509.ExtKeyUsage{usage}}
				if _, err := leaf.Verify(options); err != nil {
					return fmt.Errorf("verify for %s authentication: %w", name, err)
				}
			}
			return nil
		})
	if err != nil {
		return nil, err
	}
	credentials := &NodeCredentials{reloader: reloader}
	credentials.SetNodeNames(nodeNames)
	return credentials, nil
}

// SetNodeNames replaces the nodeNames of LoadNode.
func (c *NodeCredentials) SetNodeNames(nodeNames []string) { c.nodeNames.Store(&nodeNames) }

// GetServerConfig returns the configuration of a client-facing listener. It
// requires a client certificate; GetRole tells what the client may do.
func (c *NodeCredentials) GetServerConfig() *tls.Config {
	return c.newListenerConfig(tls.RequireAndVerifyClientCert)
}

// GetHTTPServerConfig is GetServerConfig with the client certificate optional,
// for a listener that also serves health checks. Its handlers must call GetRole.
func (c *NodeCredentials) GetHTTPServerConfig() *tls.Config {
	return c.newListenerConfig(tls.VerifyClientCertIfGiven)
}

func (c *NodeCredentials) newListenerConfig(clientAuth tls.ClientAuthType) *tls.Config {
	protocols := []string{"h2", "http/1.1"}
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		NextProtos: protocols,
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			config := c.newConfig()
			config.ClientAuth, config.NextProtos = clientAuth, protocols
			return config, nil
		},
	}
}

// GetPeerServerConfig returns the configuration for one accepted peer
// connection. The caller must call VerifyPeer after the handshake.
func (c *NodeCredentials) GetPeerServerConfig() *tls.Config { return c.newConfig() }

// GetPeerClientConfig returns the configuration for one dialed peer connection.
// The caller must call VerifyPeer after the handshake.
func (c *NodeCredentials) GetPeerClientConfig() *tls.Config {
	config := c.newConfig()
	config.ServerName = peerServerName
	return config
}

func (c *NodeCredentials) newConfig() *tls.Config {
	material := c.reloader.getMaterial()
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{material.certificate},
		RootCAs:      material.authorities,
		ClientCAs:    material.authorities,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		// Connections are long-lived, and each is verified against the current files.
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// VerifyPeer returns an error unless the other end of a connection presented
// the node certificate of node.
func (c *NodeCredentials) VerifyPeer(state tls.ConnectionState, node topology.NodeID) error {
	certificate, err := getVerifiedCertificate(&state)
	if err != nil {
		return err
	}
	names := *c.nodeNames.Load()
	if node < 0 || int(node) >= len(names) {
		return fmt.Errorf("node is %d, expected 0 to %d", node, len(names)-1)
	}
	return verifyNodeName(certificate, names[node])
}

// GetExpiry returns the time at which the node's current certificate or one of the authorities that it trusts expires.
func (c *NodeCredentials) GetExpiry() time.Time {
	return c.reloader.getMaterial().expiresAt
}

func verifyNodeName(certificate *x509.Certificate, expectedName string) error {
	unit, name := getUnit(certificate), certificate.Subject.CommonName
	if unit != nodeUnit || name != expectedName {
		return fmt.Errorf("certificate has unit %q and name %q, expected the node certificate of %q", unit, name, expectedName)
	}
	return nil
}

// LoadClientConfig returns the configuration of a client that trusts the
// authorities in authorityPath and presents files. New connections use a
// replaced certificate and key within a second; the authorities are fixed.
func LoadClientConfig(authorityPath string, files Files) (*tls.Config, error) {
	reloader, err := newReloader(authorityPath, files, nil)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		RootCAs:    reloader.getMaterial().authorities,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &reloader.getMaterial().certificate, nil
		},
	}, nil
}
