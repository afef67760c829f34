package history

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/txn"
)

var seedCount = flag.Uint64("history.seeds", 2000, "number of random histories per test")

var (
	randomKeys     = []string{"{p}a", "{p}b", "{p}ba", "q", "{r}c"}
	randomValues   = []string{"0", "1", "2 pad", "3 other payload", "-1", "text", "some longer text", "", "007", "9223372036854775807"}
	randomIntegers = []int64{-2, -1, 0, 1, 1, 2, 3, 7, math.MaxInt64, math.MinInt64}
)

func pickRandom[T any](random *rand.Rand, choices []T) T { return choices[random.IntN(len(choices))] }

// generator produces valid histories on a few keys.
type generator struct {
	random *rand.Rand
	keys   []string
	store  modelStore
	// The percentages of calls with an unknown outcome, and of calls that are retried.
	unknownPercent, retryPercent int
}

func newGenerator(seed uint64) *generator {
	random := rand.New(rand.NewPCG(seed, 1))
	return &generator{
		random: random, keys: randomKeys[:2+random.IntN(len(randomKeys)-1)], store: modelStore{},
		unknownPercent: pickRandom(random, []int{0, 0, 10, 30}),
	}
}

func (g *generator) generateRequest() *txn.Request {
	for {
		request := &txn.Request{ID: txn.NewRequestID(time.Unix(1, 0), g.random.Uint64(), g.random.Uint64())}
		for range max(0, g.random.IntN(5)-2) {
			key := pickRandom(g.random, g.keys)
			c := txn.Condition{Kind: txn.ConditionKind(1 + g.random.IntN(6)), Key: key, Integer: pickRandom(g.random, randomIntegers)}
			if c.Value, c.Version = []byte(g.store[key].value), g.store[key].version; g.random.IntN(3) == 0 {
				c.Value, c.Version = []byte(pickRandom(g.random, randomValues)), 0
			}
			request.Conditions = append(request.Conditions, c)
		}
		for range g.random.IntN(5) {
			o := txn.Operation{Kind: pickRandom(g.random, []txn.OperationKind{txn.Get, txn.Get, txn.Scan, txn.Put, txn.Put, txn.Delete, txn.Add, txn.Add, txn.Move})}
			o.Key, o.Target = pickRandom(g.random, g.keys), pickRandom(g.random, g.keys)
			o.Value, o.Delta = []byte(pickRandom(g.random, randomValues)), pickRandom(g.random, randomIntegers)
			if o.Kind == txn.Scan {
				o.Key, o.Target, o.Limit = pickRandom(g.random, []string{"{p}", "{p}b"}), pickRandom(g.random, []string{"", "", "{p}a"}), g.random.IntN(3)
			}
			request.Operations = append(request.Operations, o)
		}
		if request.Validate() == nil {
			return request
		}
	}
}

// generateHistory executes requests in sequence, each somewhere in its interval.
// Versions increase per key and are unrelated to time.
func (g *generator) generateHistory(requestCount int) []Call {
	var calls []Call
	spread := pickRandom(g.random, []int{1, 15, 40})
	drawDelay := func() time.Duration { return time.Duration(g.random.IntN(spread)) }
	for i := range requestCount {
		now := time.Duration(10 * i)
		call := Call{Request: g.generateRequest(), Start: now - drawDelay(), End: now + drawDelay()}
		isUnknown := g.random.IntN(100) < g.unknownPercent
		if call.NotCommitted = !isUnknown && g.random.IntN(20) == 0; !call.NotCommitted && (!isUnknown || g.random.IntN(3) > 0) {
			call.Result = g.store.executeRequest(call.Request, func(key string) uint64 { return g.store[key].version + 8*uint64(1+g.random.IntN(3)) })
		}
		if call.Result != nil && g.random.IntN(100) < g.retryPercent && !call.Request.IsReadOnly() { // A repeated read reads anew.
			retry := call
			retry.Start, retry.End = now+50, now+60
			if calls = append(calls, retry); g.random.IntN(2) == 0 {
				call.Result = nil
			}
		}
		if isUnknown {
			// The request may apply long after its call ended.
			call.Result, call.Start = nil, call.Start-5*drawDelay()
			call.End = call.Start
		}
		calls = append(calls, call)
	}
	g.random.Shuffle(len(calls), func(i, j int) { calls[i], calls[j] = calls[j], calls[i] })
	return calls
}

