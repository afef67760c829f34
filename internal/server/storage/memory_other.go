//go:build !linux

package storage

func (m mappedMemory) adviseHugePages() {}
