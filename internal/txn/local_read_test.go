package txn_test

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/txn"
)

// Each group reports 1 MB in 100,000 rows, which take 4.8 MB when they are decoded.
func TestOversizedLocalReadDecodesNoRows(t *testing.T) {
	const groupCount, scansPerGroup = 10, 10
	layout := protocoltest.NewLayout(1, groupCount)
	var request txn.Request
	for index := 0; len(request.Operations) < groupCount*scansPerGroup; index++ {
		if prefix := fmt.Sprintf("{%d}", index); layout.GetKeyGroup(prefix) == len(request.Operations)%groupCount {
			request.Operations = append(request.Operations, txn.Operation{Kind: txn.Scan, Key: prefix, Limit: 10_000})
		}
	}
	plan, scan := protocoltest.NewPlan(layout, &request), txn.ScanResult{Rows: slices.Repeat([]txn.Row{{Key: "0123456789", Version: 1}}, 10_000)}
	var reports []txn.Report
	for participant := range groupCount {
		input := &txn.ReportInput{Scans: slices.Repeat([]txn.ScanResult{scan}, scansPerGroup)}
		reports = append(reports, new(txn.Evaluation).BuildReport(protocoltest.NewProgram(layout, plan, participant), input))
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	result, _ := new(txn.LocalReadEvaluator).EvaluateRead(plan, reports, txn.NewPosition(1, 1))
	runtime.ReadMemStats(&after)
	require.Equal(t, txn.FailureReadTooLarge, result.Failure)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(txn.MaxReadBytes))
}
