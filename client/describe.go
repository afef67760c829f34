package client

import (
	"fmt"

	"github.com/forestamp/forestamp/internal/txn"
)

// DescribeFailure names the condition or operation of t that made result fail.
// It returns "" if result is committed.
func (t *Txn) DescribeFailure(result *Result) string {
	index := result.FailedIndex
	switch result.Failure {
	case FailureNone:
		return ""
	case FailureCondition:
		return fmt.Sprintf("condition %d is false: %s", index, describeCondition(t.Conditions[index]))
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
	}
	return fmt.Sprintf("failure %d at index %d", result.Failure, index)
}

func describeCondition(condition Condition) string {
	switch condition.Kind {
	case txn.Exists:
		return fmt.Sprintf("%q exists", condition.Key)
	case txn.Absent:
		return fmt.Sprintf("%q is absent", condition.Key)
	case txn.ValueEquals:
		return fmt.Sprintf("%q has the value %.64q", condition.Key, condition.Value)
	case txn.VersionEquals:
		return fmt.Sprintf("%q has version %d", condition.Key, condition.Version)
	case txn.IntegerAtLeast:
		return fmt.Sprintf("%q is an integer of at least %d", condition.Key, condition.Integer)
	}
	return fmt.Sprintf("%q is an integer of at most %d", condition.Key, condition.Integer)
}
