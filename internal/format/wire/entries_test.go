package wire_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/txn"
)

// entryFormat is one kind of entry with examples.
type entryFormat[T any] struct {
	examples    []T
	appendEntry func([]byte, *T) []byte
	readEntry   func(*wire.Reader, *T) bool
}

var reportFormat = entryFormat[wire.Report]{
	[]wire.Report{{Ref: ref, Group: 1, Data: txn.Report{0, 1}}, {Ref: wire.Ref{Slot: 1<<42 - 1, ID: 1<<64 - 1}, Group: 4095, Data: txn.ExpiredReport}},
	func(data []byte, report *wire.Report) []byte { return wire.AppendReport(data, *report) }, (*wire.Reader).ReadReport,
}

var resultFormat = entryFormat[wire.Result]{
	[]wire.Result{
		{Ref: ref, Verdict: txn.VerdictExcluded}, {Ref: ref, Verdict: txn.VerdictExpired}, {Ref: ref, Verdict: txn.VerdictDuplicate, Data: []byte{1}},
		{Ref: ref, RequestID: txn.RequestID{1}, Digest: txn.Digest{2}, Data: []byte{3}, Trace: txn.Trace{
			FastPath: true, Fsync: 4 * time.Microsecond, VoteWait: -5 * time.Microsecond, ExecutionQueue: time.Hour, ReportWait: time.Second,
		}},
	},
	wire.AppendResult, (*wire.Reader).ReadResult,
}

var dependencyFormat = entryFormat[wire.Dependency]{
	[]wire.Dependency{
		{
			Ref: ref, Program: newPlan(1).AppendProgram(nil, 0), WriteVersion: 8, Excluded: true, Predecessors: []wire.Ref{ref, {Slot: 1, ID: 2}}, Reported: true,
			Keys: []wire.KeySource{{Writer: ref, WriterIndex: 3071}, {State: txn.KeyState{Value: []byte("v"), Version: 3}}, {}},
		},
		{Ref: ref, Program: []byte{1}, OmitsValues: true},
	},
	wire.AppendDependency, (*wire.Reader).ReadDependency,
}

func (f entryFormat[T]) encodeEntries(entries []T) (data []byte) {
	for i := range entries {
		data = f.appendEntry(data, &entries[i])
	}
	return data
}

// checkPrefixes requires that every prefix of the examples yields exactly its complete entries.
func (f entryFormat[T]) checkPrefixes(t *testing.T) {
	data, count := f.encodeEntries(f.examples), 0
	for length := range len(data) + 1 {
		if count < len(f.examples) && length == len(f.encodeEntries(f.examples[:count+1])) {
			count++
		}
		require.Equal(t, append([]T(nil), f.examples[:count]...), protocoltest.ListEntries(data[:length], f.readEntry), "%d bytes", length)
	}
}

func (f entryFormat[T]) fuzzReader(fuzzer *testing.F) {
	fuzzer.Add(f.encodeEntries(f.examples))
	fuzzer.Fuzz(func(t *testing.T, data []byte) {
		entries := protocoltest.ListEntries(data, f.readEntry)
		require.Len(t, protocoltest.ListEntries(f.encodeEntries(entries), f.readEntry), len(entries))
	})
}

func TestEntriesRoundTripAndATruncatedOneIsDropped(t *testing.T) {
	t.Run("reports", reportFormat.checkPrefixes)
	t.Run("results", resultFormat.checkPrefixes)
	t.Run("dependencies", dependencyFormat.checkPrefixes)
}

func TestEntryWithoutAValidVerdictEndsItsMessage(t *testing.T) {
	for _, invalid := range []wire.Report{{Ref: ref}, {Ref: ref, Data: txn.Report{99}}} {
		require.Empty(t, protocoltest.ListEntries(reportFormat.encodeEntries([]wire.Report{invalid, reportFormat.examples[0]}), reportFormat.readEntry))
	}
	for _, invalid := range []wire.Result{{Ref: ref, Verdict: 99}, {Ref: ref}, {Verdict: txn.VerdictExcluded}} {
		require.Empty(t, protocoltest.ListEntries(resultFormat.encodeEntries([]wire.Result{invalid, resultFormat.examples[0]}), resultFormat.readEntry))
	}
}

