package workload

import (
	"iter"
	"math/rand/v2"
	"slices"

	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
	"github.com/forestamp/forestamp/internal/topology"
)

// Account is the index of an account. The scenario's ordinary accounts come
// first, then those of the hot sets.
type Account int32

// Item is the index of an item. The scenario's ordinary items come first, then
// those of the hot sets.
type Item int32

// NoAccount and NoItem mark absent values.
const (
	NoAccount Account = -1
	NoItem    Item    = -1
)

// Dataset is the initial state of a run. It is immutable and a function of the
// arguments of NewDataset, so separate load machines derive equal copies.
type Dataset struct {
	Scenario *scenario.Scenario
	Seed     uint64
	// InitialBalances is indexed by Account.
	InitialBalances []int64
	// InitialOwners is indexed by Item.
	InitialOwners []Account

	// loadedBalances and loadedOwners are the initial state of the first run on this data.
	loadedBalances   []int64
	loadedOwners     []Account
	receiptNamespace string

	layout     topology.Layout
	namespace  string
	names      []int32  // The number in the hash tag of each hot account.
	shards     []uint32 // By Account.
	itemSizes  []uint16 // By Item: an index of Scenario.Data.ItemValueBytes.
	hotSets    []hotSet
	popularity aliasSampler
	keyCounts  aliasSampler
	padding    []byte
}

// hotSet lists the keys of all rotations of a scenario.HotSet in order.
type hotSet struct {
	*scenario.HotSet
	accounts []Account
	items    []Item  // Kind "item": the contested item of each account.
	prices   []int32 // Kind "item": the price of each item.
}

// NewDataset returns the data of the scenario for one seed. namespace starts
// every hash tag, which separates the keys from other data in the cluster.
func NewDataset(description *scenario.Scenario, seed uint64, layout topology.Layout, namespace string) *Dataset {
	random := rand.New(rand.NewPCG(seed, 0))
	data := &description.Data
	d := &Dataset{
		Scenario: description, Seed: seed, layout: layout, namespace: namespace,
		InitialBalances: slices.Repeat([]int64{data.InitialBalance}, data.AccountCount),
		InitialOwners:   make([]Account, data.ItemCount),
		popularity:      newZipfSampler(random, data.AccountCount, description.Load.ZipfExponent),
		keyCounts:       newAliasSampler(slices.Clone(description.Load.KeyCountWeights)),
		padding:         newPadding(random),
	}
	for name := range int32(data.AccountCount) {
		d.shards = append(d.shards, d.getNameShard(name))
	}
	for item := range d.InitialOwners {
		d.InitialOwners[item] = Account(item)
		if item >= data.AccountCount {
			d.InitialOwners[item] = d.drawAccount(random)
		}
	}
	for i := range description.HotSets {
		d.addHotSet(random, &description.HotSets[i])
	}
	var weights []float64
	for _, row := range data.ItemValueBytes {
		weights = append(weights, row[1])
	}
	sizes := newAliasSampler(weights)
	d.itemSizes = make([]uint16, len(d.InitialOwners))
	for item := range d.itemSizes {
		d.itemSizes[item] = uint16(sizes.drawIndex(random))
	}
	d.loadedBalances, d.loadedOwners, d.receiptNamespace = d.InitialBalances, d.InitialOwners, namespace
	return d
}

// GetLayout returns the layout for which the dataset was made.
func (d *Dataset) GetLayout() topology.Layout { return d.layout }

func (d *Dataset) addHotSet(random *rand.Rand, description *scenario.HotSet) {
	set := hotSet{HotSet: description}
	for range set.GetTotalKeyCount() {
		account := d.addHotAccount(set.InitialBalance)
		set.accounts = append(set.accounts, account)
		if set.Kind == scenario.HotItem {
			set.prices = append(set.prices, d.drawPrice(random))
			set.items = append(set.items, Item(len(d.InitialOwners)))
			d.InitialOwners = append(d.InitialOwners, account)
		}
		for range set.InitialItemCount {
			d.InitialOwners = append(d.InitialOwners, account)
		}
	}
	d.hotSets = append(d.hotSets, set)
}

