package execution_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/big"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// model executes attempts one at a time on one map. It shares no code with
// txn.Evaluation and does not know how versions are numbered: the version of a
// key in the model is the sequence number of the attempt that wrote it.
type model struct {
	rows     map[string]txn.Row
	stored   map[storedKey]storedResult
	sequence uint64
	// versions maps a key and a model version to the version that was observed.
	versions map[string]map[uint64]uint64
}

type storedKey struct {
	id        txn.RequestID
	partition string
}

type storedResult struct {
	request *txn.Request
	result  *txn.Result
}

func newModel() *model {
	return &model{rows: map[string]txn.Row{}, stored: map[storedKey]storedResult{}, versions: map[string]map[uint64]uint64{}}
}

// listKeys returns the distinct keys of request in order of first use.
func listKeys(request *txn.Request, includeScans bool) (keys []string) {
	addKey := func(key string) {
		if !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	for _, condition := range request.Conditions {
		if condition.Kind.HasKey() || condition.Kind == txn.CountAtMost && includeScans {
			addKey(condition.Key)
		}
	}
	for _, operation := range request.Operations {
		if !operation.Kind.IsRange() || includeScans {
			addKey(operation.Key)
		}
		if operation.Kind == txn.Move {
			addKey(operation.Target)
		}
	}
	return keys
}

// appendPosition returns request with the keys that it has at position.
func appendPosition(request *txn.Request, position txn.Position) *txn.Request {
	resolved := *request
	resolved.Operations = slices.Clone(request.Operations)
	for i := range resolved.Operations {
		if resolved.Operations[i].AppendPosition {
			resolved.Operations[i].Key += position.String()
		}
	}
	return &resolved
}

// runAttempt returns the verdict and result of the attempt at position.
// excludingGroups holds the groups whose slot lacks it, and refusal is the verdict of the gates.
func (m *model) runAttempt(request *txn.Request, position txn.Position, excludingGroups []int, homeGroup int, refusal txn.Verdict) (txn.Verdict, *txn.Result) {
	if slices.Contains(excludingGroups, homeGroup) {
		return txn.VerdictExcluded, nil
	}
	key := storedKey{request.ID, topology.GetPartition(listKeys(request, true)[0])}
	if stored, found := m.stored[key]; !request.IsReadOnly() {
		switch {
		case position.GetCommitTime()-request.ID.GetCreationTime() > requestWindow:
			return txn.VerdictExpired, nil
		case found && reflect.DeepEqual(stored.request, request):
			return txn.VerdictDuplicate, stored.result
		case found:
			return txn.VerdictIDReused, nil
		}
	}
	if len(excludingGroups) > 0 {
		return txn.VerdictExcluded, nil
	}
	if refusal != txn.VerdictEvaluated {
		return refusal, nil
	}
	m.sequence++
	after, resolved := maps.Clone(m.rows), appendPosition(request, position)
	result := m.evaluateRequest(resolved, position.GetCommitTime(), after)
	if !result.IsCommitted() {
		after = m.rows
	}
	for _, key := range listKeys(resolved, false) {
		result.Versions = append(result.Versions, txn.KeyVersion{Key: key, Before: m.rows[key].Version, After: after[key].Version})
	}
	if m.rows = after; !request.IsReadOnly() {
		m.stored[key] = storedResult{request, result}
	}
	return txn.VerdictEvaluated, result
}

func (m *model) evaluateRequest(request *txn.Request, commitTime time.Duration, rows map[string]txn.Row) *txn.Result {
	for i, condition := range request.Conditions {
		if !m.isSatisfied(condition, commitTime.Microseconds()) {
			return &txn.Result{Failure: txn.FailureCondition, FailedIndex: i}
		}
	}
	result := &txn.Result{Operations: make([]txn.OperationResult, len(request.Operations))}
	for i, operation := range request.Operations {
		if failure := m.applyOperation(operation, rows, &result.Operations[i]); failure != txn.FailureNone {
			return &txn.Result{Failure: failure, FailedIndex: i}
		}
	}
	return result
}

var integerPattern = regexp.MustCompile(`^([-+]?[0-9]+)( |$)`)

func parseInteger(row txn.Row) (integer *big.Int, payload string, ok bool) {
	if row.Version == 0 {
		return new(big.Int), "", true
	}
	match := integerPattern.FindSubmatch(row.Value)
	if match == nil {
		return nil, "", false
	}
	integer, _ = new(big.Int).SetString(string(match[1]), 10)
	return integer, string(row.Value[len(match[1]):]), integer.IsInt64()
}

func (m *model) isSatisfied(condition txn.Condition, commitTimeUs int64) bool {
	row, exists := m.rows[condition.Key]
	integer, _, isInteger := parseInteger(row)
	switch condition.Kind {
	case txn.Exists:
		return exists
	case txn.Absent:
		return !exists
	case txn.ValueEquals:
		return exists && string(row.Value) == string(condition.Value)
	case txn.VersionEquals: // The workload names only 0 and observed versions.
		if condition.Version == 0 {
			return !exists
		}
		return m.versions[condition.Key][row.Version] == condition.Version
	case txn.CommitBefore:
		return commitTimeUs < condition.Integer
	case txn.CommitNotBefore:
		return commitTimeUs >= condition.Integer
	case txn.CommitBeforeValue:
		return isInteger && commitTimeUs < integer.Int64()
	case txn.CommitNotBeforeValue:
		return isInteger && commitTimeUs >= integer.Int64()
	case txn.CountAtMost:
		found, _ := scanRows(m.rows, state.RangeRead{Prefix: condition.Key, MaxRows: len(m.rows)})
		return int64(len(found)) <= condition.Integer
	case txn.IntegerAtLeast:
		return isInteger && integer.Int64() >= condition.Integer
	default:
		return isInteger && integer.Int64() <= condition.Integer
	}
}

func (m *model) applyOperation(operation txn.Operation, rows map[string]txn.Row, output *txn.OperationResult) txn.Failure {
	row, exists := rows[operation.Key]
	putRow := func(key string, value []byte) { rows[key] = txn.Row{Key: key, Value: value, Version: m.sequence} }
	switch operation.Kind {
	case txn.Get:
		output.Found, output.Value = exists, row.Value
	case txn.Scan:
		output.Rows, output.More = scanRows(rows, state.RangeRead{
			Prefix: operation.Key, After: operation.Target, Before: operation.EndBefore, Reverse: operation.Reverse, KeysOnly: operation.KeysOnly,
			MaxRows: cmp.Or(operation.Limit, txn.DefaultScanRows),
		})
	case txn.Put:
		if putRow(operation.Key, operation.Value); operation.AppendPosition {
			output.Key = operation.Key
		}
	case txn.Delete:
		delete(rows, operation.Key)
	case txn.DeletePrefix:
		var found []txn.Row
		found, output.More = scanRows(rows, state.RangeRead{Prefix: operation.Key, MaxRows: cmp.Or(operation.Limit, len(rows))})
		for _, row := range found {
			if delete(rows, row.Key); output.More {
				output.Key = row.Key
			}
		}
		output.DeletedCount = len(found)
	case txn.Add:
		sum, payload, ok := parseInteger(row)
		if !ok {
			return txn.FailureNotInteger
		}
		if !sum.Add(sum, big.NewInt(operation.Delta)).IsInt64() {
			return txn.FailureOverflow
		}
		output.Integer = sum.Int64()
		putRow(operation.Key, []byte(sum.String()+payload))
	case txn.Move:
		if !exists {
			return txn.FailureSourceAbsent
		}
		if _, occupied := rows[operation.Target]; occupied {
			return txn.FailureTargetExists
		}
		putRow(operation.Target, row.Value)
		delete(rows, operation.Key)
	}
	return txn.FailureNone
}

func scanRows(rows map[string]txn.Row, read state.RangeRead) (found []txn.Row, more bool) {
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		switch {
		case !strings.HasPrefix(key, read.Prefix) || key <= read.After || read.Before != "" && key >= read.Before:
		case read.KeysOnly:
			found = append(found, txn.Row{Key: key})
		default:
			found = append(found, rows[key])
		}
	}
	if read.Reverse {
		slices.Reverse(found)
	}
	return found[:min(len(found), read.MaxRows)], len(found) > read.MaxRows
}

