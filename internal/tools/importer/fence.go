package importer

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/txn"
)

// fence is one load's view of the import fence of a group, a system row. The load overwrites the row before its
// first batch for that group, and each batch requires the latest version that the load has seen. A batch of an
// earlier load that is still on its way, as in a paused node, thus fails. If that load is running, it adopts the
// new version and sends the batch again, so concurrent loads do not stop each other.
type fence struct {
	group   int
	key     string
	version atomic.Uint64 // 0 until the load has overwritten the row.
	writes  singleflight.Group
	// isRemoved is set once a node has reported the removal of the group. No batch that tests this fence can then still apply.
	isRemoved atomic.Bool
}

// detectRemoval reports whether err, the failure of a transaction that names the row, states that the group has been removed.
func (f *fence) detectRemoval(err error) bool {
	failure, ok := errors.AsType[*client.Error](err)
	if !ok || failure.Message != txn.NewRemovedGroupError(f.group).Message {
		return false
	}
	f.isRemoved.Store(true)
	return true
}

// advanceVersion returns a version above staleVersion. If the load has seen none, it makes one attempt to overwrite the row.
// After its success, no batch that requires staleVersion can still apply.
func (f *fence) advanceVersion(ctx context.Context, committer Committer, staleVersion uint64) (uint64, error) {
	_, err, _ := f.writes.Do(strconv.FormatUint(staleVersion, 10), func() (any, error) {
		if f.version.Load() > staleVersion {
			return nil, nil
		}
		result, err := committer.Commit(ctx, client.NewTxn().Put(f.key, nil))
		if failure, ok := errors.AsType[*client.Error](err); ok { // A late write of the row only makes batches repeat.
			return nil, &client.Error{Code: failure.Code, Message: failure.Message, RetryAfter: failure.RetryAfter}
		} else if err != nil {
			return nil, err
		}
		return nil, f.adoptVersion(result, staleVersion)
	})
	return f.version.Load(), err
}

// adoptVersion takes the row's version from the result of a transaction whose first key it is. That must exceed staleVersion.
func (f *fence) adoptVersion(result *client.Result, staleVersion uint64) error {
	if len(result.Versions) == 0 || result.Versions[0].After <= staleVersion {
		return fmt.Errorf("a result has no version of the import fence above %d", staleVersion)
	}
	for version := result.Versions[0].After; ; {
		if current := f.version.Load(); current >= version || f.version.CompareAndSwap(current, version) {
			return nil
		}
	}
}
