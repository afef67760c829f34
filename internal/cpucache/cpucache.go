// Package cpucache starts to load memory into the processor's cache without waiting for it. A pass
// that prefetches many objects overlaps their cache and TLB misses, which makes each 5 to 20 times cheaper.
// A prefetch is not a read: it cannot fault or race.
package cpucache

import "unsafe"

const (
	// maxHeadBytes is the length beyond which the processor detects a sequential read by itself.
	maxHeadBytes = 256
	// maxSliceBytes keeps a prefetch from evicting its own start.
	maxSliceBytes = 256 << 10
)

// PrefetchObject prefetches all of object.
func PrefetchObject[T any](object *T) { prefetchRange(unsafe.Pointer(object), unsafe.Sizeof(*object)) }

// PrefetchPrefix prefetches the first byteCount bytes of object, which may be nil.
func PrefetchPrefix[T any](object *T, byteCount uintptr) {
	prefetchRange(unsafe.Pointer(object), byteCount)
}

// PrefetchSlice prefetches elements, up to maxSliceBytes.
func PrefetchSlice[T any](elements []T) {
	prefetchRange(unsafe.Pointer(unsafe.SliceData(elements)), min(uintptr(len(elements))*unsafe.Sizeof(elements[0]), maxSliceBytes))
}

// PrefetchBytes prefetches the start of data, which may have any length.
func PrefetchBytes(data []byte) {
	prefetchRange(unsafe.Pointer(unsafe.SliceData(data)), uintptr(min(len(data), maxHeadBytes)))
}

// PrefetchString is PrefetchBytes for a string.
func PrefetchString(text string) {
	prefetchRange(unsafe.Pointer(unsafe.StringData(text)), uintptr(min(len(text), maxHeadBytes)))
}
