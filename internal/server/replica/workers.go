package replica

import (
	"slices"
	"sync"
)

// workerQueueLength is the number of items that wait in a workerPool's channel.
const workerQueueLength = 256

// workerPool runs storage requests for one role. Only stopWorkers blocks, and no other call may follow it.
type workerPool[T any] struct {
	queue chan T
	// backlog holds the items that did not fit in queue. The Node bounds it by
	// bounding its outstanding requests.
	backlog []T
	mutex   sync.Mutex // Guards backlog, and the room in queue.
	workers sync.WaitGroup
}

func newWorkerPool[T any](workerCount int, process func(T)) *workerPool[T] {
	p := &workerPool[T]{queue: make(chan T, workerQueueLength)}
	for range workerCount {
		p.workers.Go(func() {
			for item := range p.queue {
				process(item)
			}
		})
	}
	return p
}

// submitItems starts the backlog and then items, as far as the queue has room.
// Each completion runs the role, which calls it again.
func (p *workerPool[T]) submitItems(items ...T) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.backlog = append(p.backlog, items...)
	count := min(len(p.backlog), cap(p.queue)-len(p.queue))
	for _, item := range p.backlog[:count] {
		p.queue <- item
	}
	p.backlog = slices.Delete(p.backlog, 0, count)
}

// stopWorkers finishes the queued items and discards the backlog.
func (p *workerPool[T]) stopWorkers() {
	close(p.queue)
	p.workers.Wait()
}

// offerItem starts item if the queue has room, and otherwise drops it.
func (p *workerPool[T]) offerItem(item T) {
	select {
	case p.queue <- item:
	default:
	}
}
