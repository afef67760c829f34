package importer

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/forestamp/forestamp/client"
)

// addPendingRequest returns once the checkpoint's file lists transaction.
func (c *Checkpoint) addPendingRequest(transaction *client.Txn) error {
	return c.saveUpdate(func() {
		if c.PendingRequests == nil {
			c.PendingRequests = map[client.RequestID][]byte{}
		}
		c.PendingRequests[transaction.ID] = []byte(transaction.Operations[0].Key)
	})
}

// removePendingRequest records, with the next save, that no attempt of request id can still apply.
func (c *Checkpoint) removePendingRequest(id client.RequestID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.PendingRequests, id)
}

// revokePendingRequests returns once no batch of an earlier run can still apply. It uses each ID for a write
// whose conditions are false. The cluster applies only the first request with an ID in its first key's partition.
func (c *Checkpoint) revokePendingRequests(ctx context.Context, committer Committer) error {
	workers, ctx := errgroup.WithContext(ctx)
	for id, firstKey := range c.PendingRequests {
		workers.Go(func() error {
			key := string(firstKey)
			transaction := client.NewTxn().IfExists(key).IfAbsent(key).Delete(key)
			transaction.ID = id
			_, err := committer.Commit(ctx, transaction)
			if _, isRejected := errors.AsType[rejectionError](err); isRejected || isRequestIDUnusable(err) {
				return nil
			}
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		return fmt.Errorf("revoke the unanswered batches of the interrupted run: %w", err)
	}
	clear(c.PendingRequests)
	return nil
}

func isRequestIDUnusable(err error) bool {
	return hasErrorCode(err, client.CodeIDReused) || hasErrorCode(err, client.CodeExpired)
}

func hasErrorCode(err error, code client.ErrorCode) bool {
	failure, ok := errors.AsType[*client.Error](err)
	return ok && failure.Code == code
}
