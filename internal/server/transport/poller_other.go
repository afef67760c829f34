//go:build !linux

package transport

const hasPoller = false

// poller accepts no connection, so each is read by its own goroutine.
type poller struct{}

func startPoller(*Transport) (*poller, error) { return &poller{}, nil }

func (*poller) addReceiver(*receiver) (closed <-chan struct{}) { return nil }

func (*poller) setManual(bool) {}

func (*poller) pollSockets() {}
