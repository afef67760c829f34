//go:build !linux

package transport

// poller accepts no connection, so each is read by its own goroutine.
type poller struct{}

func startPoller(*Transport) (*poller, error) { return &poller{}, nil }

func (*poller) addReceiver(*receiver) bool { return false }

func (*poller) setManual(bool) {}

func (*poller) pollSockets() {}
