package workload

import (
	"math/rand/v2"
	"slices"

	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
	"github.com/forestamp/forestamp/internal/txn"
)

// MaxReceiptCount is the largest number of receipts of a trade.
const MaxReceiptCount = 3

// maxDrawCount bounds the search for a seller with an available item.
const maxDrawCount = 1000

// Trade describes one trade without pointers. With its Dataset it determines
// every key and value of the request.
type Trade struct {
	// ID is unique in a run.
	ID            uint64
	Buyer, Seller Account
	// FeeAccount receives Fee, and Seller the rest of Price. It may be NoAccount.
	FeeAccount   Account
	Item         Item
	Price, Fee   int32
	ReceiptCount uint8
	// Contested is set if Item belongs to a hot set of kind "item".
	Contested bool
}

// Key names a balance, or an item under an owner.
type Key struct {
	Account Account
	Item    Item // NoItem for the balance.
}

// Chooser draws the parties of trades and the keys of reads. It is not safe for
// concurrent use; concurrent choosers share an Inventory.
type Chooser struct {
	dataset   *Dataset
	inventory *Inventory
	random    *rand.Rand
}

// NewChooser returns the chooser with the given streamID, which must be unique in a run.
func NewChooser(dataset *Dataset, inventory *Inventory, streamID uint64) *Chooser {
	return &Chooser{dataset: dataset, inventory: inventory, random: rand.New(rand.NewPCG(dataset.Seed, 2*streamID+2))}
}

// drawHotIndex returns an index of set.accounts in the given rotation.
func (c *Chooser) drawHotIndex(set *hotSet, rotation int) int {
	return rotation*set.KeyCount + c.random.IntN(set.KeyCount)
}

// DrawTrade fills in all fields of trade but its ID and takes its item from the
// inventory. It returns false if it finds no seller with an available item.
func (c *Chooser) DrawTrade(arrival Arrival, trade *Trade) bool {
	*trade = Trade{
		Buyer: NoAccount, Seller: NoAccount, FeeAccount: NoAccount, Item: NoItem,
		Price:        c.dataset.drawPrice(c.random),
		ReceiptCount: uint8(c.dataset.keyCounts.drawIndex(c.random)),
	}
	if arrival.HotSet != NoHotSet {
		c.applyHotSet(&c.dataset.hotSets[arrival.HotSet], arrival.Rotation, trade)
	}
	for drawCount := 0; trade.Item == NoItem; drawCount++ {
		if drawCount == maxDrawCount {
			return false
		}
		trade.Seller = c.drawCounterparty(trade.Buyer)
		trade.Item = c.inventory.takeItem(trade.Seller)
	}
	if trade.Buyer == NoAccount {
		trade.Buyer = c.drawCounterparty(trade.Seller)
	}
	return true
}

// drawCounterparty returns an ordinary account on another shard than party,
// which may be NoAccount. With few accounts it settles for any other account.
func (c *Chooser) drawCounterparty(party Account) Account {
	for drawCount := 0; ; drawCount++ {
		account := c.dataset.drawAccount(c.random)
		if party == NoAccount || c.dataset.shards[account] != c.dataset.shards[party] || drawCount >= maxDrawCount && account != party {
			return account
		}
	}
}

// applyHotSet sets the fields of trade that the hot set determines.
func (c *Chooser) applyHotSet(set *hotSet, rotation int, trade *Trade) {
	index := c.drawHotIndex(set, rotation)
	switch set.Kind {
	case scenario.HotItem:
		trade.Seller, trade.Item, trade.Contested = set.accounts[index], set.items[index], true
		// With one price per item, the final state need not tell which of a buyer's trades applied.
		trade.Price = set.prices[index]
	case scenario.HotFee:
		trade.FeeAccount, trade.Fee = set.accounts[index], int32(float64(trade.Price)*set.FeeFraction+1e-9)
		trade.ReceiptCount = max(trade.ReceiptCount, 1) - 1 // The fee account is key 4.
	case scenario.HotAccount:
		accounts := set.accounts[rotation*set.KeyCount:][:set.KeyCount]
		hotToHot := c.random.Float64() < set.HotToHotFraction
		if hotToHot || c.random.Float64() >= set.DebitFraction {
			for offset := 0; offset < len(accounts) && trade.Item == NoItem; offset++ {
				index = (index + 1) % len(accounts)
				trade.Seller = accounts[index]
				trade.Item = c.inventory.takeItem(trade.Seller)
			}
		}
		switch {
		case trade.Item == NoItem: // Also when the set has no item to sell, which preserves its rate.
			trade.Buyer = accounts[index%len(accounts)]
		case hotToHot:
			trade.Buyer = accounts[(index+1+c.random.IntN(len(accounts)-1))%len(accounts)]
		}
	}
}

