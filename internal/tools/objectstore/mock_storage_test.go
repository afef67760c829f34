package objectstore

import (
	"bytes"
	"context"
	"crypto/md5"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// pipeListener accepts connections in memory, so no host name is resolved, and synctest can advance the time.
type pipeListener struct {
	connections chan net.Conn
	done        context.Context
	cancel      func()
}

func (l pipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.done.Done():
		return nil, net.ErrClosed
	}
}

func (l pipeListener) Close() error { l.cancel(); return nil }

func (pipeListener) Addr() net.Addr { return &net.UnixAddr{Name: "pipe"} }

func (l pipeListener) dial(context.Context, string, string) (net.Conn, error) {
	local, remote := net.Pipe()
	select {
	case l.connections <- remote:
		return local, nil
	case <-l.done.Done():
		return nil, net.ErrClosed
	}
}

// mockStorage is one bucket in memory. It receives every request of the package, for any host.
type mockStorage struct {
	// intercept, if not nil, handles each request, and may pass it to serveRequest.
	intercept http.HandlerFunc
	done      <-chan struct{} // Closed at the end of the test.

	mutex   sync.Mutex
	objects map[string][]byte
	tokens  map[string]string
	uploads map[string]map[int][]byte // By path.
}

// startPipeStorage sets the variables of environment after its defaults, which include static keys.
func startPipeStorage(t *testing.T, environment map[string]string) *mockStorage {
	variables := map[string]string{
		"AWS_ENDPOINT_URL_S3": "https://storage.invalid", "AWS_REGION": "us-east-1", "AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret",
		"AWS_EC2_METADATA_DISABLED": "true", "AWS_CONFIG_FILE": filepath.Join(t.TempDir(), "config"), "AWS_SHARED_CREDENTIALS_FILE": filepath.Join(t.TempDir(), "credentials"),
	}
	for _, name := range []string{"ACCESS_KEY", "SECRET_KEY", "PROFILE", "WEB_IDENTITY_TOKEN_FILE", "CONTAINER_CREDENTIALS_RELATIVE_URI", "CONTAINER_CREDENTIALS_FULL_URI", "CONTAINER_AUTHORIZATION_TOKEN_FILE"} {
		variables["AWS_"+name] = ""
	}
	maps.Copy(variables, environment)
	for name, value := range variables {
		t.Setenv(name, value)
	}
	ctx, cancel := context.WithCancel(t.Context())
	s := &mockStorage{done: ctx.Done(), objects: map[string][]byte{}, tokens: map[string]string{}, uploads: map[string]map[int][]byte{}}
	listener := pipeListener{make(chan net.Conn), ctx, cancel}
	server := &http.Server{ReadHeaderTimeout: time.Hour, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if s.intercept != nil {
			s.intercept(writer, request)
		} else {
			s.serveRequest(writer, request)
		}
	})}
	go func() { _ = server.Serve(listener) }() // It ends with the test.
	endpoint, err := getEndpoint()
	require.NoError(t, err)
	clients.Delete(*endpoint) // It stays after the test, so no late request gets a real transport.
	_, err = addClient(endpoint, &http.Transport{DialContext: listener.dial, DialTLSContext: listener.dial})
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, server.Close())
		time.Sleep(time.Minute) // Simulated. The goroutines of abandoned requests end.
	})
	return s
}

func (s *mockStorage) setObject(path string, data []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.objects[path] = data
}

func writeError(writer http.ResponseWriter, status int, code string) {
	writer.WriteHeader(status)
	_, _ = fmt.Fprintf(writer, "<Error><Code>%s</Code><Message>%[1]s</Message></Error>", code)
}

func (s *mockStorage) serveRequest(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return
	}
	s.applyRequest(writer, request, body)()
}

// applyRequest returns the function that responds, which may block.
func (s *mockStorage) applyRequest(writer http.ResponseWriter, request *http.Request, body []byte) func() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	path, query, text := request.URL.Path, request.URL.Query(), ""
	data, exists := s.objects[path]
	writer.Header().Set("ETag", fmt.Sprintf(`"%x"`, md5.Sum(data)))
	writer.Header().Set(tokenHeader, s.tokens[path])
	switch {
	case request.Method == http.MethodPut && request.Header.Get("Content-Md5") != computeMD5(body):
		return func() { writeError(writer, http.StatusBadRequest, "InvalidDigest") }
	case query.Has("uploads"):
		s.uploads[path], s.tokens[path] = map[int][]byte{}, request.Header.Get(tokenHeader)
		text = "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>"
	case query.Has("uploadId") && s.uploads[path] == nil:
		return func() { writeError(writer, http.StatusNotFound, "NoSuchUpload") }
	case query.Has("partNumber"):
		number, _ := strconv.Atoi(query.Get("partNumber"))
		s.uploads[path][number] = body
	case query.Has("uploadId") && request.Method == http.MethodDelete:
		delete(s.uploads, path)
		return func() { writer.WriteHeader(http.StatusNoContent) }
	case query.Has("uploadId"):
		s.objects[path] = nil
		for _, number := range slices.Sorted(maps.Keys(s.uploads[path])) {
			s.objects[path] = append(s.objects[path], s.uploads[path][number]...)
		}
		delete(s.uploads, path)
		text = "<CompleteMultipartUploadResult><Bucket>bucket</Bucket></CompleteMultipartUploadResult>"
	case request.Method == http.MethodPut:
		s.objects[path] = body
	case !exists:
		return func() { writeError(writer, http.StatusNotFound, "NoSuchKey") }
	default:
		return func() { http.ServeContent(writer, request, "", time.Unix(1, 0), bytes.NewReader(data)) }
	}
	return func() { _, _ = io.WriteString(writer, text) }
}

// faultyWriter sends remainingBytes of a body, and then calls fail and drops the connection.
type faultyWriter struct {
	http.ResponseWriter
	remainingBytes int
	fail           func()
}

func (w *faultyWriter) Write(data []byte) (int, error) {
	count, err := w.ResponseWriter.Write(data[:min(len(data), w.remainingBytes)])
	if w.remainingBytes -= count; count < len(data) {
		w.ResponseWriter.(http.Flusher).Flush()
		w.fail()
		panic(http.ErrAbortHandler)
	}
	return count, err
}
