package distributed

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/forestamp/forestamp/internal/tools/bench"
	"github.com/forestamp/forestamp/internal/tools/bench/load"
	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
)

// originExchangeCount is the number of exchanges from which a generator takes its clock.
const originExchangeCount = 4

// member is a generator other than the collector.
type member struct {
	*generator
	httpClient *http.Client

	mutex     sync.Mutex
	state     heartbeat
	reply     heartbeatReply // The latest for state.Repetition.
	exchanges []exchange     // Those with a reply that has a plan.
}

// RunMember generates the load of a generator other than generator 0, and
// delivers the results of each repetition to the collector.
func RunMember(ctx context.Context, description *scenario.Scenario, options Options) error {
	g, err := newGenerator(ctx, description, options)
	if err != nil {
		return err
	}
	defer g.close()
	m := &member{generator: g, httpClient: &http.Client{Transport: &http.Transport{}}, state: heartbeat{
		Version: protocolVersion, ScenarioDigest: getScenarioDigest(description),
		Index: options.Share.Index, Count: options.Share.Count, ProcessID: rand.Uint64(), Region: options.Region,
	}}
	defer m.httpClient.CloseIdleConnections()
	for repetition := range description.RepeatCount {
		m.state.Repetition, m.state.Loaded, m.reply, m.exchanges = repetition, false, heartbeatReply{}, nil
		if err := m.runWithHeartbeats(ctx); err != nil {
			m.state.Error = err.Error()
			_ = m.sendHeartbeat(context.WithoutCancel(ctx)) // It only spares the collector a timeout.
			return err
		}
	}
	m.Progress.Printf("delivered the results; generator 0 prints the report")
	return nil
}

func (m *member) runWithHeartbeats(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var heartbeats sync.WaitGroup
	defer heartbeats.Wait()
	defer cancel(nil)
	heartbeats.Go(func() {
		for load.SleepUntil(ctx, time.Now().Add(heartbeatInterval)) == nil {
			if err := retryCall(ctx, joinTimeout, func() error { return m.sendHeartbeat(ctx) }); err != nil {
				cancel(err)
			}
		}
	})
	return m.runRepetition(ctx)
}

func (m *member) sendHeartbeat(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, heartbeatTimeout)
	defer cancel()
	m.mutex.Lock()
	body := encodeMessage(m.state)
	m.mutex.Unlock()
	var reply heartbeatReply
	sent := time.Now()
	if err := postRequest(ctx, m.httpClient, m.getURL(pathHeartbeat), body, &reply); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.reply = reply; reply.Plan != nil {
		m.exchanges = append(m.exchanges, exchange{sent: sent, received: time.Now(), collectorTime: reply.Time})
	}
	return nil
}

func (m *member) getURL(path string) string {
	return fmt.Sprintf("http://%s%s?index=%d&process=%d", m.CollectorAddress, path, m.Share.Index, m.state.ProcessID)
}

// waitForReply returns the latest reply once condition, which runs under the mutex, holds.
func (m *member) waitForReply(ctx context.Context, condition func() bool) (reply heartbeatReply, err error) {
	err = waitUntil(ctx, func() (bool, error) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		reply = m.reply
		return condition(), nil
	})
	return reply, err
}

func (m *member) runRepetition(ctx context.Context) error {
	m.Progress.Printf("joining the collector at %s", m.CollectorAddress)
	var origin time.Time
	reply, err := m.waitForReply(ctx, func() bool {
		if len(m.exchanges) < originExchangeCount {
			return false
		}
		fastest := slices.MinFunc(m.exchanges, func(a, b exchange) int { return cmp.Compare(a.received.Sub(a.sent), b.received.Sub(b.sent)) })
		origin, m.exchanges = fastest.getOrigin(), []exchange{fastest}
		return true
	})
	if err != nil {
		return err
	}
	driver, closeHistory, err := m.newDriver(reply.Plan, m.state.Repetition, origin, m.Directory)
	if err != nil {
		return err
	}
	defer func() { _ = closeHistory() }()
	if err := driver.LoadData(ctx); err != nil {
		return err
	}
	if reply, err = m.waitForReply(ctx, func() bool { m.state.Loaded = true; return m.reply.Start != 0 }); err != nil {
		return err
	}
	profiler, err := bench.NewProfiler(m.Profile, m.scenario, driver.Dataset.Seed, nil)
	if err != nil {
		return err
	}
	generateLoad(ctx, driver, profiler, reply.Plan, reply.Start)
	m.mutex.Lock()
	result := delivery{ClockUncertainty: getUncertainty(m.exchanges, origin, time.Now())}
	m.mutex.Unlock()
	var upload sync.WaitGroup
	upload.Go(func() {
		if driver.SkipVerification {
			return
		}
		m.Progress.Printf("sending the history, whose times are within %v of the collector's", result.ClockUncertainty.Round(time.Microsecond))
		err := closeHistory()
		if err == nil {
			err = m.sendHistory(ctx)
		}
		if err != nil { // A full disk must not cost the measurements too.
			result.HistoryError = err.Error()
		}
	})
	result.Contribution = getContribution(ctx, driver)
	if upload.Wait(); ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return retryCall(ctx, joinTimeout, func() error {
		return postRequest(ctx, m.httpClient, m.getURL(pathContribution), encodeMessage(&result), nil)
	})
}

func (m *member) sendHistory(ctx context.Context) error {
	return retryCall(ctx, joinTimeout, func() error {
		file, err := os.Open(getHistoryPath(m.Directory, m.Share.Index))
		if err != nil {
			return err
		}
		return postRequest(ctx, m.httpClient, m.getURL(pathHistory), file, nil) // The HTTP client closes file.
	})
}