// mutateHistory makes one change, which may or may not invalidate the history.
func (g *generator) mutateHistory(calls []Call) {
	call := &calls[g.random.IntN(len(calls))]
	result := call.Result
	switch choice := g.random.IntN(8); {
	case choice < 2:
		shift := time.Duration(g.random.IntN(120) - 60)
		call.Start, call.End = call.Start+shift, call.End+shift
	case choice == 2 || result == nil:
		call.Result, call.NotCommitted = nil, true
	case choice == 3:
		// The request runs again, on the final state.
		call.Result = g.store.executeRequest(call.Request, func(key string) uint64 { return g.store[key].version + 8 })
	case choice == 4 && len(result.Versions) > 0:
		version := &result.Versions[g.random.IntN(len(result.Versions))]
		isRead := version.Before == version.After
		if version.Before = 8 * uint64(g.random.IntN(5)); isRead {
			version.After = version.Before
		}
	case choice == 5 && len(call.Request.Conditions) > 0 && result.IsCommitted():
		result.Failure, result.FailedIndex, result.Operations = txn.FailureCondition, g.random.IntN(len(call.Request.Conditions)), nil
		for i := range result.Versions {
			result.Versions[i].After = result.Versions[i].Before
		}
	case len(result.Operations) > 0:
		index := g.random.IntN(len(result.Operations))
		switch output := &result.Operations[index]; {
		case output.Found:
			output.Value = []byte(pickRandom(g.random, randomValues))
		case len(output.Rows) > 0:
			output.Rows = output.Rows[1:]
		case call.Request.Operations[index].Kind == txn.Add:
			output.Integer++
		}
	}
}

func checkCalls(t testing.TB, calls []Call, options Options) *Report {
	t.Helper()
	recorder := NewRecorder(Source{Name: "test"})
	for _, call := range calls {
		recorder.Record(call)
	}
	report, err := recorder.Check(options)
	require.NoError(t, err)
	return report
}

func formatCalls(calls []Call) string {
	text := ""
	for i, call := range calls {
		text += fmt.Sprintf("%d: [%d, %d] %t %v %v => %v\n", i+1, call.Start, call.End, call.NotCommitted, call.Request.Conditions, call.Request.Operations, call.Result)
	}
	return text
}

// isLinearizable asks porcupine, treating the whole store as one object. The
// versions of an unknown call are chosen from those that the history mentions,
// and the smallest unmentioned one.
func isLinearizable(calls []Call) bool {
	mentioned := make(map[string][]uint64)
	var operations []porcupine.Operation
	for i := range calls {
		call := &calls[i]
		if call.NotCommitted || call.Result == nil && call.Request.IsReadOnly() {
			continue
		}
		operations = append(operations, porcupine.Operation{Input: call, Call: int64(call.Start), Return: int64(call.End)})
		if call.Result == nil {
			operations[len(operations)-1].Return = math.MaxInt32
			for _, c := range call.Request.Conditions {
				mentioned[c.Key] = append(mentioned[c.Key], c.Version)
			}
			continue
		}
		for _, version := range call.Result.Versions {
			mentioned[version.Key] = append(mentioned[version.Key], version.Before)
		}
		for _, output := range call.Result.Operations {
			for _, scanned := range output.Rows {
				mentioned[scanned.Key] = append(mentioned[scanned.Key], scanned.Version)
			}
		}
	}
	model := porcupine.NondeterministicModel{
		Init:  func() []any { return []any{modelStore{}} },
		Equal: func(a, b any) bool { return maps.Equal(a.(modelStore), b.(modelStore)) },
		Step: func(state, input, _ any) []any {
			if call := input.(*Call); call.Result != nil {
				return stepKnownCall(state.(modelStore), call)
			}
			return stepUnknownCall(state.(modelStore), input.(*Call), mentioned)
		},
	}
	return porcupine.CheckOperations(model.ToModel(), operations)
}

