package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/forestamp/forestamp/internal/tools/bench/audit"
	"github.com/forestamp/forestamp/internal/tools/bench/bulk"
	"github.com/forestamp/forestamp/internal/tools/bench/load"
	"github.com/forestamp/forestamp/internal/tools/progress"
)

// statePollInterval is how often a generator checks whether generator 0 has recovered the saved state.
const statePollInterval = time.Second

// LoadData writes the driver's share of the data, unless it can reuse it, and prepares the generator.
func (d *Driver) LoadData(ctx context.Context) error {
	isLoaded, err := d.adoptSavedState(ctx)
	if err != nil {
		return fmt.Errorf("reuse the data: %w", err)
	}
	var preparation sync.WaitGroup
	preparation.Go(func() { d.generator = load.NewGenerator(d.Config) })
	if !isLoaded {
		err = d.writeInitialData(ctx)
	}
	if preparation.Wait(); err != nil {
		return fmt.Errorf("load data: %w", err)
	}
	growHeap(d.generator.GetPeakRate())
	return nil
}

func (d *Driver) writeInitialData(ctx context.Context) error {
	session, started, valueBytes := d.Session, time.Now(), d.Dataset.GetValueBytes(d.Share)
	if d.ReusesData { // Its history is checked without the initial writes, like that of the later runs.
		session = session.WithoutHistory()
	}
	d.Progress.Printf("loading %d keys", (len(d.Dataset.InitialBalances)+len(d.Dataset.InitialOwners))/d.Share.Count)
	meter := progress.Start(d.Progress.output, "loading", valueBytes)
	err := session.LoadData(ctx, d.Dataset, d.Share, meter)
	if meter.Stop(); err == nil {
		megabytes := float64(meter.GetByteCount()) / 1e6
		d.Progress.Printf("loaded %.1f MB of values at %.1f MB/s", megabytes, megabytes/time.Since(started).Seconds())
	}
	return err
}

// adoptSavedState makes the state that earlier runs have left the driver's dataset, and reports
// whether there is one.
func (d *Driver) adoptSavedState(ctx context.Context) (bool, error) {
	for d.ReusesData {
		state, err := d.Session.ReadState(ctx, d.Dataset)
		switch {
		case err != nil || state == nil:
			return false, err
		case state.ChunkCount > 0:
			d.Progress.Printf("reusing the loaded data; this is run %d on it", state.RunCount+1)
			changes, err := d.Session.ReadChanges(ctx, d.Dataset, state)
			if err == nil {
				d.Dataset, err = d.Dataset.ApplyChanges(changes, state.RunCount)
			}
			return true, err
		case d.Share.Index == 0:
			err = d.recoverSavedState(ctx, state)
		default:
			err = load.SleepUntil(ctx, time.Now().Add(statePollInterval))
		}
		if err != nil {
			return false, err
		}
	}
	return false, nil
}

func (d *Driver) recoverSavedState(ctx context.Context, state *bulk.SavedState) error {
	d.Progress.Printf("reading all accounts, because the previous run on this data did not save its outcome")
	d.waitForAbandonedTrades(ctx)
	auditor := audit.Auditor{Session: d.Session.WithoutHistory(), Dataset: d.Dataset, Findings: &audit.Findings{}}
	ledger, err := auditor.ReadLedger(ctx)
	if err != nil {
		return err
	}
	for _, invariant := range auditor.Findings.GetInvariants() {
		if !invariant.OK {
			return fmt.Errorf("it violates the invariant %q: %s", invariant.Name, invariant.Examples[0])
		}
	}
	return d.Session.WriteState(ctx, d.Dataset, state.RunCount, ledger.EncodeChanges(d.Dataset))
}

// BeginRun records that reusable data is about to change. Generator 0 calls it once every
// generator has returned from LoadData.
func (d *Driver) BeginRun(ctx context.Context) error {
	if !d.ReusesData {
		return nil
	}
	state, err := d.Session.ReadState(ctx, d.Dataset)
	if err != nil {
		return err
	}
	if d.runCount = 1; state != nil {
		d.runCount += state.RunCount
	}
	return d.Session.WriteState(ctx, d.Dataset, d.runCount, nil)
}

// saveState records the state that the trades of ledger must have left, so that a later run starts
// from it. That run's final read then also checks them.
func (d *Driver) saveState(ctx context.Context, ledger *audit.Ledger) error {
	if len(ledger.UnknownTrades) > 0 {
		d.waitForAbandonedTrades(ctx)
		if err := (&audit.Auditor{Session: d.Session, Dataset: d.Dataset}).ResolveByOwners(ctx, ledger); err != nil {
			return err
		}
	}
	return d.Session.WriteState(ctx, d.Dataset, d.runCount, ledger.EncodeChanges(d.Dataset))
}

// waitForAbandonedTrades precedes a read of many transactions, during which no trade may be in flight.
func (d *Driver) waitForAbandonedTrades(ctx context.Context) {
	_ = load.SleepUntil(ctx, time.Now().Add(d.Dataset.Scenario.Client.Timeout.ToDuration()+time.Second))
}
