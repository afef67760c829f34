package txn_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/txn"
)

func measureAllocatedBytes(work func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

func TestBuffersForLargeValuesDoNotGrowValueByValue(t *testing.T) {
	const valueCount = 7
	const maxBytes = valueCount * txn.MaxValueBytes * 3 / 2
	request, before := txn.Request{Operations: []txn.Operation{{Kind: txn.Get, Key: protocoltest.FindGroupKey(layout, 0)}}}, values{}
	for index := 0; len(before) < valueCount; index++ {
		if key := fmt.Sprint(index); layout.GetKeyGroup(key) == 1 {
			request.Operations, before[key] = append(request.Operations, txn.Operation{Kind: txn.Get, Key: key}), strings.Repeat("v", txn.MaxValueBytes)
		}
	}
	a := buildReports(t, request, before, txn.ScanResult{})
	var evaluation txn.Evaluation
	assert.Less(t, measureAllocatedBytes(func() { evaluation.BuildReport(a.programs[1], &a.inputs[1]) }), maxBytes, "BuildReport")
	assert.Less(t, measureAllocatedBytes(func() { evaluation.Run(a.programs[0], a.reports, a.inputs[0].Keys) }), maxBytes, "Run")
	assert.Less(t, measureAllocatedBytes(func() { evaluation.EncodeStoredResult(txn.Position{}) }), txn.MaxValueBytes, "EncodeStoredResult")
	result, _ := a.evaluateReports(t)
	for index := 1; index <= valueCount; index++ {
		assert.True(t, before[request.Operations[index].Key] == string(result.Operations[index].Value), "value of operation %d", index)
	}
}
