package api

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"mime"
	"net"
	"net/http"
	"os"
	"strconv"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/forestamp/forestamp/internal/format/apicodec"
	"github.com/forestamp/forestamp/internal/txn"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

// conversionCopyCount counts the generated message and the encoding, which exist beside a body while it is converted.
const conversionCopyCount = 2

// clusterIDHeader names the only cluster that may run a commit. HTTP has no session in which a caller could check that.
const clusterIDHeader = "Forestamp-Cluster-Id"

// HTTP2StreamWindowBytes must be the HTTP/2 stream window of the server of NewHTTPHandler:
// what net/http buffers while a request waits for memory.
const HTTP2StreamWindowBytes = streamWindowBytes

// httpStatusCodes maps the code of an Error to the status that carries it.
var httpStatusCodes = map[pb.Error_Code]int{
	pb.Error_INVALID:           http.StatusBadRequest,
	pb.Error_OVERLOADED:        http.StatusTooManyRequests,
	pb.Error_UNAVAILABLE:       http.StatusServiceUnavailable,
	pb.Error_ID_REUSED:         http.StatusConflict,
	pb.Error_NO_RESULT:         http.StatusGatewayTimeout,
	pb.Error_EXPIRED:           http.StatusGone,
	pb.Error_PERMISSION_DENIED: http.StatusForbidden,
	pb.Error_FROZEN:            http.StatusLocked,
	pb.Error_TOO_STALE:         http.StatusPreconditionFailed,
}

// NewHTTPHandler returns the handler of the JSON API, to be mounted at "/v1/".
func (s *Service) NewHTTPHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /v1/commit", s.serveCommit)
	mux.HandleFunc("GET /v1/node", s.serveNode)
	return mux
}

// httpShares holds the shares of one HTTP connection, and is also their key in its context.
type httpShares struct {
	once  sync.Once
	pools *callPools
}

// NewHTTPConnectionContext returns the context that the server of NewHTTPHandler must give each connection.
func NewHTTPConnectionContext(ctx context.Context) context.Context {
	return context.WithValue(ctx, (*httpShares)(nil), new(httpShares))
}

// getHTTPPools returns the shares of the connection of r, unless that has only one request at a time.
func (s *Service) getHTTPPools(r *http.Request) *callPools {
	shares, ok := r.Context().Value((*httpShares)(nil)).(*httpShares)
	if !ok || r.ProtoMajor < 2 {
		return &s.memory.callPools
	}
	shares.once.Do(func() { shares.pools = s.memory.newConnectionShares() })
	return shares.pools
}

// NewRefusalHandler returns a handler of the JSON API that answers every request with refusal.
func NewRefusalHandler(refusal *txn.Error) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		writeFailure(w, apicodec.NewErrorMessage(refusal, txn.RequestID{}))
	}
}

func (s *Service) serveNode(w http.ResponseWriter, r *http.Request) {
	if _, err := authorizeHTTPCaller(r); err != nil {
		writeError(w, apicodec.CodePermissionDenied, err)
		return
	}
	writeMessage(w, http.StatusOK, s.describeNode())
}

func (s *Service) serveCommit(w http.ResponseWriter, r *http.Request) {
	role, err := authorizeHTTPCaller(r)
	if err != nil {
		writeError(w, apicodec.CodePermissionDenied, err)
		return
	}
	if expected := r.Header.Get(clusterIDHeader); expected != "" && expected != s.backend.GetIdentity().ClusterID {
		w.Header().Set("Connection", "close") // The caller's pool may also hold connections to its own cluster.
		writeError(w, txn.CodeUnavailable, fmt.Errorf("the node is not in cluster %.100q of header %s", expected, clusterIDHeader))
		return
	}
	if !s.admitHandler() {
		writeFailure(w, apicodec.NewErrorMessage(errNoMemory, txn.RequestID{}))
		return
	}
	defer s.releaseHandler()
	request, refusal := s.readCommitRequest(w, r)
	if refusal != nil {
		writeFailure(w, apicodec.NewErrorMessage(refusal, txn.RequestID{}))
		return
	}
	finished, failure := (&caller{service: s, ctx: r.Context(), role: role, counters: s.loads.GetCounters(r.TLS), callPools: s.getHTTPPools(r)}).runCall(request)
	if failure != nil {
		writeFailure(w, failure)
		return
	}
	defer finished.releaseCall()
	// The server closes the connection after a failed write, and clears the deadline after the request.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(s.getTransferTimeout(finished.estimateReplyBytes())))
	reply := &httpReply{destination: w, startedAt: time.Now()}
	if local, ok := r.Context().Value(http.LocalAddrContextKey).(net.Addr); ok {
		s.replySenders.Store(reply, ConnectionID{local.String(), r.RemoteAddr})
		defer s.replySenders.Delete(reply)
	}
	setJSONHeaders(w)
	_ = apicodec.WriteJSONResponse(reply, finished.request.ID, finished.reply.Result, &finished.reply.Trace) // The caller has gone if this fails.
}

