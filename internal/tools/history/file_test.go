package history

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func writeTemporaryFile(t *testing.T, data []byte) string {
	path := filepath.Join(t.TempDir(), "history")
	require.NoError(t, os.WriteFile(path, data, 0o600))
	return path
}

func encodeFile(t *testing.T, source Source, calls ...Call) []byte {
	recorder := NewRecorder(source)
	for _, call := range calls {
		recorder.Record(call)
	}
	var file bytes.Buffer
	require.NoError(t, recorder.Save(&file))
	return file.Bytes()
}

func TestConcurrentStreamEqualsMemory(t *testing.T) {
	t.Parallel()
	var calls []Call
	generateTrades(func(call Call) { calls = append(calls, call) }, exchangeOptions{
		accountCount: 1000, tradeCount: 10000, initialBalance: 1000, hotPeriod: 4, unknownPeriod: 100, readsReceipts: true,
	})
	var file bytes.Buffer
	recorder := NewStreamRecorder(Source{Name: "stream"}, &file)
	var group sync.WaitGroup
	for part := range slices.Chunk(calls, 1500) {
		group.Go(func() {
			for _, call := range part {
				recorder.Record(call)
			}
		})
	}
	group.Wait()
	require.NoError(t, recorder.Close())
	report, err := CheckFiles([]Input{{Path: writeTemporaryFile(t, file.Bytes())}}, Options{})
	require.NoError(t, err)
	require.Nil(t, report.Violation)
	require.Equal(t, checkCalls(t, calls, Options{}), report)
}

func TestClockUncertaintyWidensIntervals(t *testing.T) {
	writer := encodeFile(t, Source{Name: "writer", ClockUncertainty: 3}, buildCall(0, 1, withPut("x", "1", 0, 1)), buildCall(10, 20, withPut("x", "2", 1, 2)))
	reader := encodeFile(t, Source{Name: "reader", ClockUncertainty: 4}, buildCall(30, 40, withGet("x", "1", 1)))
	for extra, isValid := range map[time.Duration]bool{2: false, 3: true} {
		report, err := CheckFiles([]Input{{writeTemporaryFile(t, writer), 0}, {writeTemporaryFile(t, reader), extra}}, Options{})
		require.NoError(t, err)
		require.Equal(t, isValid, report.Violation == nil, "extra uncertainty %v", extra)
	}
	report, err := CheckFiles([]Input{{Path: writeTemporaryFile(t, slices.Concat(writer, reader))}}, Options{})
	require.NoError(t, err)
	require.ErrorContains(t, report.Violation, `call 2 of "writer"`)
	require.ErrorContains(t, report.Violation, `call 1 of "reader"`)
}

func TestDamagedFileIsAnError(t *testing.T) {
	file := encodeFile(t, Source{}, buildCall(0, 1, withPut("x", "1", 0, 1)))
	checkData := func(data []byte) error {
		_, err := CheckFiles([]Input{{Path: writeTemporaryFile(t, data)}}, Options{})
		return err
	}
	require.NoError(t, checkData(file))
	for length := range file {
		require.Error(t, checkData(file[:length]), "length %d", length)
	}
	file[len(file)-16] ^= 1
	require.ErrorContains(t, checkData(file), "block at offset")
	file[len(fileMagic)]++
	require.ErrorContains(t, checkData(file), "format version is 3")
}

type failingWriter struct{}

func (failingWriter) Write([]byte) (int, error) { return 0, errors.New("disk full") }

func TestWriteErrorIsReturnedByClose(t *testing.T) {
	recorder := NewStreamRecorder(Source{}, failingWriter{})
	call := buildCall(0, 1, withGet(string(make([]byte, blockBytes)), "", 0))
	for range 2 * maxQueuedBlockCount {
		recorder.Record(call)
	}
	require.ErrorContains(t, recorder.Close(), "disk full")
}

