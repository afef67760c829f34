package history

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/forestamp/forestamp/internal/txn"
)

// maxCallCount leaves half of the 32-bit node numbers to virtual nodes.
const maxCallCount = math.MaxInt32

// checker holds the state of one check. It proceeds in five steps:
//
//  1. calls.go merges the calls of one request into a transaction.
//  2. evaluate.go reduces each transaction to accesses, and timeline.go orders
//     the accesses of each key by version, checks their values and emits
//     dependency edges.
//  3. unknown.go attributes the versions that have no known writer to
//     transactions with an unknown outcome.
//  4. graph.go looks for a cycle of dependencies and real-time order, and positions.go
//     for positions that repeat or contradict a dependency.
//  5. moves.go checks the values that Move carried from key to key.
//
// Every edge and constraint holds in every valid serial order, so a violation is
// never a false alarm. Where an observation has several explanations, only their
// common consequences are used, and partialCheckCount counts it.
type checker struct {
	// appendedPrefixes holds the keys to which a call with an unknown outcome appends its position.
	appendedPrefixes map[string]bool

	options     Options
	blocks      []block
	workerCount int
	workers     []*worker
	report      Report

	// The number of the first call and the first variable of each block, and the totals.
	firstCalls, firstVariables []uint32
	// By call: its role, and the interval in which its transaction took effect.
	roles        []role
	starts, ends []int64
	positions    []txn.Position // Zero if no result has one.
	scans        scanIndex

	nodeCount         atomic.Uint32 // Calls, then virtual nodes.
	partialCheckCount atomic.Int64
	movedValues       []symbolicValue // By variable.
	outputs           []timelineOutput
}

func checkBlocks(blocks []block, options Options) (*Report, error) {
	if options.BufferBytes < 0 {
		return nil, fmt.Errorf("BufferBytes is %d, expected 0 or more", options.BufferBytes)
	}
	c := &checker{options: options, blocks: blocks, workerCount: runtime.GOMAXPROCS(0)}
	if options.AllowMissingCalls {
		c.partialCheckCount.Add(1)
	}
	if err := c.runSteps(); err != nil && !errors.As(err, &c.report.Violation) {
		return nil, err
	}
	report := c.report
	report.PartialCheckCount = int(c.partialCheckCount.Load())
	return &report, nil
}

func (c *checker) runSteps() error {
	accessCount, err := c.mergeCalls()
	if err != nil {
		return err
	}
	c.nodeCount.Store(uint32(len(c.roles)))
	c.movedValues = make([]symbolicValue, c.firstVariables[len(c.blocks)])
	passCount := 1 + accessCount*int64(unsafe.Sizeof(access{}))/cmp.Or(c.options.BufferBytes, DefaultBufferBytes)
	passCount = min(passCount, maxPassCount)
	for pass := range int(passCount) {
		if passCount > 1 {
			runtime.GC() // Without it the buffers of two passes would coexist.
		}
		if err := c.checkKeys(pass, int(passCount), getBucketCount(accessCount/passCount)); err != nil {
			return err
		}
	}
	attribution, err := c.attributeGaps()
	// A cycle can make gaps look unexplained, so it is the better explanation.
	if err := cmp.Or(c.checkGraph(attribution), err); err != nil {
		return err
	}
	if err := cmp.Or(c.checkMovedValues(), c.checkCounts(), c.checkDeletedCounts()); err != nil {
		return err
	}
	return c.checkUniquePositions()
}

const maxPassCount = 256

// visitCalls decodes the calls of a block, and visits each with its number and
// its first variable.
func (c *checker) visitCalls(w *worker, blockIndex int, visit func(r *record, call, firstVariable uint32) error) error {
	b := &c.blocks[blockIndex]
	data, err := w.loader.loadBlock(b)
	if err != nil {
		return err
	}
	variable := c.firstVariables[blockIndex]
	for call := c.firstCalls[blockIndex]; call < c.firstCalls[blockIndex+1]; call++ {
		if data, err = w.record.decodeCall(data); err != nil {
			return fmt.Errorf("%s: %w", c.getCallName(call), err)
		}
		if err := visit(&w.record, call, variable); err != nil {
			return err
		}
		variable += w.record.moveCount
	}
	if len(data) > 0 {
		return fmt.Errorf("source %q: a block has %d bytes after its %d calls", b.source.Name, len(data), b.callCount)
	}
	return nil
}

// checkKeys checks the keys that belong to one pass.
func (c *checker) checkKeys(pass, passCount, bucketCount int) error {
	accesses := make([]bucketedItems[access], len(c.blocks))
	err := c.runTasks(len(c.blocks), func(w *worker, blockIndex int) error {
		var callAccesses []access
		err := c.visitCalls(w, blockIndex, func(r *record, call, firstVariable uint32) error {
			if c.roles[call] == roleIgnored || c.roles[call] == roleUnknown && c.options.AllowMissingCalls {
				return nil
			}
			if err := w.evaluator.evaluateCall(r, firstVariable); err != nil {
				if r.outcome != outcomeResult {
					return nil // The request cannot commit.
				}
				return c.newViolation(KindResult, err.Error(), call)
			}
			if w.evaluator.isPartial && pass == 0 {
				c.partialCheckCount.Add(1)
			}
			callAccesses = w.evaluator.appendAccesses(callAccesses[:0], call)
			for i := range callAccesses {
				a := &callAccesses[i]
				key := w.evaluator.getKey(a.keyIndex)
				bucket := getBucket(getBytes(key), passCount*bucketCount) - pass*bucketCount
				if bucket >= 0 && bucket < bucketCount && (!a.isUnknown || a.effect != effectNone) {
					a.keyHash, a.segment = getHash(getBytes(key)), c.scans.findSegment(key)
					a.isAppended = c.mayBeAppended(key)
					w.accesses.addItem(a, bucket)
				}
			}
			return nil
		})
		accesses[blockIndex] = w.accesses.takeItems(bucketCount)
		return err
	})
	if err != nil {
		return err
	}
	outputs := make([]timelineOutput, bucketCount)
	err = c.runTasks(bucketCount, func(w *worker, bucket int) error {
		t := &w.timeline
		t.checker, t.timelineOutput = c, timelineOutput{edges: t.edges[:0]}
		err := w.accesses.visitGroups(accesses, bucket, func(a *access) uint64 { return a.keyHash }, t.checkKey)
		outputs[bucket] = t.timelineOutput
		outputs[bucket].edges = slices.Clone(t.edges)
		return err
	})
	c.workers = nil // Their buffers point into the accesses, and a hot key makes them large.
	for i := range outputs {
		c.report.KeyCount += outputs[i].keyCount
	}
	c.outputs = append(c.outputs, outputs...)
	return err
}
