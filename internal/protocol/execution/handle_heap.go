package execution

import "slices"

// handleHeap is a binary min-heap of tasks in serial order. container/heap would allocate for
// each element.
type handleHeap []taskHandle

func (h *handleHeap) pushHandle(handle taskHandle) {
	heap, index := append(*h, handle), len(*h)
	for ; index > 0 && handle.ref.Compare(heap[(index-1)/2].ref) < 0; index = (index - 1) / 2 {
		heap[index] = heap[(index-1)/2]
	}
	heap[index], *h = handle, heap
}

func (h *handleHeap) popHandle() taskHandle {
	heap := *h
	first, last, index := heap[0], heap[len(heap)-1], 0
	for child := 1; child < len(heap)-1; child = 2*index + 1 {
		if child+1 < len(heap)-1 && heap[child+1].ref.Compare(heap[child].ref) < 0 {
			child++
		}
		if last.ref.Compare(heap[child].ref) <= 0 {
			break
		}
		heap[index], index = heap[child], child
	}
	heap[index], heap[len(heap)-1], *h = last, taskHandle{}, heap[:len(heap)-1]
	return first
}

// deleteInvalidHandles keeps only the unresolved tasks that still exist.
func (h *handleHeap) deleteInvalidHandles() {
	if valid := slices.DeleteFunc(*h, func(handle taskHandle) bool { return !handle.isBefore(stageResolved) }); len(valid) < len(*h) {
		slices.SortFunc(valid, func(a, b taskHandle) int { return a.ref.Compare(b.ref) })
		*h = valid
	}
}
