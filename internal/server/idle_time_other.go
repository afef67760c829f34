//go:build !linux

package server

import (
	"net"
	"time"
)

// getIdleTime treats every connection as active, so none is evicted.
func getIdleTime(*net.TCPConn) (idleTime time.Duration, isUnused bool) { return 0, false }

func getSendIdleTime(*net.TCPConn) time.Duration { return 0 }

func getRoundTripTime(*net.TCPConn) time.Duration { return 0 }

func isSendQueueEmpty(*net.TCPConn) bool { return false }
