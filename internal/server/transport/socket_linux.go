package transport

import (
	"math"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// remoteSendBufferBytes exceeds the bandwidth-delay product of 30 MB/s and 190 ms.
const remoteSendBufferBytes = 8 << 20

// initialWindowBytes is the receive window from which autotuning starts. From the kernel's 64 KiB it takes
// seconds, and with large packets it may not start at all.
const initialWindowBytes = 2 << 20

func setSocketOptions(fd uintptr, userTimeout time.Duration, isRemote bool) {
	// Linux enlarges the receive buffer to fit SO_RCVLOWAT, and does not shrink it again. Unlike
	// SO_RCVBUF, this keeps autotuning and is not capped by net.core.rmem_max.
	_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, initialWindowBytes)
	_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1)
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(userTimeout.Milliseconds()))
	// Every 10 s, BBR limits a connection to 4 packets in flight, which delays a
	// stream of small frames by up to a round trip. Every process may select Reno.
	if algorithm, _ := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION); strings.HasPrefix(algorithm, "bbr") &&
		unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic") != nil {
		_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
	}
	if isRemote {
		// This needs CAP_NET_ADMIN; without it, autotuning continues up to
		// net.ipv4.tcp_wmem. SO_SNDBUF would end autotuning and be capped by
		// net.core.wmem_max, which is commonly far smaller.
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, remoteSendBufferBytes)
	}
}

// enablePacing spreads a congestion window over the round trip, as Linux does for any finite
// SO_MAX_PACING_RATE. A burst of megabytes would overflow queues that votes share.
func enablePacing(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, math.MaxInt32)
}

// getUnacknowledgedBytes returns the size of the send queue, unsent bytes included, or 0 on any error.
func getUnacknowledgedBytes(fd uintptr) int64 {
	byteCount, _ := unix.IoctlGetUint32(int(fd), unix.SIOCOUTQ)
	return int64(byteCount)
}

// getAcknowledgmentAge returns the time since the last acknowledgment, a duplicate one included, or 0 on any error.
func getAcknowledgmentAge(fd uintptr) time.Duration {
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return time.Duration(info.Last_ack_recv) * time.Millisecond
}

// writeWithoutBlocking returns the number of bytes written, 0 on any error. The
// call cannot block, so it is raw: the runtime need not hand off the processor.
func writeWithoutBlocking(fd uintptr, parts *[2][]byte) int {
	var vectors [len(parts)]unix.Iovec
	for i, part := range parts {
		vectors[i].Base = unsafe.SliceData(part)
		vectors[i].SetLen(len(part))
	}
	message := unix.Msghdr{Iov: &vectors[0]}
	message.SetIovlen(len(vectors))
	byteCount, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, fd, uintptr(unsafe.Pointer(&message)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
	if errno != 0 {
		return 0
	}
	return int(byteCount)
}
