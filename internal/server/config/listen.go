package config

import (
	"fmt"
	"net"
	"slices"
	"strconv"
)

// ListenAddresses holds the host:port of each listener of one process. An empty
// host means all of the machine's addresses, and an empty field the Node's address.
type ListenAddresses struct{ Peer, Client, HTTP string }

func (l ListenAddresses) listAddresses() []addressField {
	return slices.DeleteFunc([]addressField{{"--listen-peer", l.Peer}, {"--listen-client", l.Client}, {"--listen-http", l.HTTP}},
		func(address addressField) bool { return address.value == "" })
}

// Validate returns an error that names the flag of the first malformed address.
func (l ListenAddresses) Validate() error {
	for _, address := range l.listAddresses() {
		_, portText, _ := net.SplitHostPort(address.value)
		if port, err := strconv.ParseUint(portText, 10, 16); err != nil || port == 0 {
			return fmt.Errorf("%s is %q, expected host:port, or :port for all addresses", address.field, address.value)
		}
	}
	return nil
}

// RequireLoopback returns an error that names the first address that is not a loopback address.
func (l ListenAddresses) RequireLoopback() error {
	for _, address := range l.listAddresses() {
		if !isLoopbackAddress(address.value) {
			return fmt.Errorf("%s %s is not a loopback address", address.field, address.value)
		}
	}
	return nil
}
