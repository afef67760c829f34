//go:build !linux

package localcluster

import (
	"errors"
	"net"
	"syscall"
	"time"
)

var errNeedsLinux = errors.New("this operation needs Linux")

func newProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

// reservePort checks that port is free, or finds a free one if it is 0.
func reservePort(port int) (reserved int, release func() error, err error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port})
	if err != nil {
		return 0, nil, err
	}
	return listener.Addr().(*net.TCPAddr).Port, func() error { return nil }, listener.Close()
}

func waitUntilSuspended(int) error { return errNeedsLinux }

func evictDirectory(string) error { return errNeedsLinux }

func createMemoryCgroup(string, int64) (string, error) { return "", errNeedsLinux }

func setRealTimePriority() error { return errNeedsLinux }

func sleepPrecisely(duration time.Duration) { time.Sleep(duration) }
