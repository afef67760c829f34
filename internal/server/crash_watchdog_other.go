//go:build !linux

package server

func startCrashWatchdog() {}
