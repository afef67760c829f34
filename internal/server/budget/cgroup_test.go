package budget

import (
	"os"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestLimitOfAParentCgroupIsNotTheProcessesOwn(t *testing.T) {
	const v1, v2 = "- cgroup cgroup rw,memory", "- cgroup2 cgroup2 rw"
	for _, test := range []struct {
		cgroup, mount string
		expected      uint64
	}{
		{"0::/pods/unlimited", "/ DIRECTORY rw " + v2, 0},
		{"0::/pods/limited", "/ DIRECTORY rw " + v2, 24},
		{"0::/", "/ DIRECTORY/pods/limited rw " + v2, 24},
		{"4:memory:/pods/unlimited", "/pods/unlimited DIRECTORY/pods/unlimited rw " + v1, 9223372036854771712},
		{"5:cpu:/pods\n4:memory:/pods/limited\n0::/pods", "/ DIRECTORY rw " + v1, 12},
		{"4:memory:/other", "/pods DIRECTORY/pods rw " + v1, 0},
	} {
		directory, files := t.TempDir(), fstest.MapFS{}
		for path, text := range map[string]string{
			"1/cgroup": test.cgroup, "1/mountinfo": "30 20 0:26 " + strings.ReplaceAll(test.mount, "DIRECTORY", directory),
			"pods/memory.max": "100", "pods/limited/memory.max": "24", "pods/unlimited/memory.max": "max",
			"pods/memory.limit_in_bytes": "100", "pods/limited/memory.limit_in_bytes": "12", "pods/unlimited/memory.limit_in_bytes": "9223372036854771712",
		} {
			files[path] = &fstest.MapFile{Data: []byte(text + "\n")}
		}
		require.NoError(t, os.CopyFS(directory, files))
		root, err := procfs.NewFS(directory)
		require.NoError(t, err)
		process, err := root.Proc(1)
		require.NoError(t, err)
		require.Equal(t, test.expected, readOwnLimit(process), test.cgroup)
	}
}
