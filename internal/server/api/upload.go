package api

import (
	"context"
	"time"
)

// A large message is received only once it has memory, and states its timeouts only at its end. Its wait
// therefore has a fixed bound, and no client may hold that memory for long while others wait.

const (
	defaultMaxMessageWait = time.Second
	// An upload is slow after 1/slowUploadDivisor of that wait.
	slowUploadDivisor = 4
)

// reserveMessageMemory reserves byteCount bytes to receive a message of up to messageBytes,
// and adds the time that it waited to waitTime, which maxMessageWait bounds. It fails like reserveInput.
func (b *memoryBudget) reserveMessageMemory(ctx context.Context, messageBytes, byteCount, bufferedBytes int, waitTime *time.Duration) (reservation, bool) {
	pool := b.largeMessages
	if reserved, ok := pool.tryReserve(byteCount); ok {
		return reserved, true
	}
	if messageBytes <= maxMediumMessageBytes {
		pool = b.mediumMessages
	}
	startedAt := time.Now()
	reserved, ok := b.reserveInput(ctx, pool, byteCount, bufferedBytes, startedAt.Add(b.maxMessageWait-*waitTime))
	*waitTime += time.Since(startedAt)
	return reserved, ok
}

// runUpload runs receive, which reads the message that reserved is for. If that is slow, the reservation moves to
// slowUploads. If it does not fit there while another message waits, runUpload returns false at once, and the
// caller must make receive fail. The channel is closed when receive has returned.
func (b *memoryBudget) runUpload(reserved *reservation, receive func()) (<-chan struct{}, bool) {
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		receive()
	}()
	ticker := time.NewTicker(b.maxMessageWait / slowUploadDivisor)
	defer ticker.Stop()
	for b.slowUploads != nil && reserved.pool != b.slowUploads {
		select {
		case <-finished:
			return finished, true
		case <-ticker.C:
		}
		if moved, ok := b.slowUploads.tryReserve(reserved.byteCount); ok {
			reserved.releaseMemory()
			*reserved = moved
		} else if reserved.pool.waiterCount.Load() > 0 {
			return finished, false
		}
	}
	<-finished
	return finished, true
}
