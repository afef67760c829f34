package snapshot

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/forestamp/forestamp/internal/server/storage/background"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
)

const hashBytes = 8

// ErrDisputed is the error of a copy whose peers differ, while no majority of them shows which rows are correct.
var ErrDisputed = errors.New("the peers' rows differ")

var errOutvoted = errors.New("its rows differ from those of a majority of the peers")

// verifier compares the parts of one copy with the hashes of other peers, as its arbiter decides.
type verifier struct {
	receiver *Receiver
	transfer *snapshotTransfer
	sources  []Source

	// mutex guards the fields below it, the manifest's file and the dispute's.
	mutex   sync.Mutex
	arbiter arbiter
	dispute dispute
}

func (r *Receiver) newVerifier(transfer *snapshotTransfer, sources []Source) (*verifier, error) {
	stored, err := r.readDispute()
	v := &verifier{receiver: r, transfer: transfer, sources: sources, dispute: stored}
	presentCount := 0
	for _, source := range sources {
		w := witness{isContradicted: slices.Contains(stored.Peers, source.Name)}
		if w.isContradicted {
			presentCount++
		}
		v.arbiter.witnesses = append(v.arbiter.witnesses, w)
	}
	v.arbiter.absentPartyCount, v.arbiter.hasOneHolder = len(stored.Peers)-presentCount, !transfer.manifest.isCommonCut()
	return v, err
}

// part is the rows in keys up to the chunk that reaches maxBytes. Peers with equal rows end it at the same key.
type part struct {
	keys     schema.KeyRange
	maxBytes int64
	// firstAnswer, unless it is nil, receives the outcome of a request that runs while the rows arrive.
	firstAnswer chan hashAnswer
	comparison
}

type hashAnswer struct {
	peer int
	hash uint64
	err  error
	// With err, the peer has sent nothing between these.
	activeAt, failedAt time.Time
}

// startPart precedes the first chunk of a part from supplier. The caller ends ctx and then waits for requests.
func (v *verifier) startPart(ctx context.Context, requests *sync.WaitGroup, supplier int, keys schema.KeyRange, maxBytes int64) *part {
	p := &part{keys: keys, maxBytes: maxBytes, comparison: comparison{supplier: supplier, hashes: map[int]uint64{supplier: 0}}}
	if !keys.ContainsKey(keys.Start) {
		return p
	}
	if first := v.decideAction(p); first.action == actionAsk {
		p.firstAnswer = make(chan hashAnswer, 1)
		requests.Go(func() { p.firstAnswer <- v.requestHash(ctx, first.peer, p) })
	}
	return p
}

func (v *verifier) decideAction(p *part) decision {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.arbiter.decideAction(&p.comparison, v.receiver.options.GetTime())
}

// verifyPart returns nil if p, whose chunks have hash and hold the rows before the key end, may be ingested.
func (v *verifier) verifyPart(ctx context.Context, p *part, end []byte, hash uint64) (err error) {
	if !p.keys.ContainsKey(p.keys.Start) { // The previous part has ended with the last possible key.
		return nil
	}
	if p.hashes[p.supplier] = hash; p.firstAnswer != nil {
		err = v.recordAnswer(p, <-p.firstAnswer)
	}
	keys := schema.KeyRange{Start: p.keys.Start, End: end}
	for err == nil && ctx.Err() == nil {
		switch next := v.decideAction(p); next.action {
		case actionAsk:
			err = v.recordAnswer(p, v.requestHash(ctx, next.peer, p))
		case actionWait:
			background.WaitUnlessStopping(MinSourceRetryDelay, ctx.Done())
		case actionAccept:
			v.recordAcceptance(keys)
			return nil
		case actionAcceptUnverified:
			v.recordAcceptance(keys)
			return v.markUnverified()
		case actionChangeSupplier:
			return errOutvoted
		case actionRefuse:
			return v.refuseCopy(ctx, &p.comparison, p.keys)
		}
	}
	return cmp.Or(err, ctx.Err())
}

// recordAnswer fails only if the disk does.
func (v *verifier) recordAnswer(p *part, answer hashAnswer) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if answer.err != nil {
		v.arbiter.recordFailure(answer.peer, answer.activeAt, answer.failedAt)
		return nil
	}
	contradicted := v.arbiter.recordHash(&p.comparison, answer.peer, answer.hash)
	if len(contradicted) == 0 {
		return nil
	}
	for _, other := range contradicted {
		v.dispute.Peers = append(v.dispute.Peers, v.sources[other].Name)
	}
	v.dispute.Start = p.keys.Start
	v.receiver.mismatchCount.Add(1)
	v.receiver.disk.Logger.Error("the peers of a snapshot have different rows", "slot", v.transfer.manifest.AppliedSlot,
		"supplier", v.sources[p.supplier].Name, "witness", v.sources[answer.peer].Name, "contradicted", v.dispute.Peers)
	return v.receiver.writeDispute(v.dispute)
}

func (v *verifier) requestHash(ctx context.Context, peer int, p *part) hashAnswer {
	answer := hashAnswer{peer: peer, activeAt: v.receiver.options.GetTime()}
	answer.err = v.sources[peer].UseStream(ctx, func(stream io.ReadWriter) error {
		if _, err := exchangeMessages(stream, snapshotRequest{Kind: hashRequest, ID: v.transfer.manifest.ID, Range: p.keys, MaxBytes: p.maxBytes}); err != nil {
			return err
		}
		return readChunks(stream, func(chunk []byte) error {
			if len(chunk) != hashBytes {
				return fmt.Errorf("the hash has %d bytes, expected %d", len(chunk), hashBytes)
			}
			answer.hash, answer.activeAt = binary.LittleEndian.Uint64(chunk), v.receiver.options.GetTime()
			v.transfer.recordProgress(len(chunk), answer.activeAt)
			return nil
		})
	})
	answer.failedAt = v.receiver.options.GetTime()
	return answer
}

// recordAcceptance ends the report of a refusal once the part that caused it has passed.
func (v *verifier) recordAcceptance(keys schema.KeyRange) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if !v.transfer.isRefused && (v.dispute.Key == nil || keys.ContainsKey(v.dispute.Key)) {
		v.receiver.refusal.Store(nil)
	}
}

// markUnverified precedes the ingestion of a part that no second peer has confirmed.
func (v *verifier) markUnverified() error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.transfer.isUnverified.Load() {
		return nil
	}
	manifest := v.transfer.manifest
	manifest.IsVerified = false
	if err := v.receiver.writeIncomingManifest(manifest); err != nil {
		return err
	}
	v.transfer.isUnverified.Store(true)
	return nil
}

// refuseCopy returns ErrDisputed, with the first differing key if a peer that differs still answers.
func (v *verifier) refuseCopy(ctx context.Context, c *comparison, keys schema.KeyRange) error {
	var differingKey []byte
	for peer, source := range v.sources {
		if hash, hasAnswered := c.hashes[peer]; hasAnswered && hash != c.hashes[c.supplier] && differingKey == nil {
			differingKey = findDifferingKey(ctx, [2]Source{v.sources[c.supplier], source}, v.transfer.manifest.ID, keys)
		}
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if differingKey != nil && !bytes.Equal(differingKey, v.dispute.Key) {
		v.dispute.Start, v.dispute.Key = keys.Start, differingKey
		if err := v.receiver.writeDispute(v.dispute); err != nil {
			return err
		}
	}
	description := v.dispute.describeDifference()
	v.receiver.refusal.Store(&description)
	v.transfer.isRefused = true
	return fmt.Errorf("%w: %s", ErrDisputed, description)
}
