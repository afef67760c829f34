package config

import "runtime/debug"

// GetVersion returns the module version that the Go toolchain recorded in this binary.
func GetVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version
	}
	return "(unknown)"
}
