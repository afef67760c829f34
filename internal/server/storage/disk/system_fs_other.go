//go:build !linux

package disk

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func DropCachedPages(vfs.File) {}

func startWriteback(vfs.File, int64) error { return nil }

func isOnlyReference(*os.File) bool { return false }
