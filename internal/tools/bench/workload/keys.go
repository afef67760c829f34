package workload

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/forestamp/forestamp/internal/txn"
)

// ReceiptBytes is the size of a receipt.
const ReceiptBytes = 128

const (
	// maxTradeShardCount is the number of shards up to which each receipt adds one.
	maxTradeShardCount = 4
	// paddingOffsetCount is the number of distinct values of one size. It is large
	// enough that block compression finds few repetitions.
	paddingOffsetCount = 8 << 20
	// keyBufferBytes holds any key without a heap allocation.
	keyBufferBytes = 64
)

// newPadding returns pseudo-random printable text without spaces. Values are slices of it.
func newPadding(random *rand.Rand) []byte {
	padding := make([]byte, paddingOffsetCount+txn.MaxValueBytes)
	for i := range padding {
		padding[i] = byte('!' + random.Uint32N('~'-'!'+1))
	}
	return padding
}

func (d *Dataset) getPadding(identity uint64, size int) []byte {
	offset := int(identity * 0x9e3779b97f4a7c15 >> 32 % paddingOffsetCount)
	return d.padding[offset : offset+size : offset+size]
}

func (d *Dataset) getName(account Account) int32 {
	if hotIndex := int(account) - d.Scenario.Data.AccountCount; hotIndex >= 0 {
		return d.names[hotIndex]
	}
	return int32(account)
}

func (d *Dataset) appendPrefix(key []byte, name int32) []byte {
	key = append(append(append(key, '{'), d.namespace...), 'a')
	return append(strconv.AppendInt(key, int64(name), 10), "}/"...)
}

func (d *Dataset) getNameShard(name int32) uint32 {
	return uint32(d.layout.GetShard(string(d.appendPrefix(make([]byte, 0, keyBufferBytes), name))))
}

// GetAccountPrefix returns the prefix of the account's balance and items.
func (d *Dataset) GetAccountPrefix(account Account) string {
	return string(d.appendPrefix(make([]byte, 0, keyBufferBytes), d.getName(account)))
}

func (d *Dataset) appendBalanceKey(key []byte, account Account) []byte {
	return append(d.appendPrefix(key, d.getName(account)), 'b')
}

func (d *Dataset) appendItemKey(key []byte, owner Account, item Item) []byte {
	return strconv.AppendInt(append(d.appendPrefix(key, d.getName(owner)), "i/"...), int64(item), 10)
}

// GetBalanceKey returns the key of the account's balance.
func (d *Dataset) GetBalanceKey(account Account) string {
	return string(d.appendBalanceKey(make([]byte, 0, keyBufferBytes), account))
}

// GetItemKey returns the key that exists exactly while owner owns item.
func (d *Dataset) GetItemKey(owner Account, item Item) string {
	return string(d.appendItemKey(make([]byte, 0, keyBufferBytes), owner, item))
}

// ParseItemKey returns the item that key names under prefix, or NoItem if key
// is not the key of an item of the dataset.
func (d *Dataset) ParseItemKey(prefix, key string) Item {
	digits, found := strings.CutPrefix(strings.TrimPrefix(key, prefix), "i/")
	item, err := strconv.Atoi(digits)
	if !found || err != nil || item < 0 || item >= len(d.InitialOwners) {
		return NoItem
	}
	return Item(item)
}

// GetBalanceValue returns the value of the account's key at the given balance.
// Its size is account_value_bytes at the initial balance, and varies with the
// number of digits.
func (d *Dataset) GetBalanceValue(account Account, balance int64) []byte {
	size := d.Scenario.Data.AccountValueBytes
	paddingSize := size - len(strconv.FormatInt(d.loadedBalances[account], 10)) - 1
	value := strconv.AppendInt(make([]byte, 0, size), balance, 10)
	if paddingSize <= 0 {
		return value
	}
	return append(append(value, ' '), d.getPadding(1<<32+uint64(account), paddingSize)...)
}

// GetItemValue returns the value of item, which the caller must not modify.
func (d *Dataset) GetItemValue(item Item) []byte {
	return d.getPadding(uint64(item), int(d.Scenario.Data.ItemValueBytes[d.itemSizes[item]][0]))
}

// GetReceiptValue returns the value of a receipt of trade, which the caller must not modify.
func (d *Dataset) GetReceiptValue(trade *Trade, receiptIndex int) []byte {
	return d.getPadding(1<<33+trade.ID*4+uint64(receiptIndex), ReceiptBytes)
}

// AppendReceiptKeys appends the keys of the trade's receipts. Each is on a
// further shard until the trade touches maxTradeShardCount; the rest share the
// partition of their predecessor. No other trade uses these partitions.
func (d *Dataset) AppendReceiptKeys(keys []string, trade *Trade) []string {
	shards := append(make([]uint32, 0, maxTradeShardCount), d.shards[trade.Buyer], d.shards[trade.Seller])
	if trade.FeeAccount != NoAccount {
		shards = append(shards, d.shards[trade.FeeAccount])
	}
	prefix := append(append(append(make([]byte, 0, keyBufferBytes), '{'), d.receiptNamespace...), 'r')
	prefix = append(strconv.AppendUint(prefix, trade.ID, 36), '.')
	salt := int64(-1)
	for receiptIndex := range trade.ReceiptCount {
		for {
			needsShard := len(shards) < min(maxTradeShardCount, d.layout.ShardCount)
			if needsShard {
				salt++
			}
			key := string(append(strconv.AppendInt(prefix, salt, 36), '}', '/', '0'+receiptIndex))
			if needsShard {
				shard := uint32(d.layout.GetShard(key))
				if slices.Contains(shards, shard) {
					continue
				}
				shards = append(shards, shard)
			}
			keys = append(keys, key)
			break
		}
	}
	return keys
}
