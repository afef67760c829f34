package listener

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

// getSendState returns the zero value for a closed connection.
func getSendState(connection *net.TCPConn) sendState {
	queuedBytes, err := uint32(0), net.ErrClosed
	if socket, socketErr := connection.SyscallConn(); socketErr == nil {
		_ = socket.Control(func(fd uintptr) { queuedBytes, err = unix.IoctlGetUint32(int(fd), unix.SIOCOUTQ) })
	}
	info := readTCPInfo(connection) // An acknowledgement between the two calls counts twice in writtenBytes.
	if err != nil || info == nil {
		return sendState{}
	}
	return sendState{
		idleTime: time.Duration(info.Last_data_sent) * time.Millisecond, roundTripTime: time.Duration(info.Rtt) * time.Microsecond,
		isQueueEmpty: info.Notsent_bytes == 0 && info.Unacked == 0, hasUnsentData: info.Notsent_bytes > 0,
		writtenBytes: info.Bytes_acked + uint64(queuedBytes), acknowledgedBytes: info.Bytes_acked,
	}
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
