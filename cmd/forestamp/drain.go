package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/internal/server/admin"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

const (
	// admissionTimeout is how long a node may take to become healthy after its drain is canceled.
	admissionTimeout = 10 * time.Second
	// unreachableDrainTimeout applies to a node that its peers do not reach either.
	unreachableDrainTimeout = 2 * time.Second
	maxRestartLease         = 24 * time.Hour
)

// drainFlags holds the parameters of one drain.
type drainFlags struct {
	*connectFlags
	isCancel, isForced   bool
	timeout, wait, lease time.Duration
}

func newDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drain NODE",
		Short: "Move clients away from a node, if it is safe to restart",
		Long: `Make a node refuse new requests, so that clients use the other nodes of its region,
and wait until it has none in flight. The node keeps voting. The drain lasts until
--cancel or a restart. SIGTERM drains a node too, without any check.

The node first takes the restart lease of its group and its region, and holds it
until it is healthy again. The command refuses if another node holds either, or if
another replica of the group is not healthy. The node itself may be unhealthy or down.

Exit codes:
  0  the node may be stopped
  1  invalid input or another error
  3  refused: stopping the node now is not safe`,
		Example: `  forestamp drain eu-3 --wait 1h && systemctl restart forestamp@eu-3`,
		Args:    cobra.ExactArgs(1),
	}
	f, flags := &drainFlags{connectFlags: addConnectFlags(command)}, command.Flags()
	flags.BoolVar(&f.isCancel, "cancel", false, "admit requests again, which also ends the lease")
	flags.BoolVar(&f.isForced, "force", false, "drain without the check and the lease")
	flags.DurationVar(&f.timeout, "timeout", time.Minute, "time that the node has to finish its requests")
	flags.DurationVar(&f.wait, "wait", 0, "wait up to this long for the restart to become safe")
	flags.DurationVar(&f.lease, "lease", 10*time.Minute, "time after which the lease expires, and only the node's state holds back others")
	command.MarkFlagsMutuallyExclusive("cancel", "force", "wait")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if f.lease < time.Second || f.lease > maxRestartLease {
			return fmt.Errorf("--lease is %v, expected 1s to %v", f.lease, maxRestartLease)
		}
		outcome, err := f.retryDrain(command.Context(), arguments[0], command.ErrOrStderr())
		if _, isRefused := errors.AsType[admin.UnsafeRestartError](err); isRefused {
			return fmt.Errorf("stopping node %s is not safe: %w\nuse --wait, or --force to drain it regardless", arguments[0], err)
		}
		if err == nil {
			_, err = fmt.Fprintf(command.OutOrStdout(), "Node %s %s.\n", arguments[0], outcome)
		}
		return err
	}
	return command
}

// retryDrain returns the end of the sentence that describes the node after the command.
func (f *drainFlags) retryDrain(ctx context.Context, name string, progress io.Writer) (outcome string, err error) {
	const progressInterval = 10 * time.Second
	var printedAt time.Time
	for deadline := time.Now().Add(f.wait); ; time.Sleep(statusPollInterval) {
		var cluster *adminv1.ClusterStatus
		if cluster, err = f.getClusterStatus(ctx); err == nil {
			target, nameError := admin.FindMember(cluster, name)
			if nameError != nil {
				return "", nameError
			}
			outcome, err = f.drainMember(ctx, cluster, target)
		}
		if err == nil || status.Code(err) == codes.PermissionDenied || ctx.Err() != nil || !time.Now().Before(deadline) {
			return outcome, err
		}
		if time.Since(printedAt) > progressInterval {
			printedAt = time.Now()
			_, _ = fmt.Fprintln(progress, "Waiting:", err)
		}
	}
}

func (f *drainFlags) drainMember(ctx context.Context, cluster *adminv1.ClusterStatus, target *adminv1.Member) (outcome string, err error) {
	node, err := f.dialMembers(cluster.ClusterId, []*adminv1.Member{target})
	if err != nil {
		return "", err
	}
	defer node.Close()
	switch {
	case f.isCancel:
		if err := sendDrain(ctx, node, true, f.timeout); err != nil {
			return "", err
		}
		ctx, cancel := context.WithTimeout(ctx, admissionTimeout)
		defer cancel()
		if err := node.WaitUntilRestartLeaseEnds(ctx); err != nil {
			return fmt.Sprint("is not drained, but is not healthy: ", err), nil
		}
		return "admits requests", nil
	case f.isForced || admin.GetState(target.Status) == admin.StateUninitialized || target.Status.GetRemoved(): // Such a node counts for no group.
		return "is drained", sendDrain(ctx, node, false, f.timeout)
	}
	return f.drainUnderLease(ctx, cluster, target, node)
}

func (f *drainFlags) drainUnderLease(ctx context.Context, cluster *adminv1.ClusterStatus, target *adminv1.Member, node *admin.ClusterClient) (outcome string, err error) {
	member, err := admin.SelectLeaseCoordinator(cluster, target)
	if err != nil {
		return "", err
	}
	coordinator, err := f.dialMembers(cluster.ClusterId, []*adminv1.Member{member})
	if err != nil {
		return "", err
	}
	defer coordinator.Close()
	if err := coordinator.AcquireRestartLease(ctx, target.Name, f.lease); err != nil {
		return "", err
	}
	outcome = "is drained, and holds the restart lease"
	if target.Status != nil {
		err = sendDrain(ctx, node, false, f.timeout)
	} else if sendDrain(ctx, node, false, unreachableDrainTimeout) != nil {
		outcome = "is unreachable, and holds the restart lease"
	}
	if err != nil {
		return "", err
	}
	// Until it was drained, the node could become healthy and end the lease.
	if err := coordinator.AcquireRestartLease(ctx, target.Name, f.lease); err != nil {
		if !target.Status.GetDraining() {
			err = errors.Join(err, sendDrain(context.WithoutCancel(ctx), node, true, admissionTimeout))
		}
		return "", err
	}
	if len(cluster.Regions) == 1 {
		outcome += fmt.Sprintf(". It is the only replica, so group %d commits nothing while it is stopped", target.Group)
	}
	return outcome, nil
}

func sendDrain(ctx context.Context, node *admin.ClusterClient, isCancel bool, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return node.DrainNodes(ctx, &adminv1.DrainRequest{Cancel: isCancel})
}
