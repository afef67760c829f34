package api

import (
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"strconv"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/forestamp/forestamp/internal/server/api/apicodec"
	"github.com/forestamp/forestamp/internal/txn"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

// httpStatusCodes maps the code of an Error to the status that carries it.
var httpStatusCodes = map[pb.Error_Code]int{
	pb.Error_INVALID:           http.StatusBadRequest,
	pb.Error_OVERLOADED:        http.StatusTooManyRequests,
	pb.Error_UNAVAILABLE:       http.StatusServiceUnavailable,
	pb.Error_ID_REUSED:         http.StatusConflict,
	pb.Error_NO_RESULT:         http.StatusGatewayTimeout,
	pb.Error_EXPIRED:           http.StatusGone,
	pb.Error_PERMISSION_DENIED: http.StatusForbidden,
}

// NewHTTPHandler returns the handler of the JSON API, to be mounted at "/v1/".
func (s *Service) NewHTTPHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /v1/commit", s.serveCommit)
	mux.HandleFunc("GET /v1/node", s.serveNode)
	return mux
}

func (s *Service) serveNode(w http.ResponseWriter, r *http.Request) {
	if _, err := authorizeHTTPCaller(r); err != nil {
		writeError(w, apicodec.CodePermissionDenied, err)
		return
	}
	writeMessage(w, http.StatusOK, s.describeNode())
}

func (s *Service) serveCommit(w http.ResponseWriter, r *http.Request) {
	canWrite, err := authorizeHTTPCaller(r)
	if err != nil {
		writeError(w, apicodec.CodePermissionDenied, err)
		return
	}
	request, err := readCommitRequest(w, r)
	if err != nil {
		writeError(w, txn.CodeInvalid, err)
		return
	}
	encoded, failure := s.commitRequest(r.Context(), request, canWrite)
	if failure != nil {
		writeFailure(w, failure)
		return
	}
	response := new(pb.CommitResponse)
	if err := proto.Unmarshal(encoded, response); err != nil {
		writeError(w, txn.CodeUnknown, fmt.Errorf("encode response: %w", err))
		return
	}
	writeMessage(w, http.StatusOK, response)
}

// readCommitRequest returns the body in the protobuf encoding.
func readCommitRequest(w http.ResponseWriter, r *http.Request) ([]byte, error) {
	// A page of another origin cannot send this type without a CORS preflight,
	// which the handler never grants.
	contentType := r.Header.Get("Content-Type")
	if mediaType, _, _ := mime.ParseMediaType(contentType); mediaType != "application/json" {
		return nil, fmt.Errorf("header Content-Type is %.100q, expected application/json", contentType)
	}
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxMessageBytes))
	if tooLarge := new(http.MaxBytesError); errors.As(err, &tooLarge) {
		return nil, fmt.Errorf("body exceeds the limit of %d bytes", tooLarge.Limit)
	} else if err != nil {
		return nil, fmt.Errorf("read body: %w", err)
	}
	return apicodec.ConvertJSONRequest(body)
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
	body = append(body, '\n')
	header := w.Header()
	header.Set("Content-Type", "application/json")
	header.Set("Content-Length", strconv.Itoa(len(body)))
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store")
	w.WriteHeader(statusCode)
	_, _ = w.Write(body) // The caller has gone if this fails.
}
