package replica

// Prefetches stop after maxPrefetchCredit keys without a cache miss. Each miss, in a read or a prefetch,
// permits prefetchKeysPerMiss keys.
const (
	maxPrefetchCredit   = 1 << 16
	prefetchKeysPerMiss = 1 << 10
)

// prefetchGate disables prefetches while nearly all keys are cached, because they then only repeat the lookups of execution.
type prefetchGate struct{ spentCredit, missCount int64 }

// admitKeys reports whether keyCount keys should be prefetched. missCount is the store's total of uncached reads.
func (g *prefetchGate) admitKeys(keyCount int, missCount int64) bool {
	g.spentCredit, g.missCount = max(g.spentCredit-(missCount-g.missCount)*prefetchKeysPerMiss, 0), missCount
	if g.spentCredit >= maxPrefetchCredit {
		return false
	}
	g.spentCredit += int64(keyCount)
	return true
}
