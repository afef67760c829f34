//go:build !linux

package listener

import (
	"net"
	"time"
)

// getIdleTime treats every connection as active, so none is evicted.
func getIdleTime(*net.TCPConn) (idleTime time.Duration, isUnused bool) { return 0, false }

func getSendState(*net.TCPConn) sendState { return sendState{} }
