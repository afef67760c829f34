package membership

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/topology"
)

// The membership checker explores one slot across incarnations and generations. With each generation
// as the target, it checks the two properties that ordering.TestExhaustiveConsensus assumes:
//
//   - Uniqueness: no two incarnations of a region cast a ballot in the target generation.
//   - Recovery: if a majority does, the first votes of every later generation follow from a state that
//     has a ballot from the target generation on, or the decision.
//
// Interleavings are far too many, so it enumerates schedules: for each process, the order in which it
// learns of incarnations, generations and the reservation. For one schedule it then computes the fixed
// point of all that the processes can do, when every point of every process can receive any message that
// teaches it nothing. That ignores causality and real time, and so includes every real execution.
// A process that raises its own incarnation counts as a restart on its disk. An earlier disk never outranks
// a later one here; TestExhaustiveReplacement covers that.

var membershipBounds = flag.String("membership.bounds", "",
	`bounds for TestExhaustiveMembership: the restarts of each region and the new generations, such as "21000/1"`)

// defaultMembershipBounds take a few seconds each.
var defaultMembershipBounds = []string{"210/0", "110/1", "200/2", "11000/0", "20000/1"}

type membershipChecker struct {
	*processModel
	bounds     *scheduleBounds
	quorums    quorums
	schedules  [topology.MaxRegionCount][]regionSchedule
	voterCount int

	chosen [topology.MaxRegionCount]*regionSchedule
	// listFirstProcesses takes the region and the first incarnation of a disk.
	listFirstProcesses func([2]uint64) []int32
	*membershipCoverage
}

// membershipCoverage counts the schedules, and those with each kind of output.
type membershipCoverage struct {
	scheduleCount int
	outputCounts  [outputRejoin + 1]int
}

// regionInput determines the outputs of a region.
type regionInput struct {
	schedule *regionSchedule
	region   int32
	outputs  [topology.MaxRegionCount]int32 // Of the other regions.
}

func newMembershipChecker(q quorums, bounds *scheduleBounds, isLastGeneration bool, coverage *membershipCoverage) *membershipChecker {
	c := &membershipChecker{processModel: newProcessModel(bounds.target), bounds: bounds, quorums: q, membershipCoverage: coverage}
	c.listFirstProcesses = protocoltest.MemoizeFunction(c.computeFirstProcesses)
	for region := range q.total {
		if c.schedules[region] = bounds.listRegionSchedules(region); bounds.last[region] > incarnationStep {
			c.firstStable = int32(region + 1)
		}
	}
	if !isLastGeneration {
		c.voterCount = q.total/2 + 1
	}
	return c
}

// computeFirstProcesses returns the initial voter, or else a learner on an empty disk and one on an old disk.
func (c *membershipChecker) computeFirstProcesses(key [2]uint64) (numbers []int32) {
	region, logged := int(key[0]), promise{incarnations: c.bounds.first, generation: c.bounds.first, isComplete: true}
	if key[1] == incarnationStep {
		return []int32{c.internProcess(modelProcess{Machine: Machine{quorums: c.quorums, promise: logged, isVoting: true, isTrusted: true}})}
	}
	logged.incarnations[region] = key[1] - incarnationStep
	for _, logged.isComplete = range [...]bool{false, true} {
		logged.isAttested = !logged.isComplete
		numbers = append(numbers, c.internProcess(modelProcess{Machine: New(region, c.quorums.total, logged, 0), evidence: evidence{hasLostWrites: true}}))
	}
	return numbers
}

