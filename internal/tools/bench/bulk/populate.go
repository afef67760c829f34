package bulk

import (
	"context"
	"io"
	"iter"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/tools/bench/workload"
	"github.com/forestamp/forestamp/internal/tools/importer"
	"github.com/forestamp/forestamp/internal/tools/progress"
)

// datasetSource is the importer.Source of a dataset's initial keys.
type datasetSource struct {
	dataset    *workload.Dataset
	getNextKey func() (workload.Key, bool)
}

func (s datasetSource) ReadRecord() (importer.Record, error) {
	switch key, ok := s.getNextKey(); {
	case !ok:
		return importer.Record{}, io.EOF
	case key.Item == workload.NoItem:
		return importer.Record{Key: s.dataset.GetKey(key), Value: s.dataset.GetBalanceValue(key.Account, s.dataset.InitialBalances[key.Account])}, nil
	default:
		return importer.Record{Key: s.dataset.GetKey(key), Value: s.dataset.GetItemValue(key.Item)}, nil
	}
}

// LoadData writes the accounts of share and all their initial items. It adds the
// size of the written values to meter.
func (s *Session) LoadData(ctx context.Context, dataset *workload.Dataset, share workload.Share, meter *progress.Meter) error {
	getNextKey, stop := iter.Pull(dataset.ListInitialKeys(share))
	defer stop()
	_, err := importer.Load(ctx, datasetSource{dataset, getNextKey}, new(importer.Checkpoint), importer.Options{
		Layout: dataset.GetLayout(),
		Committer: importer.CommitterFunc(func(ctx context.Context, transaction *client.Txn) (*client.Result, error) {
			result, err := s.CommitAndRecord(ctx, transaction)
			for i := range transaction.Operations {
				meter.AddBytes(int64(len(transaction.Operations[i].Value)))
			}
			return result, err
		}),
	})
	return err
}
