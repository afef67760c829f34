// Package prefetch starts loading memory into the processor's cache without
// waiting for it, so that the cache misses of a batch overlap. A prefetch never
// faults and has no effect on results.
package prefetch

import "unsafe"

// maxSliceBytes bounds a slice's prefetch; the processor follows a longer sequential read itself.
const maxSliceBytes = 1024

// LoadObject prefetches *object, which may be nil.
func LoadObject[T any](object *T) {
	if object != nil {
		loadRange(unsafe.Pointer(object), unsafe.Sizeof(*object))
	}
}

// LoadSlice prefetches the first elements of slice.
func LoadSlice[T any](slice []T) {
	if len(slice) > 0 {
		loadRange(unsafe.Pointer(&slice[0]), min(uintptr(len(slice))*unsafe.Sizeof(slice[0]), maxSliceBytes))
	}
}

// LoadString prefetches the first bytes of text.
func LoadString(text string) { LoadSlice(unsafe.Slice(unsafe.StringData(text), len(text))) }
