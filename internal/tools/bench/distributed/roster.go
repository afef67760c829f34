package distributed

import (
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"sync"
	"time"
)

// peer is the collector's record of one generator.
type peer struct {
	heartbeat
	lastSeen time.Time // Zero until it has joined.
	delivery *delivery // Of the current repetition.
	isLost   bool
}

// roster is the collector's HTTP service and its record of the generators.
type roster struct {
	digest      [sha256.Size]byte
	regionCount int

	mutex sync.Mutex
	peers []peer // By index; the first is the collector itself.
	// failure, once set, ends the run and is the answer to every call.
	failure    error
	repetition int
	origin     time.Time
	plan       *plan
	start      time.Duration
	directory  string // Receives the histories.
}

func (r *roster) newHandler() http.Handler {
	mux := http.NewServeMux()
	for path, handle := range map[string]func(http.ResponseWriter, *http.Request) error{
		pathHeartbeat: r.handleHeartbeat, pathHistory: r.handleHistory, pathContribution: r.handleContribution,
	} {
		mux.HandleFunc("POST "+path, func(writer http.ResponseWriter, request *http.Request) {
			if err := handle(writer, request); err != nil {
				http.Error(writer, err.Error(), http.StatusBadRequest)
			}
		})
	}
	mux.HandleFunc("GET "+pathTime, r.serveTime)
	return mux
}

// serveTime answers with the seconds since time 0, so that a script can inject
// the scenario's events whatever its own clock says.
func (r *roster) serveTime(writer http.ResponseWriter, _ *http.Request) {
	r.mutex.Lock()
	origin, start := r.origin, r.start
	r.mutex.Unlock()
	if start == 0 {
		http.Error(writer, "time 0 is not yet known", http.StatusServiceUnavailable)
		return
	}
	_, _ = fmt.Fprintf(writer, "%.6f\n", (time.Since(origin) - start).Seconds())
}

func decodeMessage(request *http.Request, message any) error {
	return gob.NewDecoder(io.LimitReader(request.Body, maxMessageBytes)).Decode(message)
}

func (r *roster) handleHeartbeat(writer http.ResponseWriter, request *http.Request) error {
	var state heartbeat
	if err := decodeMessage(request, &state); err != nil {
		return err
	}
	reply, err := r.addHeartbeat(state)
	if err != nil {
		return err
	}
	_, err = encodeMessage(reply).WriteTo(writer)
	return err
}

func (r *roster) addHeartbeat(state heartbeat) (reply heartbeatReply, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case r.failure != nil:
		return reply, r.failure
	case state.Version != protocolVersion:
		return reply, fmt.Errorf("protocol version is %d, expected %d", state.Version, protocolVersion)
	case state.ScenarioDigest != r.digest:
		return reply, errors.New("the scenario differs from that of generator 0")
	case state.Count != len(r.peers) || state.Index < 1 || state.Index >= len(r.peers):
		return reply, fmt.Errorf("generator is %d/%d, expected an index from 1 to %d of %d", state.Index, state.Count, len(r.peers)-1, len(r.peers))
	case state.Region < 0 || state.Region >= r.regionCount:
		return reply, fmt.Errorf("region is %d, expected 0 to %d", state.Region, r.regionCount-1)
	}
	sender := &r.peers[state.Index]
	if !sender.lastSeen.IsZero() && sender.ProcessID != state.ProcessID {
		return reply, fmt.Errorf("another process has joined as generator %d", state.Index)
	}
	if sender.isLost {
		return reply, fmt.Errorf("generator %d was silent for too long and is considered lost", state.Index)
	}
	sender.heartbeat, sender.lastSeen = state, time.Now()
	if state.Repetition == r.repetition {
		reply = heartbeatReply{Time: time.Since(r.origin), Plan: r.plan, Start: r.start}
	}
	return reply, nil
}

// findSender returns the generator that request names, if it may deliver
// results. The caller holds the mutex.
func (r *roster) findSender(request *http.Request) (*peer, error) {
	index, err := strconv.Atoi(request.URL.Query().Get("index"))
	if err != nil || index < 1 || index >= len(r.peers) || request.URL.Query().Get("process") != fmt.Sprint(r.peers[index].ProcessID) {
		return nil, errors.New("the sender has not joined")
	}
	if sender := &r.peers[index]; r.start != 0 && sender.Repetition == r.repetition && !sender.isLost {
		return sender, nil
	}
	return nil, fmt.Errorf("no results are expected from generator %d", index)
}

func (r *roster) handleHistory(_ http.ResponseWriter, request *http.Request) error {
	r.mutex.Lock()
	sender, err := r.findSender(request)
	if err != nil {
		r.mutex.Unlock()
		return err
	}
	directory, index := r.directory, sender.Index
	r.mutex.Unlock()
	// A retry can overlap an abandoned upload, so each has a file of its own.
	file, err := os.CreateTemp(directory, "upload-")
	if err != nil {
		return err
	}
	_, err = io.Copy(file, request.Body)
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return os.Rename(file.Name(), getHistoryPath(directory, index))
}

func (r *roster) handleContribution(_ http.ResponseWriter, request *http.Request) error {
	var received delivery
	if err := decodeMessage(request, &received); err != nil {
		return err
	}
	if c := received.Contribution; c == nil || c.Summary == nil || c.Ledger == nil {
		return errors.New("the results are incomplete")
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	sender, err := r.findSender(request)
	if err == nil {
		sender.delivery = &received
	}
	return err
}
