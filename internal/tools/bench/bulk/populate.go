package bulk

import (
	"cmp"
	"context"
	"slices"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/tools/bench/workload"
)

// LoadData writes the accounts of share and all their initial items. It calls
// reportProgress, concurrently, with the number of keys of each written batch.
func (s *Session) LoadData(ctx context.Context, dataset *workload.Dataset, share workload.Share, reportProgress func(keyCount int)) error {
	group, ctx := NewGroup(ctx)
	// A batch holds keys of one replica group, so that its replicas need no other group's report.
	type batch struct {
		transaction client.Txn
		byteCount   int
	}
	batches := map[int]*batch{}
	sendBatch := func(replicaGroup int) {
		transaction := &batches[replicaGroup].transaction
		delete(batches, replicaGroup)
		group.Go(func() error {
			_, err := s.CommitAndRecord(ctx, transaction)
			reportProgress(len(transaction.Operations))
			return err
		})
	}
	for _, key := range listKeys(dataset, share) {
		if ctx.Err() != nil {
			return cmp.Or(group.Wait(), context.Cause(ctx))
		}
		var value []byte
		if key.Item == workload.NoItem {
			value = dataset.GetBalanceValue(key.Account, dataset.InitialBalances[key.Account])
		} else {
			value = dataset.GetItemValue(key.Item)
		}
		replicaGroup := dataset.GetGroup(key.Account)
		if batches[replicaGroup] == nil {
			batches[replicaGroup] = &batch{}
		}
		current := batches[replicaGroup]
		current.transaction.Put(dataset.GetKey(key), value)
		if current.byteCount += len(value); current.byteCount >= MaxBatchBytes || len(current.transaction.Operations) == MaxBatchOperationCount {
			sendBatch(replicaGroup)
		}
	}
	for replicaGroup := range batches {
		sendBatch(replicaGroup)
	}
	return group.Wait()
}

// listKeys returns the initial keys of share in order of account, so that few
// batches conflict on a partition.
func listKeys(dataset *workload.Dataset, share workload.Share) []workload.Key {
	var keys []workload.Key
	for account := range dataset.InitialBalances {
		if share.Contains(account) {
			keys = append(keys, workload.Key{Account: workload.Account(account), Item: workload.NoItem})
		}
	}
	for item, owner := range dataset.InitialOwners {
		if share.Contains(int(owner)) {
			keys = append(keys, workload.Key{Account: owner, Item: workload.Item(item)})
		}
	}
	slices.SortFunc(keys, func(a, b workload.Key) int {
		return cmp.Or(cmp.Compare(a.Account, b.Account), cmp.Compare(a.Item, b.Item))
	})
	return keys
}