// AppendReadKeys appends the distinct keys of a read. Like a trade, it names
// two balances for each item, and starts with a key of the arrival's hot set.
func (c *Chooser) AppendReadKeys(keys []Key, arrival Arrival) []Key {
	bounds := c.dataset.Scenario.Load.ReadKeyCountRange
	count := bounds[0] + c.random.IntN(bounds[1]-bounds[0]+1)
	if arrival.HotSet != NoHotSet {
		set := &c.dataset.hotSets[arrival.HotSet]
		index := c.drawHotIndex(set, arrival.Rotation)
		key := Key{Account: set.accounts[index], Item: NoItem}
		if set.Kind == scenario.HotItem {
			key.Item = set.items[index]
		} else if c.random.Float64() < set.HotToHotFraction && count > 1 {
			other := arrival.Rotation*set.KeyCount + (index+1+c.random.IntN(set.KeyCount-1))%set.KeyCount
			keys = append(keys, Key{Account: set.accounts[other], Item: NoItem})
		}
		keys = append(keys, key)
	}
	for drawCount := 0; len(keys) < count && drawCount < maxDrawCount; drawCount++ {
		key := Key{Account: c.dataset.drawAccount(c.random), Item: NoItem}
		if len(keys)%3 == 2 {
			key.Item = c.inventory.peekItem(key.Account)
		}
		if !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// GetKey returns the key string of key.
func (d *Dataset) GetKey(key Key) string {
	if key.Item == NoItem {
		return d.GetBalanceKey(key.Account)
	}
	return d.GetItemKey(key.Account, key.Item)
}

// BuildTrade sets the conditions and operations of request, reusing its slices.
func (d *Dataset) BuildTrade(trade *Trade, request *txn.Request) {
	// Four keys share one allocation.
	buffer := d.appendBalanceKey(make([]byte, 0, 4*keyBufferBytes), trade.Buyer)
	buyerEnd := len(buffer)
	buffer = d.appendBalanceKey(buffer, trade.Seller)
	sellerEnd := len(buffer)
	buffer = d.appendItemKey(buffer, trade.Seller, trade.Item)
	itemEnd := len(buffer)
	keys := string(d.appendItemKey(buffer, trade.Buyer, trade.Item))
	buyerKey, sellerKey, itemKey, targetKey := keys[:buyerEnd], keys[buyerEnd:sellerEnd], keys[sellerEnd:itemEnd], keys[itemEnd:]
	request.Conditions = append(request.Conditions[:0],
		txn.Condition{Kind: txn.IntegerAtLeast, Key: buyerKey, Integer: int64(trade.Price)},
		txn.Condition{Kind: txn.Exists, Key: itemKey})
	request.Operations = append(request.Operations[:0],
		txn.Operation{Kind: txn.Add, Key: buyerKey, Delta: -int64(trade.Price)},
		txn.Operation{Kind: txn.Add, Key: sellerKey, Delta: int64(trade.Price - trade.Fee)},
		txn.Operation{Kind: txn.Move, Key: itemKey, Target: targetKey})
	if trade.FeeAccount != NoAccount {
		request.Operations = append(request.Operations, txn.Operation{Kind: txn.Add, Key: d.GetBalanceKey(trade.FeeAccount), Delta: int64(trade.Fee)})
	}
	for index, key := range d.AppendReceiptKeys(make([]string, 0, MaxReceiptCount), trade) {
		request.Operations = append(request.Operations, txn.Operation{Kind: txn.Put, Key: key, Value: d.GetReceiptValue(trade, index)})
	}
}
