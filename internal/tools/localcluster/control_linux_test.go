package localcluster_test

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
)

func TestChildReadsItsControlPipeWithoutABlockingSystemCall(t *testing.T) {
	var descriptors [2]int
	require.NoError(t, unix.Pipe2(descriptors[:], unix.O_CLOEXEC))
	input := os.NewFile(uintptr(descriptors[0]), "control pipe")
	child := exec.Command(localclustertest.BuildBinary(t), localcluster.ChildCommand)
	child.Stdin = input
	require.NoError(t, child.Start())
	defer func() { _, _, _ = unix.Close(descriptors[1]), child.Wait(), input.Close() }()
	require.Eventually(t, func() bool {
		flags, err := unix.FcntlInt(uintptr(descriptors[0]), unix.F_GETFL, 0)
		return err == nil && flags&unix.O_NONBLOCK != 0
	}, time.Minute, 10*time.Millisecond)
}
