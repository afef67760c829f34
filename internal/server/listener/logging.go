package listener

import (
	"log"
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"time"

	"golang.org/x/time/rate"
)

// handshakeWarningInterval is the minimum time between two warnings about TLS handshakes.
const handshakeWarningInterval = 5 * time.Second

// LogBoundAddresses logs the IP addresses of a listener whose address has a host name. It warns if all are on loopback, since
// Debian's /etc/hosts maps a machine's own name to 127.0.1.1. flag is the one that overrides address.
func LogBoundAddresses(logger *slog.Logger, listener net.Listener, address, flag string) {
	host, _, _ := net.SplitHostPort(address) // The listener was opened with it.
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return
	}
	var boundAddresses []string
	isLoopbackOnly := true
	for _, socket := range listSockets(listener) {
		bound := socket.Addr().(*net.TCPAddr)
		boundAddresses, isLoopbackOnly = append(boundAddresses, bound.String()), isLoopbackOnly && bound.IP.IsLoopback()
	}
	logger = logger.With("address", address, "bound_addresses", boundAddresses)
	if isLoopbackOnly && !strings.HasSuffix("."+strings.ToLower(strings.TrimSuffix(host, ".")), ".localhost") {
		logger.Warn("the host name resolves only to loopback, which no other machine can reach; correct /etc/hosts, or pass " + flag)
	} else {
		logger.Info("host name resolved")
	}
}

func listSockets(listener net.Listener) []net.Listener {
	switch wrapper := listener.(type) {
	case *limitedListener:
		return listSockets(wrapper.Listener)
	case *mergedListener:
		return wrapper.listeners
	}
	return []net.Listener{listener}
}

// NewHTTPErrorLog returns an http.Server.ErrorLog that warns about failed TLS handshakes at a limited rate,
// and not at all if the client has closed the connection, as a TCP health check does.
func NewHTTPErrorLog(logger *slog.Logger) *log.Logger {
	return log.New(&httpErrorWriter{logger: logger, handshakeWarnings: rate.Sometimes{Interval: handshakeWarningInterval}}, "", 0)
}

type httpErrorWriter struct {
	logger            *slog.Logger
	handshakeWarnings rate.Sometimes
}

// Write takes one message.
func (w *httpErrorWriter) Write(line []byte) (int, error) {
	switch message := strings.TrimSuffix(string(line), "\n"); {
	case !strings.HasPrefix(message, "http: TLS handshake error"):
		w.logger.Warn(message)
	case strings.HasSuffix(message, ": EOF") || strings.HasSuffix(message, ": connection reset by peer"):
		w.logger.Debug(message)
	default:
		w.handshakeWarnings.Do(func() { w.logger.Warn(message) })
	}
	return len(line), nil
}
