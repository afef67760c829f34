package client

import (
	"fmt"
	"strconv"
	"time"

	"github.com/forestamp/forestamp/internal/txn"
)

// DescribeFailure names the condition or operation of t that made result fail, with
// the state that a condition found. It returns "" if result is committed.
func (t *Txn) DescribeFailure(result *Result) string {
	index := result.FailedIndex
	switch result.Failure {
	case FailureNone:
		return ""
	case FailureCondition:
		return fmt.Sprintf("condition %d is false: %s", index, describeCondition(t.Conditions[index], result))
	case FailureNotInteger:
		return fmt.Sprintf("operation %d adds to %q, whose value is not an integer", index, t.Operations[index].Key)
	case FailureOverflow:
		return fmt.Sprintf("operation %d overflows the value of %q", index, t.Operations[index].Key)
	case FailureSourceAbsent:
		return fmt.Sprintf("operation %d moves %q, which is absent", index, t.Operations[index].Key)
	case FailureTargetExists:
		return fmt.Sprintf("operation %d moves to %q, which exists", index, t.Operations[index].Target)
	case FailureReadTooLarge:
		return fmt.Sprintf("the values read exceed the limit of %d bytes, or the response that of %d bytes (%d if the transaction writes)",
			txn.MaxReadBytes, txn.MaxResponseBytes, txn.MaxWriteResponseBytes)
	case FailureTooManyKeys:
		return fmt.Sprintf("operation %d deletes the prefix %q, which exceeds the limit of %d keys per transaction or %d bytes of key text; delete it in parts, with a limit",
			index, t.Operations[index].Key, txn.MaxDeletedKeys, txn.MaxScanBytes)
	}
	return fmt.Sprintf("failure %d at index %d", result.Failure, index)
}

func describeCondition(condition Condition, result *Result) string {
	commitTime := result.Position.GetCommitTime()
	switch condition.Kind {
	case ConditionBefore:
		return fmt.Sprintf("the commit time is %s, expected one before %s", formatTime(commitTime), formatTime(time.UnixMicro(condition.Integer)))
	case ConditionNotBefore:
		return fmt.Sprintf("the commit time is %s, expected %s or later", formatTime(commitTime), formatTime(time.UnixMicro(condition.Integer)))
	case ConditionBeforeValue:
		return fmt.Sprintf("%q %s, expected an integer above the commit time, %d", condition.Key, describeState(condition, result), commitTime.UnixMicro())
	case ConditionNotBeforeValue:
		return fmt.Sprintf("%q %s, expected an integer of at most the commit time, %d", condition.Key, describeState(condition, result), commitTime.UnixMicro())
	case ConditionCountAtMost:
		return fmt.Sprintf("more than %d keys have the prefix %q", condition.Integer, condition.Key)
	}
	return fmt.Sprintf("%q %s, expected %s", condition.Key, describeState(condition, result), describeExpectation(condition))
}

func formatTime(instant time.Time) string { return instant.UTC().Format(time.RFC3339Nano) }

func describeState(condition Condition, result *Result) string {
	var version uint64
	for _, key := range result.Versions {
		if key.Key == condition.Key {
			version = key.Before
		}
	}
	switch {
	case version == 0:
		return "is absent"
	case result.FailedValue == nil: // Nor does a result have one that an earlier release stored.
		return fmt.Sprintf("has version %d", version)
	case condition.Kind == ConditionValue:
		return "is " + quoteValue(result.FailedValue)
	}
	if integer, err := strconv.ParseInt(string(result.FailedValue), 10, 64); err == nil && len(result.FailedValue) < txn.MaxFailedValueBytes {
		return fmt.Sprintf("is %d", integer)
	}
	return "begins with " + quoteValue(result.FailedValue)
}

func describeExpectation(condition Condition) string {
	switch {
	case condition.Kind == ConditionExists:
		return "it to exist"
	case condition.Kind == ConditionAbsent, condition.Kind == ConditionVersion && condition.Version == 0:
		return "it to be absent"
	case condition.Kind == ConditionValue:
		return quoteValue(condition.Value)
	case condition.Kind == ConditionVersion:
		return fmt.Sprintf("version %d", condition.Version)
	case condition.Kind == ConditionAtLeast:
		return fmt.Sprintf("an integer of at least %d", condition.Integer)
	}
	return fmt.Sprintf("an integer of at most %d", condition.Integer)
}

func quoteValue(value []byte) string {
	if len(value) >= txn.MaxFailedValueBytes {
		return fmt.Sprintf("%q...", value[:txn.MaxFailedValueBytes])
	}
	return fmt.Sprintf("%q", value)
}
