package distributed

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/forestamp/forestamp/internal/tools/bench"
	"github.com/forestamp/forestamp/internal/tools/bench/load"
	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	protocolVersion = 3

	pathTime         = "/time"
	pathHeartbeat    = "/heartbeat"
	pathHistory      = "/history"
	pathContribution = "/contribution"

	heartbeatInterval = 250 * time.Millisecond
	heartbeatTimeout  = 5 * time.Second
	// joinTimeout bounds the wait for the first contact between a generator and
	// the collector, and a generator's retries of any call.
	joinTimeout = 10 * time.Minute
	// maxMessageBytes bounds a message other than a history.
	maxMessageBytes = 1 << 30
)

// heartbeat is the state of a generator, which it sends repeatedly.
type heartbeat struct {
	Version        int
	ScenarioDigest [sha256.Size]byte
	Index, Count   int
	// ProcessID is random, so that two processes with one Index are detected.
	ProcessID  uint64
	Region     int
	Repetition int
	Loaded     bool
	// Error is set if the generator has failed and is about to exit.
	Error string
}

// heartbeatReply is the state of the collector.
type heartbeatReply struct {
	// Time is the collector's timeline while it handled the heartbeat.
	Time time.Duration
	// Plan is nil until all generators have joined the heartbeat's repetition.
	Plan *plan
	// Start is time 0 on the timeline, or 0 until all generators have loaded their data.
	Start time.Duration
}

// plan holds what all generators of a repetition must agree on.
type plan struct {
	Namespace string
	Layout    topology.Layout
	// GeneratorCounts is indexed by region.
	GeneratorCounts  []int
	HistoryDuration  time.Duration
	SkipVerification bool
	ReusesData       bool
}

// delivery is the result of one generator.
type delivery struct {
	Contribution *bench.Contribution
	// ClockUncertainty bounds the error of the generator's timeline during the whole run.
	ClockUncertainty time.Duration
	// HistoryError describes why the history was not delivered, if so.
	HistoryError string
}

func getScenarioDigest(description *scenario.Scenario) [sha256.Size]byte {
	unnamed := *description
	unnamed.Name = ""
	text, _ := json.Marshal(&unnamed) // A validated scenario has no value that JSON rejects.
	return sha256.Sum256(text)
}

// errRefused marks an error that a retry would not change.
var errRefused = errors.New("the collector refused")

// postRequest sends body to the collector and decodes the response into reply, unless that is nil.
func postRequest(ctx context.Context, httpClient *http.Client, url string, body io.Reader, reply any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, body)
	if err != nil {
		return err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(io.LimitReader(response.Body, 4096))
		return fmt.Errorf("%w: %s", errRefused, strings.TrimSpace(string(message)))
	}
	if reply == nil {
		return nil
	}
	return gob.NewDecoder(response.Body).Decode(reply)
}

func encodeMessage(message any) *bytes.Buffer {
	var buffer bytes.Buffer
	if err := gob.NewEncoder(&buffer).Encode(message); err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return &buffer
}

// retryCall repeats call until it succeeds, is refused, or has failed for timeout.
func retryCall(ctx context.Context, timeout time.Duration, call func() error) error {
	for deadline := time.Now().Add(timeout); ; {
		err := call()
		if err == nil || errors.Is(err, errRefused) || time.Now().After(deadline) {
			return err
		}
		if err := load.SleepUntil(ctx, time.Now().Add(heartbeatInterval)); err != nil {
			return err
		}
	}
}

// waitUntil polls condition until it returns true or an error.
func waitUntil(ctx context.Context, condition func() (bool, error)) error {
	for {
		if done, err := condition(); done || err != nil {
			return err
		}
		if err := load.SleepUntil(ctx, time.Now().Add(heartbeatInterval/10)); err != nil {
			return err
		}
	}
}