func appendMissing(numbers []int32, added ...int32) []int32 {
	for _, number := range added {
		if number != 0 && !slices.Contains(numbers, number) {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// computeOutputs follows every process that is possible at each point of the region's schedule.
func (c *membershipChecker) computeOutputs(input regionInput) (outputs int32) {
	for _, disk := range input.schedule.disks {
		processes := slices.Clone(c.listFirstProcesses([2]uint64{uint64(input.region), disk.firstIncarnation}))
		for position := 0; position <= len(disk.events); position++ {
			var successors []int32
			for i := 0; i < len(processes); i++ {
				possible := c.listActions(c.getSituation(processes[i], &input))
				outputs, processes = c.uniteSets([2]int32{outputs, possible.outputs}), appendMissing(processes, possible.successors...)
				p := &c.processes.values[processes[i]]
				owesBallot := p.incarnations[input.region] == input.schedule.voter && p.generation == c.target && !p.hasCast
				if owesBallot {
					processes = appendMissing(processes, possible.afterBallot)
				}
				if position == len(disk.events) {
					continue
				}
				if next := disk.events[position]; !owesBallot || next.kind == eventIncarnation || next.kind == eventReservation {
					successors = appendMissing(successors, c.listSuccessors(transition{processes[i], input.region, next})...)
				}
			}
			processes = successors
		}
	}
	return outputs
}

func (c *membershipChecker) getSituation(process int32, input *regionInput) situation {
	s := situation{process: process, self: min(input.region, c.firstStable)}
	for from, set := range input.outputs[:c.quorums.total] {
		if set != 0 {
			s.messages[from] = c.filterMessages(inbox{process, set, input.region, int32(from)})
		}
	}
	slices.Sort(s.messages[c.firstStable:c.quorums.total]) // The region's own set is empty, so it comes first.
	return s
}

// checkSchedule returns the property that the chosen schedules violate, or "".
func (c *membershipChecker) checkSchedule() string {
	var outputs [topology.MaxRegionCount]int32
	for region, unchangedCount := 0, 0; unchangedCount < c.quorums.total; region = (region + 1) % c.quorums.total {
		reversed := c.quorums.total - 1 - region
		input := regionInput{c.chosen[reversed], int32(reversed), outputs}
		input.outputs[reversed] = 0
		if set := c.computeOutputs(input); set != outputs[reversed] {
			outputs[reversed], unchangedCount = set, 0
		}
		unchangedCount++
	}
	c.scheduleCount++
	var hasOutput [len(c.outputCounts)]bool
	voterCount := 0
	for region, set := range outputs[:c.quorums.total] {
		ballotCount := 0
		for _, number := range c.elements[set] {
			event := &c.outputs.values[number]
			if hasOutput[event.kind] = true; event.kind != outputBallot {
				continue
			}
			if ballotCount++; event.incarnation == c.chosen[region].voter {
				voterCount++
			}
		}
		if ballotCount > 1 {
			return "uniqueness"
		}
	}
	if voterCount > c.quorums.total/2 && hasOutput[outputFreeVotes] {
		return "recovery"
	}
	for kind, isPresent := range hasOutput {
		if isPresent {
			c.outputCounts[kind]++
		}
	}
	return ""
}

// checkSchedules chooses those of the regions from region on, at firstIndex or later if it is stable.
func (c *membershipChecker) checkSchedules(region, firstIndex, missingVoterCount int) error {
	if missingVoterCount < 0 || missingVoterCount > c.quorums.total-region {
		return nil
	}
	if region == c.quorums.total {
		if property := c.checkSchedule(); property != "" {
			return c.describeViolation(property)
		}
		return nil
	}
	if region <= int(c.firstStable) {
		firstIndex = 0
	}
	for index := firstIndex; index < len(c.schedules[region]); index++ {
		c.chosen[region] = &c.schedules[region][index]
		if err := c.checkSchedules(region+1, index, missingVoterCount-int(min(c.chosen[region].voter, 1))); err != nil {
			return err
		}
	}
	return nil
}

func (c *membershipChecker) describeViolation(property string) error {
	err := fmt.Errorf("%s is violated in generation %s", property, formatVector(c.target))
	for region, schedule := range c.chosen[:c.quorums.total] {
		err = fmt.Errorf("%w\nregion %d, voter %d: %v", err, region, schedule.voter/incarnationStep, schedule.disks)
	}
	return err
}

func checkMembership(t *testing.T, description string) {
	var first, last wire.Generation
	require.Regexp(t, `^(\d|\d{3}|\d{5})/\d$`, description, "-membership.bounds is malformed")
	restartCounts, generationCount := description[:len(description)-2], int(description[len(description)-1]-'0')
	for region, digit := range restartCounts {
		first[region], last[region] = incarnationStep, uint64(1+digit-'0')*incarnationStep
	}
	var coverage membershipCoverage
	for _, generations := range listGenerationSets(first, last, generationCount) {
		targets := listMergedGenerations(first, generations)
		for index, target := range targets {
			bounds := &scheduleBounds{first, last, generations, target, map[event]*event{}}
			c := newMembershipChecker(newQuorums(len(restartCounts)), bounds, index == len(targets)-1, &coverage)
			if err := c.checkSchedules(0, 0, c.voterCount); err != nil {
				t.Fatal(err)
			}
		}
	}
	counts := coverage.outputCounts
	t.Logf("%d schedules: %d with a ballot, %d with a rejoin, %d with free first votes", coverage.scheduleCount, counts[outputBallot], counts[outputRejoin], counts[outputFreeVotes])
	require.True(t, counts[outputBallot] > 0 && counts[outputRejoin] > 0, "a kind of step is never taken")
}

func TestExhaustiveMembership(t *testing.T) {
	descriptions := defaultMembershipBounds
	if *membershipBounds != "" {
		descriptions = []string{*membershipBounds}
	}
	for _, description := range descriptions {
		t.Run(description, func(t *testing.T) {
			t.Parallel()
			checkMembership(t, description)
		})
	}
}
