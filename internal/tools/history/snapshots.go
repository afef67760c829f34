package history

import "fmt"

// A snapshot read must fit the order of dependencies and positions, and sees no write that starts after its end. Real time
// binds it in no other way: it has no start, and what it misses may have ended before what it sees began.

// addSnapshotRead follows the recording of the times of call, which has the result r.
func (c *checker) addSnapshotRead(r *record, call uint32) error {
	if !r.isSnapshot {
		return nil
	}
	if c.starts[call] = minTime; !r.position.IsZero() && r.position.GetSlot() < r.minPosition.GetSlot() {
		return &Violation{Kind: KindPosition, Message: fmt.Sprintf("%s has the position %v, which is below its minimum position %v", c.getCallName(call), r.position, r.minPosition)}
	}
	return nil
}

func (c *checker) isSnapshotRead(node uint32) bool {
	return int(node) < len(c.starts) && c.starts[node] == minTime
}

// narrowByPosition returns those of the absences first to last in which the position of call can lie.
func (t *timeline) narrowByPosition(call uint32, first, last int) (int, int) {
	positions := t.checker.positions
	for index := last; index > first && !positions[call].IsZero(); index-- {
		switch remover := t.absences[index].absenceNode; {
		case int(remover) >= len(positions) || positions[remover].IsZero():
		case positions[remover].Compare(positions[call]) < 0:
			return index, last
		default:
			last = index - 1
		}
	}
	return first, last
}
