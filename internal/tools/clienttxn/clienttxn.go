// Package clienttxn converts between the types of the Go client and those of
// package txn. The client declares its own so that its documentation is complete.
// Both have the same layout, so a conversion shares the memory of its argument.
package clienttxn

import (
	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/txn"
)

// GetTxn returns request as the client's type.
func GetTxn(request *txn.Request) *client.Txn { return codec.AliasPrefix[client.Txn](request) }

// GetRequest is the inverse of GetTxn.
func GetRequest(transaction *client.Txn) *txn.Request {
	return codec.AliasPrefix[txn.Request](transaction)
}

// GetResult returns the part of result that the replicas computed.
func GetResult(result *client.Result) *txn.Result { return codec.AliasPrefix[txn.Result](result) }

// GetTrace returns a copy of the trace of result.
func GetTrace(result *client.Result) *txn.Trace {
	trace := new(txn.Trace)
	*codec.AliasPrefix[client.Trace](trace) = result.Trace
	return trace
}

// NewResult returns a shallow copy of result as the client's type.
func NewResult(result *txn.Result, delivery client.Delivery) *client.Result {
	converted := &client.Result{Delivery: delivery}
	*GetResult(converted) = *result
	return converted
}
