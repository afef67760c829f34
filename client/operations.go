package client

import (
	"context"
	"iter"
	"math/rand/v2"
	"time"
)

// Get returns key with its value and version. The version is 0 if key is absent.
func (c *Client) Get(ctx context.Context, key string) (Row, error) {
	return getFirstRow(c.GetMany(ctx, key))
}

func getFirstRow(rows []Row, err error) (Row, error) {
	if err != nil {
		return Row{}, err
	}
	return rows[0], nil
}

// GetMany reads keys in one transaction and returns one Row for each, in order.
// The version of an absent key is 0.
func (c *Client) GetMany(ctx context.Context, keys ...string) ([]Row, error) {
	return c.getRows(ctx, nil, keys)
}

func (c *Client) getRows(ctx context.Context, snapshot *Snapshot, keys []string) ([]Row, error) {
	transaction := &Txn{Snapshot: snapshot}
	for _, key := range keys {
		transaction.Get(key)
	}
	result, err := c.commitUnconditional(ctx, transaction)
	if err != nil {
		return nil, err
	}
	versions := make(map[string]uint64, len(result.Versions))
	for _, version := range result.Versions {
		versions[version.Key] = version.Before
	}
	rows := make([]Row, len(keys))
	for i, key := range keys {
		rows[i] = Row{Key: key, Value: result.Operations[i].Value, Version: versions[key]}
	}
	return rows, nil
}

// Put sets key to value and returns the new version.
func (c *Client) Put(ctx context.Context, key string, value []byte) (uint64, error) {
	result, err := c.commitUnconditional(ctx, NewTxn().Put(key, value))
	if err != nil {
		return 0, err
	}
	return result.Versions[0].After, nil
}

// Delete removes key and reports whether it existed.
func (c *Client) Delete(ctx context.Context, key string) (bool, error) {
	result, err := c.commitUnconditional(ctx, NewTxn().Delete(key))
	if err != nil {
		return false, err
	}
	return result.Versions[0].Before != 0, nil
}

// Scan iterates in key order over the keys that have prefix and sort after
// startAfter. The prefix must contain a complete {hash tag}. Each page of up to
// pageSize rows (0 selects 1,000) is one transaction, so rows of different pages
// are not one snapshot. An error ends the iteration.
func (c *Client) Scan(ctx context.Context, prefix, startAfter string, pageSize int) iter.Seq2[Row, error] {
	return c.ScanRange(ctx, Range{Prefix: prefix, StartAfter: startAfter, Limit: pageSize})
}

// ScanRange is Scan for all rows of r, whose Limit is the page size.
func (c *Client) ScanRange(ctx context.Context, r Range) iter.Seq2[Row, error] {
	return c.scanRows(ctx, nil, r)
}

func (c *Client) scanRows(ctx context.Context, snapshot *Snapshot, r Range) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		var position Position
		for remaining, hasMore := r, true; hasMore; {
			transaction := NewTxn().ScanRange(remaining)
			if snapshot != nil {
				if transaction.UseSnapshot(*snapshot); !position.IsZero() {
					transaction.Snapshot.MinPosition = position
				}
			}
			result, err := c.commitUnconditional(ctx, transaction)
			if err != nil {
				yield(Row{}, err)
				return
			}
			position = result.Position
			page := &result.Operations[0]
			for _, row := range page.Rows {
				if !yield(row, nil) {
					return
				}
				if r.Reverse {
					remaining.EndBefore = row.Key
				} else {
					remaining.StartAfter = row.Key
				}
			}
			hasMore = page.More
		}
	}
}

// Update is an optimistic read-modify-write. It reads keys, lets modify add
// operations to a transaction that requires the versions read, and commits it.
// If a version has changed, it starts over after a backoff, until ctx ends; so
// modify may run several times. An error of modify ends Update without a write.
//
// The first len(keys) conditions of the transaction are those on the versions. A
// round takes two round trips and can lose to another writer, so for a busy key
// prefer conditions with Add or Move, which never conflict.
func (c *Client) Update(ctx context.Context, keys []string, modify func(rows []Row, transaction *Txn) error) (*Result, error) {
	for {
		rows, err := c.GetMany(ctx, keys...)
		if err != nil {
			return nil, err
		}
		transaction := NewTxn()
		for _, row := range rows {
			transaction.IfVersion(row.Key, row.Version)
		}
		if err := modify(rows, transaction); err != nil {
			return nil, err
		}
		result, err := c.Commit(ctx, transaction)
		if err != nil || result.Failure != FailureCondition || result.FailedIndex >= len(keys) {
			return result, err
		}
		select {
		case <-time.After(c.options.MinBackoff + rand.N(c.options.MaxBackoff-c.options.MinBackoff+1)):
		case <-ctx.Done(): // The next read returns the error.
		}
	}
}

// commitUnconditional commits a transaction whose failure is an error.
func (c *Client) commitUnconditional(ctx context.Context, transaction *Txn) (*Result, error) {
	result, err := c.Commit(ctx, transaction)
	if err == nil && !result.IsCommitted() {
		return nil, &Error{Code: CodeInvalid, Message: transaction.DescribeFailure(result), Delivery: result.Delivery}
	}
	return result, err
}
