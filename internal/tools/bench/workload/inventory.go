package workload

import "sync"

// Inventory tracks the items of one Share that have a known owner and no trade
// in flight. Each account has a FIFO queue, linked through the items, so the
// garbage collector has no pointers to scan. It is safe for concurrent use.
type Inventory struct {
	queues []itemQueue // By Account.
	next   []Item      // By Item; undefined for the last of a queue.
}

// itemQueue has its lock beside its ends, so an access costs one cache miss.
type itemQueue struct {
	mutex      sync.Mutex
	head, tail Item // head is NoItem if the queue is empty.
}

// NewInventory returns the initial inventory of share. Contested items are in no inventory.
func NewInventory(dataset *Dataset, share Share) *Inventory {
	inventory := &Inventory{queues: make([]itemQueue, len(dataset.InitialBalances)), next: make([]Item, len(dataset.InitialOwners))}
	for account := range inventory.queues {
		inventory.queues[account].head = NoItem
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
	queue := &v.queues[owner]
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	item := queue.head
	if item == queue.tail {
		queue.head = NoItem
	} else if item != NoItem {
		queue.head = v.next[item]
	}
	return item
}

func (v *Inventory) addItem(owner Account, item Item) {
	queue := &v.queues[owner]
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.head == NoItem {
		queue.head = item
	} else {
		v.next[queue.tail] = item
	}
	queue.tail = item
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
	queue := &v.queues[owner]
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	return queue.head
}
