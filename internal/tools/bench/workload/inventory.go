package workload

import (
	"slices"
	"sync"
)

const inventoryLockCount = 1024

// Inventory tracks the items of one Share that have a known owner and no trade
// in flight. Each account has a FIFO queue, linked through the items, so the
// garbage collector has no pointers to scan. It is safe for concurrent use.
type Inventory struct {
	locks      [inventoryLockCount]paddedMutex // By account modulo inventoryLockCount.
	head, tail []Item                          // By Account.
	next       []Item                          // By Item.
}

type paddedMutex struct {
	sync.Mutex
	_ [56]byte // Fills a cache line.
}

// NewInventory returns the initial inventory of share. Contested items are in no inventory.
func NewInventory(dataset *Dataset, share Share) *Inventory {
	inventory := &Inventory{
		head: slices.Repeat([]Item{NoItem}, len(dataset.InitialBalances)),
		tail: make([]Item, len(dataset.InitialBalances)),
		next: make([]Item, len(dataset.InitialOwners)),
	}
	contested := map[Item]bool{}
	for _, set := range dataset.hotSets {
		for _, item := range set.items {
			contested[item] = true
		}
	}
	for item, owner := range dataset.InitialOwners {
		if share.Contains(item) && !contested[Item(item)] {
			inventory.addItem(owner, Item(item))
		}
	}
	return inventory
}

// takeItem removes and returns an item of owner, or NoItem if it has none.
func (v *Inventory) takeItem(owner Account) Item {
	lock := &v.locks[owner%inventoryLockCount]
	lock.Lock()
	defer lock.Unlock()
	item := v.head[owner]
	if item != NoItem {
		v.head[owner] = v.next[item]
	}
	return item
}

func (v *Inventory) addItem(owner Account, item Item) {
	lock := &v.locks[owner%inventoryLockCount]
	lock.Lock()
	defer lock.Unlock()
	v.next[item] = NoItem
	if v.head[owner] == NoItem {
		v.head[owner] = item
	} else {
		v.next[v.tail[owner]] = item
	}
	v.tail[owner] = item
}

// ReleaseItem makes the item of a trade available again, given whether the
// trade was applied. The item of a trade whose outcome is unknown must not be
// released, so that its final owner reveals that outcome.
func (v *Inventory) ReleaseItem(trade *Trade, applied bool) {
	switch {
	case trade.Contested:
	case applied:
		v.addItem(trade.Buyer, trade.Item)
	default:
		v.addItem(trade.Seller, trade.Item)
	}
}

// peekItem returns an item of owner without removing it, or NoItem.
func (v *Inventory) peekItem(owner Account) Item {
	lock := &v.locks[owner%inventoryLockCount]
	lock.Lock()
	defer lock.Unlock()
	return v.head[owner]
}
