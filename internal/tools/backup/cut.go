package backup

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/state"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

const (
	// DefaultLease is a suitable time for a cut to outlive the last command that uses it.
	DefaultLease = time.Hour

	probeTimeout = 3 * time.Second
	// readinessTimeout outlasts a brief stall of a whole group.
	readinessTimeout   = 10 * time.Second
	maxRenewalInterval = time.Minute
	// After maxIncompleteCutCount cuts with too few holders, one holder in each group suffices.
	maxIncompleteCutCount = 2
)

// Cluster is the source of a backup or the target of a restore.
type Cluster struct {
	Status *adminv1.ClusterStatus
	TLS    *tls.Config
	// staleStatusErr is set if a group that Status lists as joining may have had shards in the cut.
	staleStatusErr error
}

var errTooFewHolders = errors.New("too few replicas hold the state")

// listReplicas returns the nodes of group, beginning with the one in the region of the status's reporter.
// A group that is joining or removed has none, and no shard.
func (c Cluster) listReplicas(group int) []*adminv1.Member {
	if !admin.GetLayout(c.Status).IsGroupActive(group) {
		return nil
	}
	regionCount := len(c.Status.Regions)
	region := max(slices.IndexFunc(c.Status.Members, func(member *adminv1.Member) bool { return member.Name == c.Status.Reporter }), 0) % regionCount
	replicas := slices.DeleteFunc(slices.Clone(c.Status.Members), func(member *adminv1.Member) bool { return int(member.Group) != group })
	return slices.Concat(replicas[region:], replicas[:region])
}

// probeNodes returns the status of each of members, or nil for one that does not answer soon.
func (c Cluster) probeNodes(ctx context.Context, members []*adminv1.Member) ([]*adminv1.NodeStatus, error) {
	clients, err := admin.DialCluster(c.Status.ClusterId, members, c.TLS)
	if err != nil {
		return make([]*adminv1.NodeStatus, len(members)), err
	}
	defer clients.Close()
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return clients.GetStatuses(ctx)
}

// listReadyReplicas returns those of listReplicas that are ready, for each active group. It asks the nodes
// itself, because c.Status may be stale and does not show which of them this process can reach.
// It waits up to readinessTimeout for every group to have one, and for the voting replicas that are unavailable.
// After a stall those return at different times, and a cut that only the first one holds cannot be verified.
func (c Cluster) listReadyReplicas(ctx context.Context) ([][]*adminv1.Member, error) {
	for deadline := time.Now().Add(readinessTimeout); ; time.Sleep(readinessTimeout / 50) {
		if groups, isAnyReturning, err := c.probeReadyReplicas(ctx); err == nil && !isAnyReturning || ctx.Err() != nil || time.Now().After(deadline) {
			return groups, err
		}
	}
}

func (c Cluster) probeReadyReplicas(ctx context.Context) (groups [][]*adminv1.Member, isAnyReturning bool, _ error) {
	statuses, probeErr := c.probeNodes(ctx, c.Status.Members)
	for group := range admin.GetLayout(c.Status).ListActiveGroups() {
		var ready []*adminv1.Member
		for _, member := range c.listReplicas(group) {
			node := statuses[slices.Index(c.Status.Members, member)]
			switch nodeState := admin.GetState(node); {
			case node == nil || node.ClusterId != c.Status.ClusterId || node.Name != member.Name:
			case node.Ready || nodeState == admin.StateRestoring:
				ready = append(ready, member)
			case node.Voting && nodeState == admin.StateUnavailable:
				isAnyReturning = true
			}
		}
		if groups = append(groups, ready); len(ready) == 0 {
			return nil, false, errors.Join(fmt.Errorf(`group %d has no ready replica; see "forestamp status"`, group), probeErr)
		}
	}
	return groups, isAnyReturning, nil
}

// chooseCut returns listReadyReplicas, and a future slot that follows every acknowledged transaction.
func (c Cluster) chooseCut(ctx context.Context) ([][]*adminv1.Member, state.Slot, error) {
	return c.querySlot(ctx, (*admin.ClusterClient).ChooseExportSlot)
}

// slotQuery derives a slot from one replica of each group.
type slotQuery func(*admin.ClusterClient, context.Context) (state.Slot, error)

// querySlot returns listReadyReplicas and the result of query. After a replica's failure it asks those of the next region.
func (c Cluster) querySlot(ctx context.Context, query slotQuery) ([][]*adminv1.Member, state.Slot, error) {
	for attempt, deadline := 0, time.Now().Add(retryTimeout); ; attempt++ {
		groups, err := c.listReadyReplicas(ctx)
		if err != nil {
			return nil, 0, err
		}
		var members []*adminv1.Member
		for _, replicas := range groups {
			members = append(members, replicas[attempt%len(replicas)])
		}
		if slot, err := c.chooseSlot(ctx, members, query); err == nil || status.Code(err) == codes.PermissionDenied || ctx.Err() != nil || time.Now().After(deadline) {
			return groups, slot, err
		}
		time.Sleep(retryInterval)
	}
}

func (c Cluster) chooseSlot(ctx context.Context, members []*adminv1.Member, query slotQuery) (state.Slot, error) {
	clients, err := admin.DialCluster(c.Status.ClusterId, members, c.TLS)
	if err != nil {
		return 0, err
	}
	defer clients.Close()
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	return query(clients, ctx)
}

// PrepareCut makes every ready replica hold its state as of one future slot for lease, and returns that slot.
func (c Cluster) PrepareCut(ctx context.Context, lease time.Duration) (state.Slot, error) {
	return c.prepareCut(ctx, lease)
}

