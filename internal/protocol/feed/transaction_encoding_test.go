package feed_test

import (
	"encoding/hex"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/protocol/feed"
	"github.com/forestamp/forestamp/internal/txn"
)

func TestArchivedEncodingIsUnchanged(t *testing.T) {
	transactions := []feed.Transaction{
		{Position: txn.NewPosition(5, 1), RequestID: txn.NewRequestID(time.UnixMilli(11), 0, 0), Changes: []txn.Row{{Key: "a", Value: []byte("1"), Version: 5<<20 | 3}}},
		{Position: txn.NewPosition(5, 2), Changes: []txn.Row{{Key: "b", Value: []byte{}}}},
	}
	var encoder codec.Coder
	for index := range transactions {
		transactions[index].Code(&encoder)
	}
	require.Equal(t, "0000000000050000000000000001"+"01"+"00000000000b70008000000000000000"+"01"+"0161013103"+
		"0000000000050000000000000002"+"00"+"01"+"0162008080c002", hex.EncodeToString(encoder.Data))
	decoder := codec.NewDecoder(encoder.Data)
	var decoded feed.Transaction
	for _, expected := range transactions {
		decoded.Code(&decoder)
		decoded.Changes[0].Value = append([]byte{}, decoded.Changes[0].Value...)
		require.Equal(t, expected, decoded)
	}
	require.NoError(t, decoder.Finish())
}

func TestOnlyAnArchiveReceivesAFailedConditionAndOnlyIfItsIDIsAhead(t *testing.T) {
	ahead, current := newEntry(1, []uint16{0}), newEntry(2, []uint16{0})
	ahead.RequestID, current.RequestID = txn.NewRequestID(time.UnixMilli(11), 0, 0), txn.NewRequestID(time.UnixMilli(10), 0, 0)
	var store testStore
	store.addRecord(5, ahead, current)
	for includesIDsAhead, expected := range map[bool][]feed.Transaction{false: nil, true: {{Position: txn.NewPosition(5, 1), RequestID: ahead.RequestID}}} {
		transactions, err := feed.NewMerger(feed.GetSlotEnd(0), feed.Selection{IncludesIDsAhead: includesIDsAhead}).AddPage(store.readPage(t, 0))
		require.NoError(t, err)
		require.Equal(t, expected, transactions)
	}
}
