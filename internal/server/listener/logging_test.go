package listener

import (
	"bytes"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/mocknetwork"
)

func TestHostNameOnLoopbackIsWarnedAbout(t *testing.T) {
	name := mocknetwork.AddHost(mocknetwork.Answer{IPs: []string{"127.0.0.1"}}).Name
	for host, expected := range map[string]string{name: `^[^\n]*WARN.*--listen-peer.*127\.0\.0\.1:`, "localhost": `^[^\n]*INFO.*127\.0\.0\.1:`, "127.0.0.1": "^$"} {
		socket, err := NewLimiter(1).OpenListener(host + ":0")
		require.NoError(t, err)
		var output bytes.Buffer
		LogBoundAddresses(slog.New(slog.NewTextHandler(&output, nil)), socket, host+":0", "--listen-peer")
		require.Regexp(t, expected, output.String())
		require.NoError(t, socket.Close())
	}
}

func TestListenersShareASlowLookup(t *testing.T) {
	host := mocknetwork.AddHost(mocknetwork.Answer{IPs: []string{"127.0.0.1"}})
	for range 3 {
		socket, err := ListenOnAddress(host.Name + ":0")
		require.NoError(t, err)
		require.NoError(t, socket.Close())
		host.SetAnswer(mocknetwork.Answer{IsServerFailure: true})
	}
}

func TestFailedTLSHandshakesDoNotFloodTheLog(t *testing.T) {
	var output bytes.Buffer
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.Config.ErrorLog = NewHTTPErrorLog(slog.New(slog.NewTextHandler(&output, nil)))
	server.StartTLS()
	startedAt := time.Now()
	for _, request := range []string{"", "GET / HTTP/1.0\r\n\r\n"} {
		for range 20 {
			conn, err := net.Dial("tcp", server.Listener.Addr().String())
			require.NoError(t, err)
			_, err = io.WriteString(conn, request)
			require.NoError(t, err)
			require.NoError(t, conn.(*net.TCPConn).CloseWrite())
			_, _ = io.Copy(io.Discard, conn) // The server may reset the connection.
			require.NoError(t, conn.Close())
		}
	}
	server.Close()
	server.Config.ErrorLog.Print("http: panic serving")
	require.NotContains(t, output.String(), "EOF")
	require.Contains(t, output.String(), "sent an HTTP request")
	require.LessOrEqual(t, strings.Count(output.String(), "handshake error"), 1+int(time.Since(startedAt)/handshakeWarningInterval))
	require.Contains(t, output.String(), "panic serving")
}
