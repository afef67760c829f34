package server

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// getIdleTime returns the time since connection was established or last carried
// data, and whether it has never received any. A closed one has the zero values.
func getIdleTime(connection *net.TCPConn) (idleTime time.Duration, isUnused bool) {
	info := readTCPInfo(connection)
	if info == nil {
		return 0, false
	}
	return time.Duration(min(info.Last_data_recv, info.Last_data_sent)) * time.Millisecond, info.Bytes_received == 0
}

// getSendIdleTime returns the time since the kernel last transmitted data of connection, or 0 if it is closed.
func getSendIdleTime(connection *net.TCPConn) time.Duration {
	if info := readTCPInfo(connection); info != nil {
		return time.Duration(info.Last_data_sent) * time.Millisecond
	}
	return 0
}

// getRoundTripTime returns the kernel's smoothed estimate for connection, or 0 if it is closed.
func getRoundTripTime(connection *net.TCPConn) time.Duration {
	if info := readTCPInfo(connection); info != nil {
		return time.Duration(info.Rtt) * time.Microsecond
	}
	return 0
}

// isSendQueueEmpty reports whether the peer has acknowledged all data that was written to connection.
func isSendQueueEmpty(connection *net.TCPConn) bool {
	info := readTCPInfo(connection)
	return info != nil && info.Notsent_bytes == 0 && info.Unacked == 0
}

// readTCPInfo returns nil for a closed connection.
func readTCPInfo(connection *net.TCPConn) (info *unix.TCPInfo) {
	if socket, err := connection.SyscallConn(); err == nil {
		_ = socket.Control(func(fd uintptr) {
			if info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err != nil {
				info = nil
			}
		})
	}
	return info
}
