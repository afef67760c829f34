package protocol

import "time"

// TokenBucket limits a rate. The zero value is full.
type TokenBucket struct {
	used      float64
	updatedAt time.Duration
}

// Take consumes count tokens and reports true, unless the bucket is empty. It
// may overdraw, so an item larger than burst still passes at the given rate.
func (b *TokenBucket) Take(now time.Duration, count int, perSecond, burst float64) bool {
	b.used, b.updatedAt = max(0, b.used-max(0, now-b.updatedAt).Seconds()*perSecond), now
	if b.used >= burst {
		return false
	}
	b.used += float64(count)
	return true
}