// addHotAccount names the account so that consecutive hot accounts are in
// different replica groups.
func (d *Dataset) addHotAccount(balance int64) Account {
	account := Account(len(d.InitialBalances))
	name := d.getName(account-1) + 1
	for int(d.getNameShard(name))%d.layout.GroupCount != len(d.names)%d.layout.GroupCount {
		name++
	}
	d.names = append(d.names, name)
	d.shards = append(d.shards, d.getNameShard(name))
	d.InitialBalances = append(d.InitialBalances, balance)
	return account
}

func (d *Dataset) drawAccount(random *rand.Rand) Account {
	return Account(d.popularity.drawIndex(random))
}

func (d *Dataset) drawPrice(random *rand.Rand) int32 {
	prices := d.Scenario.Data.PriceRange
	return int32(prices[0] + random.Int64N(prices[1]-prices[0]+1))
}

// GetGroup returns the replica group that stores the account and its items.
func (d *Dataset) GetGroup(account Account) int { return int(d.shards[account]) % d.layout.GroupCount }

// GetKeyGroup returns the replica group that stores key.
func (d *Dataset) GetKeyGroup(key string) int { return d.layout.GetKeyGroup(key) }

// AppendGroups appends the distinct replica groups that store a key of trade, in ascending order.
func (d *Dataset) AppendGroups(groups []int, trade *Trade) []int {
	first := len(groups)
	groups = append(groups, d.GetGroup(trade.Buyer), d.GetGroup(trade.Seller))
	if trade.FeeAccount != NoAccount {
		groups = append(groups, d.GetGroup(trade.FeeAccount))
	}
	for _, key := range d.AppendReceiptKeys(make([]string, 0, MaxReceiptCount), trade) {
		groups = append(groups, d.GetKeyGroup(key))
	}
	slices.Sort(groups[first:])
	return groups[:first+len(slices.Compact(groups[first:]))]
}

// GetContestedItems returns the items of the hot set with the given index,
// in order of rotation. It is empty unless the set has kind "item".
func (d *Dataset) GetContestedItems(hotSetIndex int) []Item { return d.hotSets[hotSetIndex].items }

// Share selects the items that one of several load generators trades, and the
// data that it loads.
type Share struct {
	Index, Count int
}

// Contains reports whether the share includes the item or account with this index.
func (s Share) Contains(index int) bool { return index%s.Count == s.Index }

// GetValueBytes returns about the total size of the values of ListInitialKeys.
func (d *Dataset) GetValueBytes(share Share) int64 {
	byteCount := int64(len(d.InitialBalances)/share.Count) * int64(d.Scenario.Data.AccountValueBytes)
	for item, owner := range d.InitialOwners {
		if share.Contains(int(owner)) {
			byteCount += int64(len(d.GetItemValue(Item(item))))
		}
	}
	return byteCount
}

// ListInitialKeys returns the balance and the items of each account of share.
// They are in order of shard, as in a backup, which leaves the servers little to
// compact, and then of account, so that few batches of them conflict on a partition.
func (d *Dataset) ListInitialKeys(share Share) iter.Seq[Key] {
	return func(yield func(Key) bool) {
		first, next := slices.Repeat([]Item{NoItem}, len(d.InitialBalances)), make([]Item, len(d.InitialOwners))
		for item, owner := range slices.Backward(d.InitialOwners) {
			first[owner], next[item] = Item(item), first[owner]
		}
		byShard := make([][]Account, d.layout.ShardCount)
		for account := Account(share.Index); int(account) < len(first); account += Account(share.Count) {
			byShard[d.shards[account]] = append(byShard[d.shards[account]], account)
		}
		for _, account := range slices.Concat(byShard...) {
			if !yield(Key{account, NoItem}) {
				return
			}
			for item := first[account]; item != NoItem; item = next[item] {
				if !yield(Key{account, item}) {
					return
				}
			}
		}
	}
}
