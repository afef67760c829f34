package bulk

import (
	"context"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/tools/bench/workload"
)

// LoadData writes the accounts of share and all their initial items. It calls
// reportProgress, concurrently, with the number of keys of each written batch.
func (s *Session) LoadData(ctx context.Context, dataset *workload.Dataset, share workload.Share, reportProgress func(keyCount int)) error {
	batcher := NewBatcher(ctx, MaxBatchOperationCount, MaxBatchBytes, func(ctx context.Context, keys []workload.Key) error {
		transaction := client.NewTxn()
		for _, key := range keys {
			if key.Item == workload.NoItem {
				transaction.Put(dataset.GetKey(key), dataset.GetBalanceValue(key.Account, dataset.InitialBalances[key.Account]))
			} else {
				transaction.Put(dataset.GetKey(key), dataset.GetItemValue(key.Item))
			}
		}
		_, err := s.CommitAndRecord(ctx, transaction)
		reportProgress(len(keys))
		return err
	})
	for key := range dataset.ListInitialKeys(share) {
		byteCount := dataset.Scenario.Data.AccountValueBytes
		if key.Item != workload.NoItem {
			byteCount = len(dataset.GetItemValue(key.Item))
		}
		if !batcher.AddElement(key, dataset.GetGroup(key.Account), byteCount) {
			break
		}
	}
	return batcher.FinishBatches()
}
