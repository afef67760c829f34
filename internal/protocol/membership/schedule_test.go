package membership

import (
	"fmt"
	"slices"

	"github.com/forestamp/forestamp/internal/format/wire"
)

// This file enumerates the schedules of one region for the checker in membership_test.go.

// incarnationStep is the first incarnation, and the distance to each next one.
const incarnationStep = 1 << incarnationRandomBits

type eventKind uint8

const (
	eventIncarnation eventKind = iota // The process learns of a peer's next incarnation.
	eventGeneration                   // It starts or learns of a generation.
	eventReservation                  // It reserves the slot, or learns of that, in the target generation.
	eventRestart                      // The next incarnation starts on its disk.
)

// event is a change of what a process knows. One that learns several things at once has the same
// state as after learning them singly, and has sent less.
type event struct {
	kind                     eventKind
	incarnations, generation wire.Generation
}

func formatVector(vector wire.Generation) string {
	for i := range vector {
		vector[i] /= incarnationStep
	}
	return fmt.Sprint(vector)
}

func (e *event) String() string {
	return [...]string{"incarnation " + formatVector(e.incarnations), "generation " + formatVector(e.generation), "reservation", "restart"}[e.kind]
}

// diskSchedule lists the events of the processes on one disk. Any disk but the first is empty or old,
// and the processes of the others keep running.
type diskSchedule struct {
	firstIncarnation uint64
	events           []*event
}

func (d diskSchedule) String() string {
	return fmt.Sprintf("incarnation %d: %v", d.firstIncarnation/incarnationStep, d.events)
}

// regionSchedule has the schedules of a region's disks.
type regionSchedule struct {
	disks []diskSchedule
	// voter is the incarnation that belongs to a majority of ballots in the target generation, or 0.
	voter uint64
}

// scheduleBounds says which incarnations and generations exist.
type scheduleBounds struct {
	first, last wire.Generation // The incarnations of each region. first is also the first generation.
	generations []wire.Generation
	target      wire.Generation
	events      map[event]*event
}

// knowledge is the result of a sequence of events.
type knowledge struct {
	incarnations, generation wire.Generation
	hasReserved              bool
}

// listSequences returns the maximal sequences of events that follow known, up to lastIncarnation
// of region. A process that stops earlier, or that omits a reservation, only sends less.
func (b *scheduleBounds) listSequences(region int, lastIncarnation uint64, known knowledge) (sequences [][]*event) {
	addEvent := func(e event, next knowledge) {
		if b.events[e] == nil {
			b.events[e] = &e
		}
		for _, rest := range b.listSequences(region, lastIncarnation, next) {
			sequences = append(sequences, append([]*event{b.events[e]}, rest...))
		}
	}
	mayReserve := known.generation == b.target && !known.hasReserved
	if mayReserve {
		addEvent(event{kind: eventReservation}, knowledge{known.incarnations, known.generation, true})
	}
	for other, incarnation := range known.incarnations {
		var learned wire.Generation
		learned[other] = incarnation + incarnationStep
		if merged := known.incarnations.Merge(learned); other != region && incarnation < b.last[other] {
			addEvent(event{kind: eventIncarnation, incarnations: learned}, knowledge{merged, known.generation, known.hasReserved})
		} else if other == region && incarnation < lastIncarnation && !mayReserve {
			addEvent(event{kind: eventRestart}, knowledge{merged, known.generation, false})
		}
	}
	for _, generation := range b.generations {
		if merged := known.generation.Merge(generation); merged != known.generation && known.incarnations.Merge(generation) == known.incarnations && !mayReserve {
			addEvent(event{kind: eventGeneration, generation: generation}, knowledge{known.incarnations, merged, false})
		}
	}
	if sequences == nil {
		return [][]*event{nil}
	}
	return sequences
}

// listDiskSchedules returns every way to run the incarnations of region from firstIncarnation on.
func (b *scheduleBounds) listDiskSchedules(region int, firstIncarnation uint64) (all [][]diskSchedule) {
	if firstIncarnation > b.last[region] {
		return [][]diskSchedule{nil}
	}
	known := knowledge{incarnations: b.first, generation: b.first}
	known.incarnations[region] = firstIncarnation
	for last := firstIncarnation; last <= b.last[region]; last += incarnationStep {
		laterDisks := b.listDiskSchedules(region, last+incarnationStep)
		for _, events := range b.listSequences(region, last, known) {
			for _, later := range laterDisks {
				all = append(all, append([]diskSchedule{{firstIncarnation, events}}, later...))
			}
		}
	}
	return all
}

func (b *scheduleBounds) listRegionSchedules(region int) (schedules []regionSchedule) {
	for _, disks := range b.listDiskSchedules(region, incarnationStep) {
		for voter := uint64(0); voter <= b.last[region]; voter += incarnationStep {
			schedules = append(schedules, regionSchedule{disks, voter})
		}
	}
	return schedules
}

// listGenerationSets returns every set of count generations above first, of incarnations up to last.
func listGenerationSets(first, last wire.Generation, count int) [][]wire.Generation {
	vectors := []wire.Generation{first}
	for region := range first {
		for _, vector := range vectors {
			for vector[region] += incarnationStep; vector[region] <= last[region]; vector[region] += incarnationStep {
				vectors = append(vectors, vector)
			}
		}
	}
	sets := [][]wire.Generation{nil}
	for _, vector := range vectors[1:] {
		for _, set := range sets {
			if len(set) < count {
				sets = append(sets, append(slices.Clone(set), vector))
			}
		}
	}
	return slices.DeleteFunc(sets, func(set []wire.Generation) bool { return len(set) < count })
}

// listMergedGenerations returns first and every generation that results from merging it with some of generations.
func listMergedGenerations(first wire.Generation, generations []wire.Generation) []wire.Generation {
	merged := []wire.Generation{first}
	for _, generation := range generations {
		for _, earlier := range merged {
			merged = append(merged, earlier.Merge(generation))
		}
	}
	slices.SortFunc(merged, wire.Generation.Compare)
	return slices.Compact(merged)
}