func stepKnownCall(store modelStore, call *Call) []any {
	next, increases := maps.Clone(store), true
	result := next.executeRequest(call.Request, func(key string) uint64 {
		index := slices.IndexFunc(call.Result.Versions, func(version txn.KeyVersion) bool { return version.Key == key })
		increases = increases && call.Result.Versions[index].After > store[key].version
		return call.Result.Versions[index].After
	})
	if !increases || fmt.Sprint(result) != fmt.Sprint(call.Result) {
		return nil
	}
	return []any{next}
}

func stepUnknownCall(store modelStore, call *Call, mentioned map[string][]uint64) []any {
	next := maps.Clone(store)
	var writtenKeys []string
	next.executeRequest(call.Request, func(key string) uint64 {
		writtenKeys = append(writtenKeys, key)
		return store[key].version + 1
	})
	states := []any{next}
	for _, key := range writtenKeys {
		entry := next[key]
		higher := slices.DeleteFunc(slices.Clone(mentioned[key]), func(version uint64) bool { return version <= entry.version })
		slices.Sort(higher)
		higher = slices.Compact(higher)
		for _, state := range states {
			for _, entry.version = range higher {
				variant := maps.Clone(state.(modelStore))
				variant[key] = entry
				states = append(states, variant)
			}
		}
	}
	return append(states, store)
}

func TestValidHistoriesRaiseNoAlarm(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		g := newGenerator(seed)
		g.retryPercent = 10
		var options Options
		if seed%4 == 0 {
			options.AllowInitialData = true
			g.generateHistory(5)
		}
		calls := g.generateHistory(1 + g.random.IntN(60))
		if seed%8 == 1 {
			options.AllowMissingCalls = true
			lost := calls[:len(calls)/3]
			calls = slices.DeleteFunc(slices.Clone(calls), func(call Call) bool {
				return slices.ContainsFunc(lost, func(other Call) bool { return other.Request == call.Request })
			})
		}
		if violation := checkCalls(t, calls, options).Violation; violation != nil {
			t.Fatalf("seed %d: %v\n%s", seed, violation, formatCalls(calls))
		}
	}
}

// A violation must be confirmed by porcupine, and so must a pass without partial checks.
func TestVerdictsAgreeWithPorcupine(t *testing.T) {
	t.Parallel()
	var validCount, provenCount, invalidCount, missedCount int
	for seed := range *seedCount {
		g := newGenerator(seed)
		calls := g.generateHistory(2 + g.random.IntN(10))
		require.True(t, isLinearizable(calls), "seed %d: porcupine rejects the generated history", seed)
		g.mutateHistory(calls)
		report, isValid := checkCalls(t, calls, Options{}), isLinearizable(calls)
		isProven := report.Violation == nil && report.PartialCheckCount == 0
		if isValid && report.Violation != nil || !isValid && isProven {
			t.Fatalf("seed %d: porcupine accepts: %t, violation: %v\n%s", seed, isValid, report.Violation, formatCalls(calls))
		}
		switch {
		case isProven:
			validCount, provenCount = validCount+1, provenCount+1
		case isValid:
			validCount++
		case report.Violation == nil:
			invalidCount, missedCount = invalidCount+1, missedCount+1
		default:
			invalidCount++
		}
	}
	t.Logf("%d valid histories, %d proven; %d invalid, %d not detected", validCount, provenCount, invalidCount, missedCount)
	require.Greater(t, provenCount, validCount/2)
	require.Greater(t, invalidCount, validCount/4)
	require.Less(t, missedCount, invalidCount/20)
}
