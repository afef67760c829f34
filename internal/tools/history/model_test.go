package history

import (
	"maps"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"github.com/forestamp/forestamp/internal/txn"
)

// modelEntry is a key of the reference store. It keeps its version when removed.
type modelEntry struct {
	value   string
	version uint64
	exists  bool
}

// modelStore is a plain sequential store. It generates the test histories and is
// the specification for porcupine.
type modelStore map[string]modelEntry

func (e modelEntry) getVersion() uint64 {
	if e.exists {
		return e.version
	}
	return 0
}

func (e modelEntry) splitInteger() (number int64, suffix string, ok bool) {
	if !e.exists {
		return 0, "", true
	}
	digits, _, _ := strings.Cut(e.value, " ")
	number, err := strconv.ParseInt(digits, 10, 64)
	return number, e.value[len(digits):], err == nil
}

func (e modelEntry) satisfiesCondition(c txn.Condition) bool {
	number, _, isInteger := e.splitInteger()
	switch c.Kind {
	case txn.Exists:
		return e.exists
	case txn.Absent:
		return !e.exists
	case txn.ValueEquals:
		return e.exists && e.value == string(c.Value)
	case txn.VersionEquals:
		return e.getVersion() == c.Version
	case txn.IntegerAtLeast:
		return isInteger && number >= c.Integer
	}
	return isInteger && number <= c.Integer
}

// executeRequest applies request to the store; written keys get newVersion(key).
func (s modelStore) executeRequest(request *txn.Request, newVersion func(key string) uint64) *txn.Result {
	result := &txn.Result{}
	named := make(modelStore)
	nameKey := func(key string) {
		if _, ok := named[key]; !ok {
			named[key] = s[key]
			result.Versions = append(result.Versions, txn.KeyVersion{Key: key, Before: s[key].getVersion(), After: s[key].getVersion()})
		}
	}
	for _, c := range request.Conditions {
		nameKey(c.Key)
	}
	for _, o := range request.Operations {
		if o.Kind != txn.Scan {
			nameKey(o.Key)
		}
		if o.Kind == txn.Move {
			nameKey(o.Target)
		}
	}
	for i, c := range request.Conditions {
		if !s[c.Key].satisfiesCondition(c) {
			result.Failure, result.FailedIndex = txn.FailureCondition, i
			return result
		}
	}
	written := make(map[string]bool)
	setKey := func(key, value string, exists bool) {
		named[key], written[key] = modelEntry{value, s[key].version, exists}, true
	}
	for i, o := range request.Operations {
		output, failure := s.executeOperation(o, named, setKey)
		if failure != txn.FailureNone {
			result.Failure, result.FailedIndex, result.Operations = failure, i, nil
			return result
		}
		result.Operations = append(result.Operations, output)
	}
	for i, version := range result.Versions {
		if entry := named[version.Key]; written[version.Key] {
			if entry.exists {
				entry.version = newVersion(version.Key)
			}
			s[version.Key], result.Versions[i].After = entry, entry.getVersion()
		}
	}
	return result
}

func (s modelStore) executeOperation(o txn.Operation, named modelStore, setKey func(key, value string, exists bool)) (output txn.OperationResult, failure txn.Failure) {
	entry := named[o.Key]
	switch o.Kind {
	case txn.Get:
		if entry.exists {
			output.Found, output.Value = true, []byte(entry.value)
		}
	case txn.Scan:
		for _, key := range slices.Sorted(maps.Keys(s)) {
			if !s[key].exists || !strings.HasPrefix(key, o.Key) || key <= o.Target {
				continue
			}
			if output.More = o.Limit > 0 && len(output.Rows) == o.Limit; output.More {
				break
			}
			output.Rows = append(output.Rows, txn.Row{Key: key, Value: []byte(s[key].value), Version: s[key].version})
		}
	case txn.Put:
		setKey(o.Key, string(o.Value), true)
	case txn.Delete:
		setKey(o.Key, "", false)
	case txn.Add:
		number, suffix, ok := entry.splitInteger()
		if !ok {
			return output, txn.FailureNotInteger
		}
		sum := new(big.Int).Add(big.NewInt(number), big.NewInt(o.Delta))
		if !sum.IsInt64() {
			return output, txn.FailureOverflow
		}
		output.Integer = sum.Int64()
		setKey(o.Key, sum.String()+suffix, true)
	case txn.Move:
		if !entry.exists {
			return output, txn.FailureSourceAbsent
		}
		if named[o.Target].exists {
			return output, txn.FailureTargetExists
		}
		setKey(o.Target, entry.value, true)
		setKey(o.Key, "", false)
	}
	return output, txn.FailureNone
}
