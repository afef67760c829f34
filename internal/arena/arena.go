// Package arena carves small slices out of large ones, so that a hot path costs
// the allocator one call per chunk. Memory is never reused: the garbage collector
// frees a chunk once none of its slices is reachable.
package arena

import (
	"slices"
	"unsafe"
)

const chunkBytes = 32 << 10

// Arena allocates slices of T. The zero value is ready for use. A chunk keeps alive all that
// its elements point to, so those must not refer to data of unbounded size.
type Arena[T any] struct{ free []T }

// New returns an Arena whose first chunk has length elements.
func New[T any](length int) Arena[T] { return Arena[T]{free: make([]T, length)} }

// Allocate returns length zero elements, with no spare capacity.
func (a *Arena[T]) Allocate(length int) []T {
	if length > len(a.free) {
		var element T
		chunkLength := chunkBytes / int(unsafe.Sizeof(element))
		if length > chunkLength/4 {
			return make([]T, length)
		}
		a.free = make([]T, chunkLength)
	}
	slice := a.free[:length:length]
	a.free = a.free[length:]
	return slice
}

// Clone returns a copy of elements.
func (a *Arena[T]) Clone(elements []T) []T {
	clone := a.Allocate(len(elements))
	copy(clone, elements)
	return clone
}

// Take returns the contents of a reused buffer in memory of their own, and empties it.
func (a *Arena[T]) Take(buffer *[]T) []T {
	contents := *buffer
	if uintptr(len(contents))*unsafe.Sizeof(contents[0]) > 8*chunkBytes {
		*buffer = nil
		return contents
	}
	*buffer = contents[:0]
	return a.Clone(contents)
}

// AppendZero appends a zero element to a slice, and returns it for the caller to fill in. The append of a struct literal stores
// its fields on the stack and copies them with wider loads, which wait until all earlier stores have reached the cache.
func AppendZero[T any](slice *[]T) *T {
	length := len(*slice)
	if length == cap(*slice) {
		*slice = slices.Grow(*slice, 1)
	}
	*slice = (*slice)[:length+1]
	var zero T
	(*slice)[length] = zero
	return &(*slice)[length]
}

// Pool is a free list for objects that one goroutine creates at a high rate.
type Pool[T any] struct{ free []*T }

const maxPoolLength = 1 << 14

// Get returns an object that was passed to Put, in that state, or a zero one.
func (p *Pool[T]) Get() *T {
	last := len(p.free) - 1
	if last < 0 {
		return new(T)
	}
	object := p.free[last]
	p.free[last], p.free = nil, p.free[:last]
	return object
}

// GetLength returns the number of objects in the pool.
func (p *Pool[T]) GetLength() int { return len(p.free) }

// Put offers object for reuse.
func (p *Pool[T]) Put(object *T) {
	if len(p.free) < maxPoolLength {
		p.free = append(p.free, object)
	}
}

// Region allocates slices of T that are all released at once. They are adjacent in the order of
// allocation, so the processor prefetches a pass over them. The zero value is ready for use.
type Region[T any] struct {
	chunk []T // Its length is the part in use.
	// outgrownLength is the part in use of the chunks that were replaced since the last Reset.
	outgrownLength int
}

// Reserve returns an empty slice with a capacity of at least length. If the current chunk lacks
// that, the next has chunkLength elements or more. Commit must follow.
func (r *Region[T]) Reserve(length, chunkLength int) []T {
	if cap(r.chunk)-len(r.chunk) < length {
		r.outgrownLength += len(r.chunk)
		r.chunk = make([]T, 0, max(length, chunkLength))
	}
	return r.chunk[len(r.chunk):]
}

// Commit allocates the elements that were appended to the result of Reserve, and returns them.
func (r *Region[T]) Commit(elements []T) []T {
	if spare := r.chunk[len(r.chunk):cap(r.chunk)]; cap(elements) == cap(spare) {
		r.chunk = r.chunk[:len(r.chunk)+len(elements)]
	} else { // An append has moved them.
		clear(spare)
	}
	return elements[:len(elements):len(elements)]
}

// Allocate returns length zero elements.
func (r *Region[T]) Allocate(length, chunkLength int) []T {
	return r.Commit(r.Reserve(length, chunkLength)[:length])
}

// Reset makes the memory of the current chunk available again, zeroed. If one chunk was too
// small, it replaces it with one that is up to about three times as large.
func (r *Region[T]) Reset() {
	clear(r.chunk)
	if usedLength := r.outgrownLength + len(r.chunk); r.outgrownLength > 0 && usedLength <= 3*cap(r.chunk) {
		r.chunk = make([]T, 0, max(usedLength*9/8, cap(r.chunk)))
	}
	r.chunk, r.outgrownLength = r.chunk[:0], 0
}
