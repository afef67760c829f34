package admin

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc"

	"github.com/forestamp/forestamp/internal/txn"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// maxListedIDCount bounds RequestSet.Ids, which every peer handshake carries. At
// the bound, BeforeMs rises to cover the lowest ID, so a set never loses a member.
const maxListedIDCount = 1024

// CheckRequestSet returns an error unless set is nil or well-formed.
func CheckRequestSet(set *adminv1.RequestSet) error {
	for index, id := range set.GetIds() {
		if len(id) != len(txn.RequestID{}) || index > 0 && bytes.Compare(set.Ids[index-1], id) >= 0 {
			return fmt.Errorf("request ID %d of the set is %x, expected 16 bytes in ascending order", index, id)
		}
	}
	return nil
}

// ContainsRequestID reports whether id is in set, which may be nil.
func ContainsRequestID(set *adminv1.RequestSet, id txn.RequestID) bool {
	_, isListed := slices.BinarySearchFunc(set.GetIds(), id[:], bytes.Compare)
	return isListed || id.GetCreationTime().Milliseconds() < set.GetBeforeMs()
}

// MergeRequestSets returns a new superset of the union of sets, which may be nil.
func MergeRequestSets(sets ...*adminv1.RequestSet) *adminv1.RequestSet {
	merged := new(adminv1.RequestSet)
	for _, set := range sets {
		merged.BeforeMs = max(merged.BeforeMs, set.GetBeforeMs())
	}
	for _, set := range sets {
		for _, id := range set.GetIds() {
			AddRequestID(merged, txn.RequestID(id))
		}
	}
	return merged
}

// AddRequestID makes set a superset of its union with id.
func AddRequestID(set *adminv1.RequestSet, id txn.RequestID) {
	if ContainsRequestID(set, id) {
		return
	}
	index, _ := slices.BinarySearchFunc(set.Ids, id[:], bytes.Compare)
	if set.Ids = slices.Insert(set.Ids, index, slices.Clone(id[:])); len(set.Ids) > maxListedIDCount {
		getMilliseconds := func(id []byte) int64 { return txn.RequestID(id).GetCreationTime().Milliseconds() }
		set.BeforeMs = getMilliseconds(set.Ids[0]) + 1
		set.Ids = slices.DeleteFunc(set.Ids, func(id []byte) bool { return getMilliseconds(id) < set.BeforeMs })
	}
}

// ExpireRequests makes every node of cluster clusterID refuse the writes with an ID in requests.
// It returns the highest BeforeMs of the nodes' merged sets, which can exceed that of every set in the merge.
//
// Like AdvanceRestore, it repeats the request until that changes no node.
func (c *ClusterClient) ExpireRequests(ctx context.Context, clusterID string, requests *adminv1.RequestSet) (int64, error) {
	limits, isChanged := make([]int64, len(c.clients)), make([]bool, len(c.clients))
	for {
		err := c.callNodes(func(index int, client *Client) error {
			ctx, cancel := context.WithTimeout(ctx, connectTimeout)
			defer cancel()
			response, err := client.ExpireRequests(ctx, &adminv1.ExpireRequestsRequest{ClusterId: clusterID, Requests: requests}, grpc.WaitForReady(true))
			limits[index], isChanged[index] = max(response.GetBeforeMs(), requests.GetBeforeMs()), response.GetIsChanged()
			return err
		})
		if err != nil || !slices.Contains(isChanged, true) {
			return slices.Max(limits), err
		}
	}
}
