// Package bench runs a scenario against a cluster: it loads the data, generates
// the load, and audits the outcome. Its sub-packages hold the parts, and the
// kinds of cluster that it can drive.
package bench

import (
	"context"
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/forestamp/forestamp/internal/tools/bench/audit"
	"github.com/forestamp/forestamp/internal/tools/bench/bulk"
	"github.com/forestamp/forestamp/internal/tools/bench/load"
	"github.com/forestamp/forestamp/internal/tools/bench/report"
	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
	"github.com/forestamp/forestamp/internal/tools/bench/summary"
	"github.com/forestamp/forestamp/internal/tools/bench/workload"
	"github.com/forestamp/forestamp/internal/tools/history"
)

// Driver performs the part of one run that falls to one process. After LoadData and
// BeginRun, its methods are called in the order in which they are declared.
type Driver struct {
	load.Config
	Session  *bulk.Session
	Progress *Progress
	// SkipVerification omits the final read; the invariants are then not verified.
	SkipVerification bool
	// ReusesData starts from the state that earlier runs have left, and leaves one for later runs.
	ReusesData bool

	runCount  uint64 // On the reused data, this one included.
	generator *load.Generator
	cpuTime   time.Duration
	// omittedDuration is the part of the measured load that an abort prevented.
	omittedDuration time.Duration
}

// Contribution is what one process knows at the end of its load.
type Contribution struct {
	Summary    *summary.Summary
	Ledger     *audit.Ledger
	Invariants []audit.Invariant
	CPUTime    time.Duration
}

// GenerateLoad runs the warm-up and the load, whose time 0 is start, and waits
// for the outcome of every request.
func (d *Driver) GenerateLoad(ctx context.Context, start time.Time) {
	defer tuneRuntime(d.generator.GetPeakRate())()
	duration := d.Dataset.Scenario.Duration.ToDuration()
	d.Progress.Printf("warming up for %v, then measuring for %v from Unix time %.3f", scenario.WarmUp, duration, float64(start.UnixMicro())/1e6)
	observing, stopObserving := context.WithCancel(ctx)
	var observers sync.WaitGroup
	observers.Go(func() { d.showLoadProgress(observing, start, duration) })
	observers.Go(func() {
		_ = load.SleepUntil(observing, start)
		before := getProcessCPUTime()
		_ = load.SleepUntil(observing, start.Add(duration))
		d.cpuTime = getProcessCPUTime() - before
		d.omittedDuration = min(max(time.Until(start.Add(duration)), 0), duration)
	})
	d.generator.Run(ctx, start)
	_ = load.SleepUntil(ctx, start.Add(duration)) // The last arrival can be much earlier.
	stopObserving()
	observers.Wait()
}

func getProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// logInterval is the number of seconds between progress lines outside a terminal.
const logInterval = 10

func (d *Driver) showLoadProgress(ctx context.Context, start time.Time, duration time.Duration) {
	bar := d.Progress.newBar(int64((scenario.WarmUp+duration)/time.Second) + 1)
	defer func() { _ = bar.Finish() }()
	var previousCount int64
	for elapsed := time.Second - scenario.WarmUp; elapsed <= duration && load.SleepUntil(ctx, start.Add(elapsed)) == nil; elapsed += time.Second {
		completedCount, failedCount := d.generator.GetProgress()
		state := fmt.Sprintf("time %3d s: %6d trades/s, %d without a result", elapsed/time.Second, completedCount-previousCount, failedCount)
		previousCount = completedCount
		bar.Describe(state)
		_ = bar.Add(1)
		if !d.Progress.isTerminal && elapsed%(logInterval*time.Second) == 0 {
			d.Progress.Printf("%s", state)
		}
	}
}

// GetContribution summarizes the samples.
func (d *Driver) GetContribution() *Contribution {
	contribution, sets := &Contribution{CPUTime: d.cpuTime, Summary: summary.New(d.Dataset.Scenario)}, d.generator.GetSampleSets()
	summaries := make([]*summary.Summary, len(sets))
	var findings audit.Findings
	var tasks sync.WaitGroup
	for index, samples := range sets {
		tasks.Go(func() {
			summaries[index] = summary.Summarize(d.Dataset, samples)
			audit.CheckReadsAfterCommits(samples, &findings)
		})
	}
	contribution.Ledger = audit.NewLedger(d.Dataset, d.generator.GetSamples())
	tasks.Wait()
	for _, added := range summaries {
		contribution.Summary.Merge(added)
	}
	contribution.Invariants = findings.GetInvariants()
	return contribution
}

