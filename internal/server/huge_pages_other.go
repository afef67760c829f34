//go:build !linux

package server

func adviseHugeHeap(int64) {}