// readCommitRequest returns the body in the protobuf encoding.
func (s *Service) readCommitRequest(w http.ResponseWriter, r *http.Request) (request message, refusal *txn.Error) {
	// A page of another origin cannot send this type without a CORS preflight,
	// which the handler never grants.
	contentType := r.Header.Get("Content-Type")
	if mediaType, _, _ := mime.ParseMediaType(contentType); mediaType != "application/json" {
		return message{}, newInvalidError(fmt.Errorf("header Content-Type is %.100q, expected application/json", contentType))
	}
	body, memory, refusal := s.readBody(w, r, &request.waitTime)
	if refusal != nil {
		return message{}, refusal
	}
	if len(body) > maxMediumMessageBytes {
		startedAt := time.Now()
		copies, ok := s.memory.conversions.waitToReserve(r.Context(), conversionCopyCount*len(body))
		if request.waitTime += time.Since(startedAt); !ok {
			memory.releaseMemory()
			return message{}, errNoMemory
		}
		defer copies.releaseMemory()
	}
	data, missingOperand, err := apicodec.ConvertJSONRequest(body)
	if err != nil {
		memory.releaseMemory()
		return message{}, newInvalidError(err)
	}
	if memory.shrinkTo(len(data)); memory.pool == nil {
		return message{data: data, missingOperand: missingOperand}, nil
	}
	return message{data: data, missingOperand: missingOperand, memory: newSharedReservation(memory), waitTime: request.waitTime}, nil
}

// readBody returns the body and, unless it is small, its memory. Up to maxMediumMessageBytes, that includes
// the conversion. It adds the time that it waited for that memory to waitTime.
func (s *Service) readBody(w http.ResponseWriter, r *http.Request, waitTime *time.Duration) (body []byte, memory reservation, refusal *txn.Error) {
	const maxSmallBodyBytes = 16 << 10
	reader := http.MaxBytesReader(w, r.Body, maxMessageBytes)
	buffer := bytes.NewBuffer(make([]byte, 0, min(max(r.ContentLength, 0), maxSmallBodyBytes)+bytes.MinRead))
	_, err := buffer.ReadFrom(io.LimitReader(reader, maxSmallBodyBytes+1))
	for byteCount := maxSmallBodyBytes; err == nil && buffer.Len() > byteCount; {
		byteCount = getNextBodyLimit(r, byteCount)
		var ok bool
		reservedBytes, bufferedBytes := byteCount, buffer.Cap()
		if byteCount <= maxMediumMessageBytes {
			reservedBytes += conversionCopyCount * byteCount
		}
		if r.ProtoMajor > 1 {
			bufferedBytes += min(byteCount, HTTP2StreamWindowBytes)
		}
		memory.releaseMemory() // A holder of a message pool must not wait for one.
		memory, ok = s.memory.reserveMessageMemory(r.Context(), byteCount, reservedBytes, bufferedBytes, waitTime)
		controller := http.NewResponseController(w) // If it fails, so does the read.
		_ = controller.SetReadDeadline(time.Now().Add(s.getTransferTimeout(byteCount)))
		if !ok {
			_, _ = io.Copy(io.Discard, reader) // Many clients read no response until they have sent the body.
			return nil, memory, errNoMemory
		}
		remainingBytes := byteCount + 1 - buffer.Len()
		buffer.Grow(remainingBytes + bytes.MinRead)
		if finished, ok := s.memory.runUpload(&memory, func() { _, err = buffer.ReadFrom(io.LimitReader(reader, int64(remainingBytes))) }); !ok {
			_ = controller.SetReadDeadline(time.Now())
			<-finished
			if r.ProtoMajor == 1 {
				w.Header().Set("Connection", "close") // The failed read has canceled the connection's context.
			}
			memory.releaseMemory()
			return nil, memory, errNoMemory
		}
		if err == nil {
			_ = controller.SetReadDeadline(time.Time{})
		}
	}
	if err == nil {
		return buffer.Bytes(), memory, nil
	}
	memory.releaseMemory()
	if tooLarge := new(http.MaxBytesError); errors.As(err, &tooLarge) {
		return nil, memory, newInvalidError(fmt.Errorf("body exceeds the limit of %d bytes", tooLarge.Limit))
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return nil, memory, &txn.Error{Code: txn.CodeUnavailable, Message: "the body did not arrive within its timeout; the call had no effect"}
	}
	return nil, memory, newInvalidError(fmt.Errorf("read body: %w", err))
}

// getNextBodyLimit returns the size to reserve for the body of r, which exceeds previousLimit.
// Without a Content-Length it grows in steps, so that a short body does not take the memory of the longest.
func getNextBodyLimit(r *http.Request, previousLimit int) int {
	const growthFactor = 8
	if r.ContentLength >= 0 {
		return int(min(r.ContentLength, maxMessageBytes))
	}
	return min(max(previousLimit*growthFactor, maxMediumMessageBytes), maxMessageBytes)
}

func newInvalidError(err error) *txn.Error {
	return &txn.Error{Code: txn.CodeInvalid, Message: err.Error()}
}

func writeError(w http.ResponseWriter, code txn.ErrorCode, err error) {
	writeFailure(w, apicodec.NewErrorMessage(&txn.Error{Code: code, Message: err.Error()}, txn.RequestID{}))
}

func writeFailure(w http.ResponseWriter, failure *pb.Error) {
	if failure.RetryAfterMs > 0 {
		w.Header().Set("Retry-After", strconv.Itoa((int(failure.RetryAfterMs)+999)/1000))
	}
	writeMessage(w, httpStatusCodes[failure.Code], failure)
}

func writeMessage(w http.ResponseWriter, statusCode int, message proto.Message) {
	body, err := protojson.Marshal(message)
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	setJSONHeaders(w)
	w.WriteHeader(statusCode)
	_, _ = w.Write(append(body, '\n')) // The caller has gone if this fails.
}

func setJSONHeaders(w http.ResponseWriter) {
	header := w.Header()
	header.Set("Content-Type", "application/json")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store")
}
