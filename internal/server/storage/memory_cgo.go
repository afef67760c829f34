//go:build cgo

package storage

// With cgo, Pebble allocates its block cache with malloc.
const isBlockCacheOnHeap = false