// matchVersion checks that the observed versions of key are a strictly
// increasing function of the model's, with 0 for an absent key.
func (m *model) matchVersion(key string, expected, actual uint64) error {
	if m.versions[key] == nil {
		m.versions[key] = map[uint64]uint64{0: 0}
	}
	if known, found := m.versions[key][expected]; found && known == actual {
		return nil
	}
	for otherExpected, otherActual := range m.versions[key] {
		if cmp.Compare(expected, otherExpected) != cmp.Compare(actual, otherActual) {
			return fmt.Errorf("key %q: write %d has version %d, but write %d has version %d", key, expected, actual, otherExpected, otherActual)
		}
	}
	m.versions[key][expected] = actual
	return nil
}

func (m *model) matchRows(expected, actual []txn.Row) error {
	if !slices.EqualFunc(expected, actual, func(a, b txn.Row) bool { return a.Key == b.Key && string(a.Value) == string(b.Value) }) {
		return fmt.Errorf("rows are %v, expected %v", actual, expected)
	}
	for i := range expected {
		if err := m.matchVersion(expected[i].Key, expected[i].Version, actual[i].Version); err != nil {
			return err
		}
	}
	return nil
}

func (m *model) matchResult(expected, actual *txn.Result) error {
	if expected.Failure != actual.Failure || expected.FailedIndex != actual.FailedIndex ||
		!slices.EqualFunc(expected.Versions, actual.Versions, func(a, b txn.KeyVersion) bool { return a.Key == b.Key }) ||
		!slices.EqualFunc(expected.Operations, actual.Operations, func(a, b txn.OperationResult) bool {
			return a.Found == b.Found && string(a.Value) == string(b.Value) && a.Integer == b.Integer && a.More == b.More && a.Key == b.Key && a.DeletedCount == b.DeletedCount
		}) {
		return fmt.Errorf("result is %+v, expected %+v", actual, expected)
	}
	var err error
	for i, version := range expected.Versions {
		err = cmp.Or(err, m.matchVersion(version.Key, version.Before, actual.Versions[i].Before), m.matchVersion(version.Key, version.After, actual.Versions[i].After))
	}
	for i, output := range expected.Operations {
		err = cmp.Or(err, m.matchRows(output.Rows, actual.Operations[i].Rows))
	}
	return err
}
