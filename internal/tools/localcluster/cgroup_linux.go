package localcluster

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"github.com/prometheus/procfs"
)

const (
	cgroupRoot = "/sys/fs/cgroup"
	leafName   = "forestamp-parent"
)

// cgroupParent is this process's own memory cgroup, so its limits also bound the children.
type cgroupParent struct {
	directory    string
	limitFile    string
	ownDirectory string // Holds this process.
}

var getCgroupParent = sync.OnceValues(func() (cgroupParent, error) {
	self, err := procfs.Self()
	if err != nil {
		return cgroupParent{}, err
	}
	cgroups, err := self.Cgroups()
	if err != nil {
		return cgroupParent{}, err
	}
	for _, cgroup := range cgroups {
		if slices.Contains(cgroup.Controllers, "memory") {
			directory := filepath.Join(cgroupRoot, "memory", cgroup.Path)
			return cgroupParent{directory, "memory.limit_in_bytes", directory}, nil
		}
	}
	for _, cgroup := range cgroups {
		if cgroup.HierarchyID == 0 {
			directory := filepath.Join(cgroupRoot, cgroup.Path)
			return cgroupParent{directory, "memory.max", filepath.Join(directory, leafName)}, enableMemoryController(directory)
		}
	}
	return cgroupParent{}, errors.New("this process is in no memory cgroup")
})

// enableMemoryController prepares a version 2 cgroup for limited children. It
// may then hold no process itself, so this process moves to a child without a limit.
func enableMemoryController(directory string) error {
	leaf := filepath.Join(directory, leafName)
	if err := os.MkdirAll(leaf, 0o755); err != nil {
		return err
	}
	if err := moveOwnProcess(leaf); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, "cgroup.subtree_control"), []byte("+memory"), 0)
}

// createMemoryCgroup returns the directory of a new cgroup with the given limit.
func createMemoryCgroup(name string, limitBytes int64) (string, error) {
	parent, err := getCgroupParent()
	if err != nil {
		return "", err
	}
	directory, err := os.MkdirTemp(parent.directory, "forestamp-"+name+"-")
	if err != nil {
		return "", err
	}
	if err := os.WriteFile(filepath.Join(directory, parent.limitFile), []byte(strconv.FormatInt(limitBytes, 10)), 0); err != nil {
		return "", errors.Join(err, os.Remove(directory))
	}
	return directory, nil
}

// LimitOwnMemory limits what this process allocates from now on, its page cache included.
func LimitOwnMemory(limitBytes int64) (removeLimit func() error, err error) {
	directory, err := createMemoryCgroup("self", limitBytes)
	if err != nil {
		return nil, err
	}
	parent, _ := getCgroupParent()
	return func() error { return errors.Join(moveOwnProcess(parent.ownDirectory), os.Remove(directory)) }, moveOwnProcess(directory)
}

func moveOwnProcess(directory string) error {
	return os.WriteFile(filepath.Join(directory, "cgroup.procs"), []byte(strconv.Itoa(os.Getpid())), 0)
}
