package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forestamp/forestamp/internal/protocol/divergence"
	"github.com/forestamp/forestamp/internal/state"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

const (
	// defaultChecksumStepDuration bounds the garbage that a step's cut pins, and the work that a failure repeats.
	defaultChecksumStepDuration = time.Minute
	checksumRetryInterval       = time.Second
	prioritizationTimeout       = 10 * time.Second
)

// ChecksumOptions configures ClusterClient.ContinueChecksums.
type ChecksumOptions struct {
	// StepDuration is the time after which a step hashes no further shard. 0 selects the default.
	StepDuration time.Duration
	// FinishStep, if not nil, follows each step that leaves the report incomplete. Its error ends the comparison.
	FinishStep func() error
}

// ComputeChecksums compares all shards of every node.
func (c *ClusterClient) ComputeChecksums(ctx context.Context) (*ChecksumReport, error) {
	report := new(ChecksumReport)
	return report, c.ContinueChecksums(ctx, report, ChecksumOptions{})
}

// ContinueChecksums completes report, which may be the zero value, in steps that each have a slot of their own. It returns as soon as one node fails
// in the first step, and retries a later one for CutTimeout, so that it outlasts a restart. After an error, report holds the finished steps.
func (c *ClusterClient) ContinueChecksums(ctx context.Context, report *ChecksumReport, options ChecksumOptions) error {
	if err := report.setMembers(c.members); err != nil {
		return err
	}
	var retryDeadline time.Time
	for hasFinishedStep := false; !report.IsComplete(); {
		err := c.runChecksumStep(ctx, report, cmp.Or(options.StepDuration, defaultChecksumStepDuration))
		if err != nil {
			if retryDeadline.IsZero() {
				retryDeadline = time.Now().Add(CutTimeout)
			}
			if !hasFinishedStep || time.Now().After(retryDeadline) || !sleepContext(ctx, checksumRetryInterval) {
				return err
			}
			continue
		}
		if hasFinishedStep, retryDeadline = true, (time.Time{}); options.FinishStep != nil && !report.IsComplete() {
			if err := options.FinishStep(); err != nil {
				return err
			}
		}
	}
	return nil
}

// PrioritizeDifferingShards passes the differing shards of report to the background comparison, which quarantines a replica
// that a majority contradicts. It calls every replica of their groups, because any may lead the next round.
func (c *ClusterClient) PrioritizeDifferingShards(ctx context.Context, report *ChecksumReport) error {
	ctx, cancel := context.WithTimeout(ctx, prioritizationTimeout)
	defer cancel()
	failures := make([]error, len(c.clients))
	var calls sync.WaitGroup
	for index, client := range c.clients {
		group := report.findGroup(c.members[index].Group)
		if group == nil || len(group.DifferingShards) == 0 {
			continue
		}
		request := new(adminv1.PrioritizeShardsRequest)
		for _, shard := range group.DifferingShards[:min(len(group.DifferingShards), maxNamedShardCount)] {
			request.Shards = append(request.Shards, uint32(shard))
		}
		calls.Go(func() {
			if _, err := client.PrioritizeShards(ctx, request); err != nil {
				failures[index] = fmt.Errorf("passing the differing shards to the background comparison: %w", c.describeError(index, err))
			}
		})
	}
	calls.Wait()
	return errors.Join(failures...)
}

// sleepContext returns false as soon as ctx ends.
func sleepContext(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}

// runChecksumStep hashes the next shards of each unfinished group at one future slot. After an error, report is unchanged.
func (c *ClusterClient) runChecksumStep(ctx context.Context, report *ChecksumReport, duration time.Duration) error {
	statuses, err := c.GetStatuses(ctx)
	if err != nil {
		return err
	}
	for index, status := range statuses {
		if !status.Ready && status.GetCatchUp().GetSnapshotBytes() > 0 { // The progress outlasts the installation by up to 2 s.
			return fmt.Errorf("node %s has no current state until its snapshot is installed%s", c.members[index].Name, describeCatchUp(status.CatchUp))
		}
	}
	step := checksumStep{slot: ChooseCutSlot(statuses...), responses: make([]*adminv1.ComputeChecksumResponse, len(c.members))}
	calls, callContext := errgroup.WithContext(ctx)
	for index, client := range c.clients {
		if group := report.findGroup(c.members[index].Group); !group.IsComplete {
			calls.Go(func() (err error) {
				request := &adminv1.ComputeChecksumRequest{Slot: uint64(step.slot), FirstShard: uint32(group.NextShard), DurationMs: uint32(duration.Milliseconds())}
				if step.responses[index], err = client.ComputeChecksum(callContext, request); err == nil && len(step.responses[index].ShardChecksums) == 0 {
					err = fmt.Errorf("no checksum of shard %d: the node runs another release, so run this command with the node's binary", group.NextShard)
				}
				return c.describeError(index, err)
			})
		}
	}
	if err := calls.Wait(); err != nil {
		return err
	}
	if slices.ContainsFunc(report.Groups, func(group GroupChecksum) bool { return len(report.compareStep(group, step).differingShards) > 0 }) {
		// A replica knows only after a delay that it may have copied a difference.
		sleepContext(ctx, divergence.ReportTimeout)
		if statuses, err = c.GetStatuses(ctx); err != nil {
			return err
		}
		for _, status := range statuses {
			step.firstCopiedSlots = append(step.firstCopiedSlots, state.Slot(status.GetFirstCopiedSlot()))
		}
	}
	report.addStep(step)
	return nil
}
