package etcdpeer

import (
	"context"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/tools/clienttxn"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// singleGroup makes one report cover all keys of a plan.
var singleGroup = topology.Layout{RegionCount: 1, GroupCount: 1, ShardCount: 1}

// committer runs Forestamp transactions on one etcd member. It implements
// load.Committer; a key's version is its modification revision.
//
// etcd has no arithmetic, so a write is optimistic, in the cheapest form that is
// still strictly serializable: read the keys from the local member without
// consensus, evaluate the request here, and commit its effect in one etcd
// transaction that compares the revisions. If they have changed, that
// transaction returns the new values, and the next attempt follows at once.
type committer struct {
	store pb.KVClient
	// timeout bounds all attempts of a request together.
	timeout time.Duration
}

func (c *committer) CommitAsync(transaction *client.Txn, callback func(*client.Result, error)) {
	request := clienttxn.GetRequest(transaction)
	plan := new(txn.Plan)
	new(txn.Planner).BuildPlan(plan, &txn.Request{Conditions: slices.Clone(request.Conditions), Operations: slices.Clone(request.Operations)}, singleGroup)
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), c.timeout)
		defer cancel()
		callback(c.commitPlan(ctx, plan))
	}()
}

func (c *committer) commitPlan(ctx context.Context, plan *txn.Plan) (*client.Result, error) {
	var delivery client.Delivery
	newError := func(err error, outcomeUnknown bool) error {
		return &client.Error{Code: client.CodeUnavailable, Message: err.Error(), OutcomeUnknown: outcomeUnknown, Delivery: delivery}
	}
	// A request that needs no value starts from the guess that its keys are absent.
	state := txn.ReportInput{Keys: make([]txn.KeyState, len(plan.Keys))}
	if plan.ReadOnly || slices.ContainsFunc(plan.Keys, func(use txn.KeyUse) bool { return use.Need != txn.NeedVersion }) {
		response, err := c.store.Txn(ctx, &pb.TxnRequest{Success: listReads(plan, !plan.ReadOnly)})
		if err != nil {
			return nil, newError(err, false)
		}
		state = parseState(plan, response)
	}
	for ; ; delivery.RetryCount++ {
		state.WriteVersion = 1 // A placeholder for the revision of the commit.
		result, evaluation, err := plan.Evaluate(&state)
		if err != nil {
			return nil, newError(err, false)
		}
		if plan.ReadOnly {
			return clienttxn.NewResult(result, client.Delivery{}), nil
		}
		request := newCommitRequest(plan, state.Keys, evaluation)
		response, err := c.store.Txn(ctx, request)
		if err != nil { // etcd has no request IDs, so a retry could apply the write twice.
			return nil, newError(err, len(request.Success) > 0)
		}
		if response.Succeeded {
			for i, written := range evaluation.Written {
				if written && result.Versions[i].After != 0 {
					result.Versions[i].After = uint64(response.Header.Revision)
				}
			}
			return clienttxn.NewResult(result, delivery), nil
		}
		state = parseState(plan, response)
	}
}

// newCommitRequest returns the transaction that applies evaluation if the keys
// still have the states in prior. For a rejection it only confirms those states.
func newCommitRequest(plan *txn.Plan, prior []txn.KeyState, evaluation *txn.Evaluation) *pb.TxnRequest {
	request := &pb.TxnRequest{Failure: listReads(plan, false)}
	for i, use := range plan.Keys {
		key := []byte(use.Key)
		request.Compare = append(request.Compare, &pb.Compare{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: int64(prior[i].Version)}})
		switch {
		case !evaluation.Written[i]:
		case evaluation.After[i].Version == 0:
			request.Success = append(request.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key}}})
		default:
			request.Success = append(request.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: evaluation.After[i].Value}}})
		}
	}
	return request
}

// listReads returns one read for each key of plan, then one for each scan.
func listReads(plan *txn.Plan, allowStale bool) []*pb.RequestOp {
	var reads []*pb.RequestOp
	addRead := func(read *pb.RangeRequest) {
		read.Serializable = allowStale
		reads = append(reads, &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: read}})
	}
	for _, use := range plan.Keys {
		addRead(&pb.RangeRequest{Key: []byte(use.Key)})
	}
	for _, use := range plan.Scans {
		scan := &plan.Operations[use.Operation]
		// Keys are UTF-8, which never contains the byte 0xff.
		addRead(&pb.RangeRequest{Key: []byte(max(scan.Key, scan.Target+"\x00")), RangeEnd: []byte(scan.Key + "\xff"), Limit: int64(scan.Limit)})
	}
	return reads
}

// parseState converts the responses to listReads.
func parseState(plan *txn.Plan, response *pb.TxnResponse) txn.ReportInput {
	state := txn.ReportInput{Keys: make([]txn.KeyState, len(plan.Keys))}
	for i, element := range response.Responses {
		read := element.GetResponseRange()
		scan := txn.ScanResult{More: read.More}
		for _, row := range read.Kvs {
			scan.Rows = append(scan.Rows, txn.Row{Key: string(row.Key), Value: row.Value, Version: uint64(row.ModRevision)})
		}
		if i >= len(plan.Keys) {
			state.Scans = append(state.Scans, scan)
		} else if len(scan.Rows) > 0 {
			state.Keys[i] = txn.KeyState{Value: scan.Rows[0].Value, Version: scan.Rows[0].Version}
		}
	}
	return state
}
