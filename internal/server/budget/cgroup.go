package budget

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// readOwnLimit returns the memory limit that is set on the cgroup of process itself, or 0. Without a limit, cgroup v1 has a huge one.
func readOwnLimit(process procfs.Proc) uint64 {
	cgroups, _ := process.Cgroups() // Without these files there is no limit.
	mounts, _ := process.MountInfo()
	for _, cgroup := range cgroups {
		for _, mount := range mounts {
			fileName := "memory.max"
			if _, hasMemory := mount.SuperOptions["memory"]; mount.FSType == "cgroup" && hasMemory && slices.Contains(cgroup.Controllers, "memory") {
				fileName = "memory.limit_in_bytes"
			} else if mount.FSType != "cgroup2" || cgroup.HierarchyID != 0 {
				continue
			}
			path, err := filepath.Rel(mount.Root, cgroup.Path)
			if err != nil || !filepath.IsLocal(path) {
				continue
			}
			if text, err := os.ReadFile(filepath.Join(mount.MountPoint, path, fileName)); err == nil {
				limit, _ := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64) // It is 0 for "max".
				return limit
			}
		}
	}
	return 0
}
