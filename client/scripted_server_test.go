package client_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/api"
	"github.com/forestamp/forestamp/internal/server/api/apitest"
	"github.com/forestamp/forestamp/internal/txn"
)

// scriptedLatencyVariable makes BenchmarkScriptedServerProcess serve, and holds
// the time from a stamp to its result.
const scriptedLatencyVariable = "FORESTAMP_SCRIPTED_LATENCY"

// usage is the cost of a process so far.
type usage struct {
	CPUTime                         time.Duration
	AllocationCount, AllocatedBytes uint64
}

func measureUsage() usage {
	var (
		times      syscall.Rusage
		statistics runtime.MemStats
	)
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &times) // It fails only for other arguments.
	runtime.ReadMemStats(&statistics)
	return usage{time.Duration(times.Utime.Nano() + times.Stime.Nano()), statistics.Mallocs, statistics.TotalAlloc}
}

func reportUsage(b *testing.B, name string, initial, final usage) {
	b.ReportMetric(float64((final.CPUTime-initial.CPUTime).Microseconds())/float64(b.N), name+"-µs/op")
	b.ReportMetric(float64(final.AllocationCount-initial.AllocationCount)/float64(b.N), name+"-allocs/op")
	b.ReportMetric(float64(final.AllocatedBytes-initial.AllocatedBytes)/float64(b.N), name+"-B/op")
}

// scriptedCoordinator stamps its calls once per slot and answers them after a
// fixed number of slots. It allocates nothing in the steady state.
type scriptedCoordinator struct {
	mutex   sync.Mutex
	queued  []txn.Call
	results map[resultShape]*txn.Result
}

type resultShape struct {
	kind                  txn.OperationKind
	operationCount, limit int
	isLarge               bool
}

func (c *scriptedCoordinator) addCall(call txn.Call) {
	c.mutex.Lock()
	c.queued = append(c.queued, call)
	c.mutex.Unlock()
}

func (c *scriptedCoordinator) run(latency time.Duration) {
	const slotWidth = 2 * time.Millisecond
	slots, index := make([][]txn.Call, latency/slotWidth+1), 0
	var stamps []txn.Stamp
	for range time.Tick(slotWidth) {
		c.mutex.Lock()
		slots[index], c.queued = c.queued, slots[index][:0]
		c.mutex.Unlock()
		stamps = stamps[:0]
		for _, call := range slots[index] {
			stamps = append(stamps, txn.Stamp{Token: call.Token, ResultDueIn: latency})
		}
		api.Acknowledge(stamps)
		index = (index + 1) % len(slots)
		for _, call := range slots[index] {
			api.Complete(txn.Reply{Token: call.Token, Result: c.getResult(call.Request), Trace: txn.Trace{Headroom: latency / 2, VoteWait: latency / 2, AttemptCount: 1}})
		}
		clear(slots[index])
	}
}

// getResult returns one shared result for all requests of the same shape.
func (c *scriptedCoordinator) getResult(request *txn.Request) *txn.Result {
	first := &request.Operations[0]
	shape := resultShape{first.Kind, len(request.Operations), first.Limit, strings.HasSuffix(first.Key, "large")}
	if c.results[shape] == nil {
		const version = 1 << 58
		result, value := &txn.Result{Operations: make([]txn.OperationResult, shape.operationCount)}, bytes.Repeat([]byte("v"), 64)
		if shape.isLarge {
			value = bytes.Repeat([]byte("v"), txn.MaxValueBytes)
		}
		for i, operation := range request.Operations {
			result.Versions = append(result.Versions, txn.KeyVersion{Key: strings.Clone(operation.Key), Before: version, After: version})
			if operation.Kind == txn.Get {
				result.Operations[i] = txn.OperationResult{Found: true, Value: value}
			}
			for row := range operation.Limit {
				result.Operations[i].Rows = append(result.Operations[i].Rows, txn.Row{Key: fmt.Sprint(operation.Key, row), Value: value, Version: version})
			}
		}
		c.results[shape] = result
	}
	return c.results[shape]
}

// scriptedServer is a process that runs only the API layer, for several nodes.
type scriptedServer struct {
	Endpoints   []string
	HTTPAddress string
}

// BenchmarkScriptedServerProcess is the child process of startScriptedServer. It
// serves until its standard input ends.
func BenchmarkScriptedServerProcess(b *testing.B) {
	latency, err := time.ParseDuration(os.Getenv(scriptedLatencyVariable))
	if err != nil {
		b.Skip("runs only as the child process of another benchmark")
	}
	coordinator := &scriptedCoordinator{results: map[resultShape]*txn.Result{}}
	go coordinator.run(latency)
	var addresses scriptedServer
	mux := http.NewServeMux()
	for index := range 3 {
		identity := api.Identity{Name: fmt.Sprint(index), StandbyName: fmt.Sprint((index + 1) % 3)}
		server := apitest.StartServer(b, apitest.Listen(b), &apitest.Backend{Identity: identity, Handle: coordinator.addCall})
		if addresses.Endpoints = append(addresses.Endpoints, server.Address); index == 0 {
			mux.Handle("/v1/", server.Service.NewHTTPHandler())
		}
	}
	mux.HandleFunc("/usage", func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(measureUsage()) })
	addresses.HTTPAddress = httptest.NewServer(mux).Listener.Addr().String()
	require.NoError(b, json.NewEncoder(os.NewFile(3, "addresses")).Encode(addresses))
	_, _ = os.Stdin.Read(make([]byte, 1))
}

// startScriptedServer adds the flags in FORESTAMP_SCRIPTED_FLAGS, such as
// -test.cpuprofile, to the command line of the process.
func startScriptedServer(b *testing.B, latency time.Duration) (server scriptedServer) {
	arguments := []string{"-test.run=^$", "-test.bench=ScriptedServerProcess", "-test.benchtime=1x"}
	command := exec.Command(os.Args[0], append(arguments, strings.Fields(os.Getenv("FORESTAMP_SCRIPTED_FLAGS"))...)...)
	reader, writer, err := os.Pipe()
	require.NoError(b, err)
	command.Env = append(os.Environ(), scriptedLatencyVariable+"="+latency.String(), "GOGC=800")
	command.ExtraFiles, command.Stderr = []*os.File{writer}, os.Stderr
	input, err := command.StdinPipe()
	require.NoError(b, err)
	require.NoError(b, command.Start())
	b.Cleanup(func() {
		require.NoError(b, input.Close())
		require.NoError(b, command.Wait())
	})
	require.NoError(b, writer.Close())
	require.NoError(b, json.NewDecoder(reader).Decode(&server))
	require.NoError(b, reader.Close())
	return server
}

// measureCost runs load and reports the cost of the server and of this process.
func (s scriptedServer) measureCost(b *testing.B, load func()) {
	getUsage := func() (serverUsage usage) {
		response, err := http.Get("http://" + s.HTTPAddress + "/usage")
		require.NoError(b, err)
		require.NoError(b, json.NewDecoder(response.Body).Decode(&serverUsage))
		require.NoError(b, response.Body.Close())
		return serverUsage
	}
	initialServer, initialClient := getUsage(), measureUsage()
	load()
	reportUsage(b, "client", initialClient, measureUsage())
	reportUsage(b, "server", initialServer, getUsage())
}
