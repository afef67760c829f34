package server

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// getIdleTime returns the time since connection was established or last carried
// data, and whether it has never received any. A closed one has the zero values.
func getIdleTime(connection *net.TCPConn) (idleTime time.Duration, isUnused bool) {
	if socket, err := connection.SyscallConn(); err == nil {
		_ = socket.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				idleTime, isUnused = time.Duration(min(info.Last_data_recv, info.Last_data_sent))*time.Millisecond, info.Bytes_received == 0
			}
		})
	}
	return idleTime, isUnused
}
