// Package arena carves small slices out of large ones, so that a hot path costs
// the allocator one call per chunk. Memory is never reused: the garbage collector
// frees a chunk once none of its slices is reachable.
package arena

import "unsafe"

const chunkBytes = 32 << 10

// Arena allocates slices of T. The zero value is ready for use.
type Arena[T any] struct{ free []T }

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
	if uintptr(len(contents))*unsafe.Sizeof(contents[0]) > 2*chunkBytes {
		*buffer = nil
		return contents
	}
	*buffer = contents[:0]
	return a.Clone(contents)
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
	p.free = p.free[:last]
	return object
}

// Put offers object for reuse.
func (p *Pool[T]) Put(object *T) {
	if len(p.free) < maxPoolLength {
		p.free = append(p.free, object)
	}
}
