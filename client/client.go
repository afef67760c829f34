// Package client is the Go client of Forestamp.
package client

import (
	"context"
	"errors"
)

// Client is safe for concurrent use.
type Client struct{}

// New returns a Client that connects in the background.
func New(options Options) (*Client, error) {
	return nil, errors.Join(options.applyDefaults(), errors.ErrUnsupported)
}

// WaitUntilConnected returns when an endpoint is connected, or with an error when all have failed.
func (c *Client) WaitUntilConnected(ctx context.Context) error { return errors.ErrUnsupported }

// Commit runs the transaction and returns its Result or an *Error.
func (c *Client) Commit(ctx context.Context, transaction *Txn) (*Result, error) {
	return nil, errors.ErrUnsupported
}

// CommitAsync starts the transaction without blocking; transaction may be reused on return.
// callback runs exactly once, with a Result or an *Error, and must not block.
func (c *Client) CommitAsync(transaction *Txn, callback func(*Result, error)) {}

// Close ends all unfinished requests with an error and closes the connections.
func (c *Client) Close() {}
