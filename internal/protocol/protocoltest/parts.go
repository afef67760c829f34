//go:build !race

package protocoltest

import (
	"math/rand/v2"
	"time"

	"github.com/forestamp/forestamp/internal/protocol"
)

// NewShuffledRunner returns a runner that runs the parts one at a time, in an order that seed determines.
func NewShuffledRunner(seed uint64) protocol.PartRunner {
	random := rand.New(rand.NewPCG(seed, 0))
	return func(partCount int, runPart func(index int)) time.Duration {
		for _, index := range random.Perm(partCount) {
			runPart(index)
		}
		return 0
	}
}
