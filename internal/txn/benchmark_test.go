package txn_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// tradeAttempt is one participant's share of a trade.
type tradeAttempt struct {
	body    []byte
	program txn.Program
	input   txn.ReportInput
	reports []txn.Report
}

// generateAttempts returns the attempts of tradeCount trades in three groups.
func generateAttempts(b *testing.B, tradeCount int) (attempts []*tradeAttempt) {
	const version = 900_000_000_000 << txn.VersionIndexBits
	random, layout := rand.New(rand.NewPCG(1, 1)), topology.Layout{RegionCount: 1, GroupCount: 3, ShardCount: 4000}
	var planner txn.Planner
	var evaluation txn.Evaluation
	for range tradeCount {
		buyer, seller, item, price := fmt.Sprintf("{u%d}/", random.IntN(1e6)), fmt.Sprintf("{u%d}/", random.IntN(1e6)), fmt.Sprint("item/", random.IntN(3e6)), random.Int64N(800)
		prior := map[string][]byte{seller + item: make([]byte, 160)}
		for _, account := range []string{buyer, seller} {
			prior[account+"balance"] = fmt.Appendf(nil, "%d %s", 900_000+random.IntN(200_000), strings.Repeat("x", 56))
		}
		request := txn.Request{
			ID:         txn.NewRequestID(time.Unix(1_800_000_000, 0), random.Uint64(), random.Uint64()),
			Conditions: []txn.Condition{{Kind: txn.IntegerAtLeast, Key: buyer + "balance", Integer: price}, {Kind: txn.Exists, Key: seller + item}},
			Operations: []txn.Operation{
				{Kind: txn.Add, Key: buyer + "balance", Delta: -price}, {Kind: txn.Add, Key: seller + "balance", Delta: price}, {Kind: txn.Move, Key: seller + item, Target: buyer + item},
			},
		}
		for range random.IntN(3) {
			request.Operations = append(request.Operations, txn.Operation{Kind: txn.Put, Key: fmt.Sprint("receipt/", random.Uint32()), Value: make([]byte, 64)})
		}
		var plan txn.Plan
		planner.BuildPlan(&plan, &request, layout)
		reports := make([]txn.Report, len(plan.Groups))
		for participant := range plan.Groups {
			a := &tradeAttempt{body: plan.AppendProgram(nil, participant), input: txn.ReportInput{WriteVersion: version}, reports: reports}
			require.NoError(b, a.program.Decode(a.body))
			for index, key := range a.program.Keys {
				if value := prior[key.Key]; a.program.IsLocal(index) {
					a.input.Keys = append(a.input.Keys, txn.KeyState{Value: value, Version: uint64(min(len(value), 1)) * (version - random.Uint64N(1<<36))})
				}
			}
			reports[participant], attempts = evaluation.BuildReport(&a.program, &a.input), append(attempts, a)
		}
	}
	return attempts
}

// BenchmarkAttempt measures each step that a replica takes for an attempt. The attempts are too many for the branch predictor.
func BenchmarkAttempt(b *testing.B) {
	attempts := generateAttempts(b, 2000)
	var program txn.Program
	var evaluation txn.Evaluation
	for _, step := range []struct {
		name string
		run  func(*tradeAttempt) (isValid bool)
	}{
		{"decode", func(a *tradeAttempt) bool { return program.Decode(a.body) == nil }},
		{"validate", func(a *tradeAttempt) bool { return a.program.ValidateSteps() == nil }},
		{"report", func(a *tradeAttempt) bool { return len(evaluation.BuildReport(&a.program, &a.input)) > 1 }},
		{"evaluate", func(a *tradeAttempt) bool {
			return evaluation.Run(&a.program, a.reports, a.input.Keys) == txn.VerdictEvaluated && evaluation.Written[0]
		}},
	} {
		b.Run(step.name, func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				if a := attempts[index%len(attempts)]; !step.run(a) {
					b.Fatalf("the step fails for the program %x", a.body)
				}
			}
		})
	}
}