func FuzzReadReport(f *testing.F)     { reportFormat.fuzzReader(f) }
func FuzzReadResult(f *testing.F)     { resultFormat.fuzzReader(f) }
func FuzzReadDependency(f *testing.F) { dependencyFormat.fuzzReader(f) }

func TestBatchListsTheAttemptsOfItsGroup(t *testing.T) {
	batch := protocoltest.NewBatch(layout, 1, ref, newPlan(1), newPlan(0), newPlan(1))
	var listed []wire.AttemptID
	for id, program := range batch.ListAttempts() {
		require.Equal(t, newPlan(1).AppendProgram(nil, 1), program)
		listed = append(listed, id)
	}
	require.Equal(t, []wire.AttemptID{ref.ID, ref.ID + 2}, listed)
	visitCount := 0
	valid, err := batch.Validate(layout, 1, new(txn.Program), func(*txn.Program) { visitCount++ })
	require.NoError(t, err)
	require.Same(t, batch, valid)
	require.Equal(t, 2, visitCount)
}

func TestBatchThatItsGroupCannotExecuteIsInvalid(t *testing.T) {
	program := newPlan(1).AppendProgram(nil, 0)
	single := wire.AppendAttempt(nil, 1, program)
	invalid := map[string]wire.Batch{
		"empty":           {},
		"wrong count":     {Count: 2, Data: single},
		"other group":     {Count: 1, Data: wire.AppendAttempt(nil, 0, newPlan(1).AppendProgram(nil, 1))},
		"repeated index":  {Count: 2, Data: slices.Concat(single, single)},
		"index too large": {Count: 1, Data: wire.AppendAttempt(nil, wire.MaxBatchLength, program)},
		"unknown step":    {Count: 1, Data: wire.AppendAttempt(nil, 0, append(slices.Clone(program), 99, 0))},
		"truncated":       {Count: 1, Data: single[:len(single)-1]},
	}
	for name, batch := range invalid {
		batch.Ref = ref
		_, err := batch.Validate(layout, 0, new(txn.Program), nil)
		require.Error(t, err, name)
	}
}

// A batch that passes Validate gets votes, so its programs must run.
func FuzzValidateBatch(f *testing.F) {
	read := protocoltest.NewPlan(layout, &txn.Request{Operations: []txn.Operation{{Kind: txn.Get, Key: protocoltest.FindGroupKey(layout, 0)}}})
	for _, plan := range []*txn.Plan{newPlan(0), newPlan(1), read} {
		f.Add(protocoltest.NewBatch(layout, 0, ref, plan).Data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		batch := wire.Batch{Ref: ref, Count: 1, Data: data}
		_, _ = batch.Validate(layout, 0, new(txn.Program), func(program *txn.Program) {
			var evaluation txn.Evaluation
			var reports []txn.Report
			var local []txn.KeyState
			for participant := range program.Groups {
				other, input := *program, txn.ReportInput{WriteVersion: 2}
				other.Participant = participant
				for i := range other.Keys {
					if other.IsLocal(i) {
						input.Keys = append(input.Keys, txn.KeyState{Value: []byte("1"), Version: 1})
					}
				}
				for _, scan := range other.Scans {
					if int(scan.Participant) == participant {
						input.Scans = append(input.Scans, txn.ScanResult{})
					}
				}
				if reports = append(reports, evaluation.BuildReport(&other, &input)); participant == program.Participant {
					local = input.Keys
				}
			}
			// A lookup finds no stored result here, and the read allowance may be too small.
			if own := reports[program.Participant]; own.GetVerdict() == txn.VerdictIDReused || slices.ContainsFunc(reports, txn.Report.IsOverAllowance) {
				require.NotEqual(t, txn.VerdictEvaluated, evaluation.Run(program, reports, local))
				return
			}
			require.Equal(t, txn.VerdictEvaluated, evaluation.Run(program, reports, local))
			evaluation.EncodeStoredResult(txn.Position{})
		})
	})
}
