//go:build race

package protocoltest

import (
	"sync"
	"time"

	"github.com/forestamp/forestamp/internal/protocol"
)

// NewShuffledRunner runs each part on its own goroutine, so that the race detector finds any memory that two parts share.
func NewShuffledRunner(uint64) protocol.PartRunner {
	return func(partCount int, runPart func(index int)) time.Duration {
		var parts sync.WaitGroup
		for index := range partCount {
			parts.Go(func() { runPart(index) })
		}
		parts.Wait()
		return 0
	}
}