// prepareCut is PrepareCut, and leaves a c.Status whose active groups own each shard of the cut exactly once.
func (c *Cluster) prepareCut(ctx context.Context, lease time.Duration) (state.Slot, error) {
	if restore := admin.GetClusterRestore(c.Status); admin.IsRestoring(restore) {
		return 0, errors.New(admin.DescribeRestore(restore))
	}
	incompleteCount := 0
	// The random delay separates commands that have chosen the same slot.
	for deadline := time.Now().Add(retryTimeout); ; time.Sleep(rand.N(retryInterval)) {
		_ = c.RefreshStatus(ctx) // With outdated groups, holdNextCut fails.
		// A pause between the choice of the slot and the request makes replicas miss the slot, and one holder cannot be verified.
		minHolderCount, isLast := 1, time.Now().After(deadline)
		if incompleteCount < maxIncompleteCutCount && !isLast {
			minHolderCount = min(len(c.Status.Regions), 2)
		}
		switch slot, err := c.holdNextCut(ctx, lease, minHolderCount); {
		case err == nil:
			c.staleStatusErr = nil
			return slot, nil
		case isLast || ctx.Err() != nil:
			return 0, err
		case errors.Is(err, admin.ErrSlotInUse) || errors.Is(err, errOwnersDisagree):
		case errors.Is(err, errTooFewHolders) && incompleteCount < maxIncompleteCutCount:
			incompleteCount++
		default:
			return 0, err
		}
	}
}

// holdNextCut fails if any replica has the slot in use, because the first backup to finish would release the other's cut.
func (c Cluster) holdNextCut(ctx context.Context, lease time.Duration, minHolderCount int) (state.Slot, error) {
	groups, slot, err := c.chooseCut(ctx)
	if err != nil {
		return 0, err
	}
	defer c.startLeaseRenewal(ctx, slot, lease)() // The wait for one replica may outlast the lease of the others.
	replicas := slices.Concat(groups...)
	isHeld, err := c.holdCut(ctx, replicas, admin.CutTimeout, &adminv1.HoldCutRequest{Slot: uint64(slot), LeaseS: uint32(lease.Seconds()), IsNew: true})
	var holders []*adminv1.Member
	holderCounts := map[uint32]int{}
	for index := range isHeld {
		if isHeld[index] {
			holders = append(holders, replicas[index])
			holderCounts[replicas[index].Group]++
		}
	}
	if index := slices.IndexFunc(replicas, func(replica *adminv1.Member) bool { return holderCounts[replica.Group] < minHolderCount }); index >= 0 {
		group := replicas[index].Group
		err = errors.Join(fmt.Errorf("%w at slot %d: %d of group %d, expected %d", errTooFewHolders, slot, holderCounts[group], group, minHolderCount), err)
	} else if !errors.Is(err, admin.ErrSlotInUse) {
		if _, err = c.listShardsByGroup(ctx, slot); err == nil {
			err = c.checkNoRestore(ctx, holders, slot)
		}
		if err == nil {
			return slot, nil
		}
	}
	c.setLease(context.WithoutCancel(ctx), holders, slot, 0)
	return 0, err
}

// checkNoRestore fails if the cut at slot, which holders have reached, may hold a part of a restore.
// Every node is restoring before the first row is loaded, so the status of any holder shows that.
func (c Cluster) checkNoRestore(ctx context.Context, holders []*adminv1.Member, slot state.Slot) error {
	statuses, err := c.probeNodes(ctx, holders)
	if !slices.ContainsFunc(statuses, func(node *adminv1.NodeStatus) bool { return node != nil }) {
		return errors.Join(errTooFewHolders, err)
	}
	var restore *adminv1.Restore
	for _, node := range statuses {
		restore = admin.MergeRestores(restore, node.GetRestore())
	}
	if admin.IsRestoring(restore) {
		return errors.New(admin.DescribeRestore(restore))
	} else if uint64(slot) < restore.GetEndSlot() {
		return fmt.Errorf("the restore of backup %s has ended at slot %d, after the cut at slot %d; repeat the command", restore.BackupId, restore.EndSlot, slot)
	}
	return nil
}

func (c Cluster) holdCut(ctx context.Context, members []*adminv1.Member, timeout time.Duration, request *adminv1.HoldCutRequest) ([]bool, error) {
	clients, err := admin.DialCluster(c.Status.ClusterId, members, c.TLS)
	if err != nil {
		return nil, err
	}
	defer clients.Close()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return clients.HoldCut(ctx, request)
}

// setLease makes those of members that hold the cut at slot, and answer, release it after lease.
// It reports whether there is any.
func (c Cluster) setLease(ctx context.Context, members []*adminv1.Member, slot state.Slot, lease time.Duration) bool {
	isHeld, _ := c.holdCut(ctx, members, probeTimeout, &adminv1.HoldCutRequest{Slot: uint64(slot), LeaseS: uint32(lease.Seconds())})
	return slices.Contains(isHeld, true)
}

// startLeaseRenewal keeps the cut at slot until stop is called. It includes the groups of other hosts, which may start later.
func (c Cluster) startLeaseRenewal(ctx context.Context, slot state.Slot, lease time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var renewer sync.WaitGroup
	renewer.Go(func() {
		for ticks := time.Tick(min(lease/4, maxRenewalInterval)); ctx.Err() == nil; {
			c.setLease(ctx, c.Status.Members, slot, lease)
			select {
			case <-ticks:
			case <-ctx.Done():
			}
		}
	})
	return func() {
		cancel()
		renewer.Wait()
	}
}