func TestJSONLines(t *testing.T) {
	report, err := CheckFiles([]Input{{Path: "testdata/stale_read.jsonl"}}, Options{})
	require.NoError(t, err)
	require.Equal(t, KindCycle, report.Violation.Kind)

	// The keys are "{a}" and "b", and the value is "5".
	report, err = CheckFiles([]Input{{Path: writeTemporaryFile(t, []byte(`{"format":"forestamp-history","version":1,"base64":true}
{"id":"01900000-0000-7000-8000-000000000001","start_ns":"1","operations":[{"kind":"put","key":"e2F9","value":"NQ=="}],"outcome":"unknown"}
{"start_ns":2,"operations":[{"kind":"delete","key":"e2F9"}],"outcome":"not_committed"}

{"start_ns":3,"end_ns":4,"operations":[{"kind":"scan","key":"e2F9"}],"outcome":"committed","results":[{"rows":[{"key":"e2F9","value":"NQ==","version":"18446744073709551615"}]}]}
{"start_ns":5,"end_ns":6,"conditions":[{"kind":"integer_at_most","key":"Yg==","integer":0}],"operations":[{"kind":"move","key":"Yg==","target":"e2F9"}],"outcome":"rejected","failure":"source_absent","versions":[{"key":"Yg=="},{"key":"e2F9","before":18446744073709551615,"after":18446744073709551615}]}
`))}}, Options{})
	require.NoError(t, err)
	require.Equal(t, &Report{CallCount: 4, RejectedCount: 1, ReadCount: 1, UnknownCount: 1, NotCommittedCount: 1, KeyCount: 2, PartialCheckCount: 1}, report)
}

func TestJSONLinesErrorsNameLineAndField(t *testing.T) {
	const header, get = `{"format":"forestamp-history","version":1}` + "\n", `"operations":[{"kind":"get","key":"a"}]`
	for text, expectedError := range map[string]string{
		`{"format":"forestamp-history","version":2}`:                                          "line 1: expected a binary history or the header",
		header + `{"start":1}`:                                                                `line 2: json: unknown field "start"`,
		header + `{} {}`:                                                                      "line 2: the line has data after",
		header + `{"start_ns":1,` + get + `}`:                                                 `line 2: outcome is ""`,
		header + `{"outcome":"unknown",` + get + `}`:                                          "line 2: start_ns is missing",
		header + `{"start_ns":1.5,"outcome":"unknown",` + get + `}`:                           "line 2: start_ns: ",
		header + `{"start_ns":2,"end_ns":1,"outcome":"committed",` + get + `}`:                "line 2: end_ns is missing or less",
		header + `{"start_ns":1,"end_ns":2,"outcome":"rejected",` + get + `}`:                 `line 2: failure is ""`,
		header + `{"start_ns":1,"outcome":"unknown","operations":[{"kind":"cas","key":"a"}]}`: `line 2: operation kind: "cas"`,
		header + `{"start_ns":1,"outcome":"unknown","operations":[{"kind":"get"}]}`:           "line 2: operation 0: key is empty",
	} {
		_, err := CheckFiles([]Input{{Path: writeTemporaryFile(t, []byte(text))}}, Options{})
		require.ErrorContains(t, err, expectedError)
	}
}

// Any block yields an error or a report, never a panic or an endless loop.
func FuzzCheckBlock(f *testing.F) {
	for seed := range uint64(20) {
		recorder := NewRecorder(Source{})
		for _, call := range newGenerator(seed).generateHistory(6) {
			recorder.Record(call)
		}
		f.Add(recorder.getBlocks()[0].data, uint8(6), uint8(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte, callCount, flags uint8) {
		options := Options{AllowInitialData: flags&1 != 0, AllowMissingCalls: flags&6 == 6}
		report, err := checkBlocks([]block{{source: &Source{}, callCount: int(callCount), data: data}}, options)
		require.NotEqual(t, report == nil, err == nil)
	})
}
