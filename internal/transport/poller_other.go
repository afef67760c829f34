//go:build !linux

package transport

// pollers accepts no connection, so each is read by its own goroutine.
type pollers struct{}

func (*pollers) start(*Transport) error { return nil }

func (*pollers) addReceiver(*receiver) bool { return false }
