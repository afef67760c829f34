// Package security issues and loads the certificates that authenticate nodes
// and clients, and builds TLS configurations from them.
//
// One certificate authority signs everything. A certificate's common name is the
// name of its holder and its organizational unit is "node" or a client role.
package security

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"slices"
)

// Role is a client's level of access. Each role includes the lower ones, and
// the zero Role allows nothing.
type Role int

// The roles, in increasing order of access.
const (
	RoleReadOnly Role = iota + 1
	RoleReadWrite
	RoleAdmin
)

// nodeUnit is the organizational unit of node certificates.
const nodeUnit = "node"

var roleNames = []string{"none", "read-only", "read-write", "admin"}

// ErrNoCertificate means that a connection has no verified peer certificate.
var ErrNoCertificate = errors.New("the connection has no verified certificate")

// ParseRole is the inverse of Role.String for the three valid roles.
func ParseRole(name string) (Role, error) {
	if role := Role(slices.Index(roleNames, name)); role.isValid() {
		return role, nil
	}
	return 0, fmt.Errorf("role is %q, expected read-only, read-write or admin", name)
}

// String returns the name that certificates and the command line use.
func (r Role) String() string {
	if !r.isValid() {
		return roleNames[0]
	}
	return roleNames[r]
}

// Allows reports whether r includes the access of required.
func (r Role) Allows(required Role) bool { return r.isValid() && r >= required }

func (r Role) isValid() bool { return r >= RoleReadOnly && r <= RoleAdmin }

// GetRole returns the role of the client of a connection, or ErrNoCertificate,
// also if state is nil. A node certificate has RoleAdmin.
func GetRole(state *tls.ConnectionState) (Role, error) {
	certificate, err := getVerifiedCertificate(state)
	if err != nil {
		return 0, err
	}
	unit := getUnit(certificate)
	if unit == nodeUnit {
		return RoleAdmin, nil
	}
	role, err := ParseRole(unit)
	if err != nil {
		return 0, fmt.Errorf("certificate of %q: %w", certificate.Subject.CommonName, err)
	}
	return role, nil
}

func getVerifiedCertificate(state *tls.ConnectionState) (*x509.Certificate, error) {
	if state == nil || len(state.VerifiedChains) == 0 {
		return nil, ErrNoCertificate
	}
	return state.VerifiedChains[0][0], nil
}

// getUnit returns the only organizational unit of certificate, or "".
func getUnit(certificate *x509.Certificate) string {
	if units := certificate.Subject.OrganizationalUnit; len(units) == 1 {
		return units[0]
	}
	return ""
}

// ReadGrants returns the role of a client's certificate, or 0, and the hosts of a node's. It does not verify the certificate.
func ReadGrants(files Files) (role Role, hosts []string, err error) {
	data, err := os.ReadFile(files.Certificate)
	if err != nil {
		return 0, nil, err
	}
	block, _ := pem.Decode(data)
	if block == nil {
		return 0, nil, fmt.Errorf("%s is not a PEM file", files.Certificate)
	}
	certificate, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return 0, nil, fmt.Errorf("parse %s: %w", files.Certificate, err)
	}
	hosts = slices.DeleteFunc(certificate.DNSNames, func(host string) bool { return host == peerServerName })
	for _, address := range certificate.IPAddresses {
		hosts = append(hosts, address.String())
	}
	role, _ = ParseRole(getUnit(certificate)) // A node's has none.
	return role, hosts, nil
}