// CheckReceipts reads back the receipts of the driver's trades, frees the
// samples, and returns its findings. It may also follow Conclude.
func (d *Driver) CheckReceipts(ctx context.Context) []audit.Invariant {
	defer func() { d.generator = nil }()
	if d.SkipVerification {
		return nil
	}
	d.Progress.Printf("reading the receipts")
	auditor := audit.Auditor{Session: d.Session, Dataset: d.Dataset, Findings: &audit.Findings{}}
	if err := auditor.CheckReceipts(ctx, d.generator.GetSamples()); err != nil {
		for _, name := range []string{audit.AppliedOnce, audit.CommitsPresent} {
			auditor.Findings.SetNotVerified(name, "generator %d could not read its receipts: %v", d.Share.Index, err)
		}
	}
	return auditor.Findings.GetInvariants()
}

// Conclude reads the final state, compares it with the contributions of all
// processes, and adds everything to measurements. contributions is indexed by
// Share.Index and has nil for a process that was lost, but not at index 0.
func (d *Driver) Conclude(ctx context.Context, contributions []*Contribution, measurements *report.Measurements) {
	findings, ledger := &measurements.Findings, contributions[0].Ledger
	measurements.OmittedDuration += d.omittedDuration
	var isShareLost func(workload.Item) bool
	for index, contribution := range contributions {
		if contribution == nil {
			isShareLost = func(item workload.Item) bool { return contributions[int(item)%len(contributions)] == nil }
			findings.SetLimitation(audit.AppliedOnce, "exact balances not checked, because the trades of a lost generator are unknown")
			findings.SetLimitation(audit.CommitsPresent, "checked only for the generators that were not lost")
			continue
		}
		measurements.Summary.Merge(contribution.Summary)
		measurements.GeneratorCPUTime += contribution.CPUTime
		findings.Merge(contribution.Invariants...)
		if index > 0 {
			ledger.Merge(contribution.Ledger)
		}
	}
	isStateKnown := isShareLost == nil
	if d.SkipVerification {
		for _, name := range append(stateInvariants, audit.Serializable, audit.EqualReplicas) {
			findings.SetNotVerified(name, "skipped on request")
		}
	} else {
		isStateKnown = d.checkState(ctx, ledger, isShareLost, findings) && isStateKnown
	}
	if d.ReusesData && isStateKnown {
		if err := d.saveState(ctx, ledger); err != nil {
			d.Progress.Printf("the next run must read all accounts, because this one could not save its outcome: %v", err)
		}
	}
	measurements.Summary.AddContests(d.Dataset, ledger.ContestedCommits)
}

// stateInvariants depend on the final read of the accounts.
var stateInvariants = []string{audit.MoneyConserved, audit.NonNegative, audit.SingleOwner, audit.AppliedOnce, audit.CommitsPresent}

// checkState reports whether it has read the whole state.
func (d *Driver) checkState(ctx context.Context, ledger *audit.Ledger, isShareLost func(workload.Item) bool, findings *audit.Findings) bool {
	d.Progress.Printf("reading the final state")
	if len(ledger.UnknownTrades) > 0 || isShareLost != nil {
		d.waitForAbandonedTrades(ctx)
	}
	auditor := audit.Auditor{Session: d.Session, Dataset: d.Dataset, Findings: findings}
	if err := auditor.CheckState(ctx, ledger, isShareLost); err != nil {
		for _, name := range stateInvariants {
			findings.SetNotVerified(name, "the final read of the accounts failed: %v", err)
		}
		return false
	}
	return true
}

// AddHistoryResult adds the return values of a history check to measurements.
func AddHistoryResult(measurements *report.Measurements, result *history.Report, err error) {
	if err != nil {
		measurements.Findings.SetNotVerified(audit.Serializable, "the history could not be checked: %v", err)
		return
	}
	measurements.CheckedCallCount += result.CallCount
	measurements.PartialCheckCount += result.PartialCheckCount
	if result.Violation != nil {
		measurements.Findings.AddViolation(audit.Serializable, "%v", result.Violation)
	}
}
