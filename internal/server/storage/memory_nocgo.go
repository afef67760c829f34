//go:build !cgo

package storage

const isBlockCacheOnHeap = true
