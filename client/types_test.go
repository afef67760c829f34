package client

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/apicodec"
	"github.com/forestamp/forestamp/internal/txn"
)

// requirePrefix requires that the fields of prefix begin whole.
func requirePrefix(t *testing.T, prefix, whole reflect.Type) {
	for index := range prefix.NumField() {
		a, b := prefix.Field(index), whole.Field(index)
		require.Equal(t, []any{strings.ToLower(a.Name), a.Offset}, []any{strings.ToLower(b.Name), b.Offset}, "field %d of %v and %v", index, prefix, whole)
		requireSameLayout(t, a.Type, b.Type)
	}
}

func requireSameLayout(t *testing.T, a, b reflect.Type) {
	require.Equal(t, []any{a.Kind(), a.Size()}, []any{b.Kind(), b.Size()}, "%v and %v", a, b)
	switch a.Kind() {
	case reflect.Struct:
		require.Equal(t, a.NumField(), b.NumField(), "%v and %v", a, b)
		requirePrefix(t, a, b)
	case reflect.Slice, reflect.Array, reflect.Pointer:
		requireSameLayout(t, a.Elem(), b.Elem())
	}
}

// Every use of codec.AliasPrefix depends on this test.
func TestPublicTypesHaveTheLayoutOfTheInternalOnes(t *testing.T) {
	requireSameLayout(t, reflect.TypeFor[Txn](), reflect.TypeFor[txn.Request]())
	requirePrefix(t, reflect.TypeFor[txn.Result](), reflect.TypeFor[Result]())
	requirePrefix(t, reflect.TypeFor[Trace](), reflect.TypeFor[txn.Trace]())
	for public, internal := range map[any]any{
		ConditionExists: txn.Exists, ConditionAbsent: txn.Absent, ConditionValue: txn.ValueEquals, ConditionVersion: txn.VersionEquals,
		ConditionAtLeast: txn.IntegerAtLeast, ConditionAtMost: txn.IntegerAtMost, ConditionBefore: txn.CommitBefore, ConditionNotBefore: txn.CommitNotBefore,
		ConditionBeforeValue: txn.CommitBeforeValue, ConditionNotBeforeValue: txn.CommitNotBeforeValue, ConditionCountAtMost: txn.CountAtMost,
		OperationGet: txn.Get, OperationScan: txn.Scan, OperationPut: txn.Put, OperationDelete: txn.Delete, OperationAdd: txn.Add, OperationMove: txn.Move,
		OperationDeletePrefix: txn.DeletePrefix, FailureTooManyKeys: txn.FailureTooManyKeys,
		FailureNone: txn.FailureNone, FailureCondition: txn.FailureCondition, FailureNotInteger: txn.FailureNotInteger, FailureOverflow: txn.FailureOverflow,
		FailureSourceAbsent: txn.FailureSourceAbsent, FailureTargetExists: txn.FailureTargetExists, FailureReadTooLarge: txn.FailureReadTooLarge,
		CodeInvalid: txn.CodeInvalid, CodeOverloaded: txn.CodeOverloaded, CodeUnavailable: txn.CodeUnavailable, CodeIDReused: txn.CodeIDReused,
		CodeUnknown: txn.CodeUnknown, CodeExpired: txn.CodeExpired, CodePermissionDenied: apicodec.CodePermissionDenied, CodeTooStale: txn.CodeTooStale,
	} {
		require.EqualValues(t, internal, public)
	}
}

func TestRequestIDInJSON(t *testing.T) {
	const text = "015d3ef7-9800-7abc-8123-456789abcdef"
	id, err := ParseRequestID(text)
	require.NoError(t, err)
	require.Equal(t, text, id.String())
	for expected, id := range map[string]RequestID{`"` + text + `"`: id, `""`: {}} {
		encoded, err := json.Marshal(id)
		require.NoError(t, err)
		require.Equal(t, expected, string(encoded))
		numbers, err := json.Marshal([16]byte(id))
		require.NoError(t, err)
		for _, data := range [][]byte{encoded, numbers} {
			decoded := RequestID{1}
			require.NoError(t, json.Unmarshal(data, &decoded))
			require.Equal(t, id, decoded)
		}
	}
	for _, invalid := range []string{`"x"`, `"015d3ef7-9800-4abc-8123-456789abcdef"`} {
		require.ErrorContains(t, json.Unmarshal([]byte(invalid), &id), "not a version 7 UUID")
		require.Equal(t, text, id.String())
	}
}
