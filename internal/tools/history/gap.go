package history

import (
	"fmt"
	"slices"
)

// gap is an interval of a key in which calls with an unknown outcome may write.
type gap struct {
	open, close                      int64
	entryNode, absenceNode, exitNode uint32
	// The surrounding versions, or 0 at either end of the history.
	previousVersion, nextVersion uint64
	previousValue, nextValue     symbolicValue
	// If removalWitness is not noNode, that call found the key absent, so an
	// unknown call removed the previous version. If writeWitness is not noNode,
	// that call read the next version, so an unknown call wrote it.
	removalWitness, writeWitness uint32
}

// unknownWrite is what a call with an unknown outcome would do to a key.
type unknownWrite struct {
	call    uint32
	effect  effectKind
	operand digest
	state   *unknownCall
}

// uncertainKey is a key that calls with an unknown outcome may have written.
type uncertainKey struct {
	key    keyReference
	gaps   []gap // In order; open and close do not decrease.
	writes []unknownWrite
}

// collectGaps records the gaps of the key for attributeGaps.
func (t *timeline) collectGaps() error {
	c := t.checker
	key := uncertainKey{key: t.key}
	open := int64(minTime)
	for i := range t.intervals {
		span := &t.intervals[i]
		open = max(open, span.writeOpen)
		g := gap{
			open: open, close: span.close, entryNode: span.entryNode, absenceNode: span.absenceNode, exitNode: span.exitNode,
			previousValue: newKnownValue(zeroDigest), removalWitness: noNode, writeWitness: noNode,
		}
		if span.index > 0 {
			previous := &t.versions[span.index-1]
			g.previousVersion = previous.number
			if !span.isAbsentAtStart {
				g.previousValue, g.removalWitness = previous.value, span.absenceWitness
			}
		}
		isLast := span.index == len(t.versions)
		if !isLast {
			next := &t.versions[span.index]
			if g.nextVersion, g.nextValue = next.number, next.value; next.writer == nil {
				g.writeWitness = t.findWitness(next.events)
			}
		}
		if g.removalWitness != noNode || g.writeWitness != noNode {
			c.partialCheckCount.Add(1)
		}
		mayHoldInitialData := span.index == 0 && c.options.AllowInitialData
		if mayHoldInitialData && span.absenceWitness == noNode {
			g.writeWitness = noNode
		}
		switch {
		case g.removalWitness != noNode && !t.hasUnknownRemoval:
			return c.newRemovalViolation(t.key, &g)
		case g.writeWitness != noNode && !t.hasUnknownCreator:
			return c.newWriteViolation(t.key, &g)
		case len(t.unknownWrites) == 0:
		case !span.isAbsentAtStart || g.writeWitness != noNode || mayHoldInitialData || t.hasUnknownCreator && (isLast || t.hasUnknownRemoval):
			key.gaps = append(key.gaps, g)
		}
	}
	if len(t.unknownWrites) > 0 {
		key.writes = slices.Grow(key.writes, len(t.unknownWrites))
		for _, a := range t.unknownWrites {
			key.writes = append(key.writes, unknownWrite{call: a.call, effect: a.effect, operand: a.operand})
		}
		t.uncertainKeys = append(t.uncertainKeys, key)
	}
	return nil
}

func (c *checker) newRemovalViolation(key keyReference, g *gap, excluded ...uint32) error {
	message := fmt.Sprintf("a call found the key absent after version %d, which no committed call and no call with an unknown outcome can have removed", g.previousVersion)
	return c.newGapViolation(key, message, g.removalWitness, excluded)
}

func (c *checker) newWriteViolation(key keyReference, g *gap, excluded ...uint32) error {
	message := fmt.Sprintf("a call read version %d, which no committed call and no call with an unknown outcome can have written", g.nextVersion)
	if g.nextValue.known&knownNumber != 0 {
		message += fmt.Sprintf("; its value is %v", g.nextValue)
	}
	return c.newGapViolation(key, message, g.writeWitness, excluded)
}

func (c *checker) newGapViolation(key keyReference, message string, witness uint32, excluded []uint32) error {
	if len(excluded) > 0 {
		message += "; the other calls started in time, but their effects or their other keys rule them out"
	}
	return c.newKeyViolation(KindUnexplained, key, message, append([]uint32{witness}, excluded...)...)
}
