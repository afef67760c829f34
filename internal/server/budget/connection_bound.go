package budget

import (
	"log/slog"
	"math"
	"time"

	"golang.org/x/time/rate"
)

// At least 1/minConnectionDivisor of the budget's connections are admitted, whatever takes the memory.
const minConnectionDivisor = 8

// Connections is the set of client connections.
type Connections interface {
	GetOpenCount() int
	// SetMemoryBound closes the connections beyond count, and admits no further ones.
	SetMemoryBound(count int)
}

// connectionBound limits the client connections to those that the heap has room for.
type connectionBound struct {
	connections     Connections
	count, minCount int
	// baseCount is the least number of open connections since recordGrowth last returned true.
	baseCount       int
	connectionBytes int64
	logger          *slog.Logger
	warnings        rate.Sometimes
}

func newConnectionBound(connections Connections, budget connectionBudget, logger *slog.Logger) *connectionBound {
	return &connectionBound{
		connections: connections, count: math.MaxInt32, minCount: budget.maxCount / minConnectionDivisor, connectionBytes: budget.connectionBytes,
		logger: logger, warnings: rate.Sometimes{Interval: time.Minute},
	}
}

// recordGrowth reports whether the open connections have grown by minCount.
func (b *connectionBound) recordGrowth() bool {
	openCount := b.connections.GetOpenCount()
	hasGrown := openCount >= b.baseCount+b.minCount
	if hasGrown || openCount < b.baseCount {
		b.baseCount = openCount
	}
	return hasGrown
}

// fitCount admits as many further connections as spareBytes holds. It closes none.
func (b *connectionBound) fitCount(spareBytes int64) {
	openCount := b.connections.GetOpenCount()
	if addedCount := int(spareBytes / b.connectionBytes); addedCount > 0 {
		b.setCount(openCount+addedCount, openCount)
	} else {
		b.setCount(min(b.count, openCount), openCount)
	}
}

func (b *connectionBound) canReduceCount() bool {
	return min(b.count, b.connections.GetOpenCount()) > b.minCount
}

// reduceCount closes an eighth of the connections.
func (b *connectionBound) reduceCount() {
	count := min(b.count, b.connections.GetOpenCount())
	b.setCount(count*7/8, count)
}

func (b *connectionBound) setCount(count, openCount int) {
	if count = max(count, b.minCount); count <= openCount {
		b.warnings.Do(func() {
			b.logger.Warn("client connections are limited; raise memory_budget_mib", "max_client_connections", count)
		})
	}
	if count != b.count {
		b.count = count
		b.connections.SetMemoryBound(count)
	}
}
