package simulation

import (
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/catchup"
)

// workKind is something that a step receives or produces, and that takes CPU time.
type workKind int

const (
	stepWork               workKind = iota
	messageWork                     // An input or output other than a frame.
	receivedFrameWork               // It includes the transport's system call and decryption.
	sentFrameWork                   // Likewise.
	kilobyteWork                    // Of the frames in both directions.
	callWork                        // A call or a read request.
	attemptWork                     // An attempt of a batch or, in execution, of a slot that the step queues.
	effectWork                      // An attempt whose effects come from a peer's record.
	pullWork                        // An attempt that a received wire.Pull names.
	receivedReportWork              // A report or a result.
	sentReportWork                  // Likewise.
	receivedDependencyWork          // A shared attempt.
	sentDependencyWork              // Likewise.
	workKindCount
)

func (k workKind) String() string {
	return [...]string{"steps", "messages", "frames_in", "frames_out", "kilobytes", "calls", "attempts", "effects", "pulls", "reports_in", "reports_out", "shared_in", "shared_out"}[k]
}

type workCounts [workKindCount]int

// serverCosts holds the CPU time of each kind of work, by role.
type serverCosts [protocol.RoleCount][workKindCount]time.Duration

const nanosecond = time.Nanosecond

// measuredCosts are those of a 4-core virtual machine in a cluster of 22 groups. They include the time for which
// the machine's other threads preempt a step. See journal/simulator-calibration.md.
var measuredCosts = serverCosts{
	protocol.RoleNetwork: {
		stepWork: 15 * microsecond, messageWork: 1800 * nanosecond, receivedFrameWork: 13 * microsecond, sentFrameWork: 14 * microsecond, kilobyteWork: 2 * microsecond,
	},
	protocol.RoleCoordinator: {stepWork: 15 * microsecond, messageWork: 700 * nanosecond, callWork: 7 * microsecond, receivedReportWork: microsecond},
	protocol.RoleOrdering:    {stepWork: 20 * microsecond, messageWork: 1200 * nanosecond, attemptWork: 500 * nanosecond},
	protocol.RoleExecution: {
		stepWork: 35 * microsecond, messageWork: 700 * nanosecond, callWork: 6 * microsecond, attemptWork: 8 * microsecond, effectWork: 4 * microsecond,
		pullWork: microsecond, receivedReportWork: 600 * nanosecond, sentReportWork: 200 * nanosecond, sentDependencyWork: 2500 * nanosecond,
	},
	protocol.RoleEvaluator: { // Scaled by the benchmark of journal/evaluator-cost.md. A sent report includes its derivation.
		stepWork: 20 * microsecond, messageWork: 500 * nanosecond, receivedDependencyWork: 1500 * nanosecond, receivedReportWork: 300 * nanosecond, sentReportWork: 1900 * nanosecond,
	},
}

func (c *serverCosts) getCost(role protocol.Role, counts *workCounts) (cost time.Duration) {
	for kind, count := range counts {
		cost += c[role][kind] * time.Duration(count)
	}
	return cost
}

// getMinCost returns a lower bound of the cost of a step, without a look into its messages.
func (c *serverCosts) getMinCost(role protocol.Role, inputs []protocol.Envelope) time.Duration {
	counts := workCounts{stepWork: 1}
	for i := range inputs {
		if _, isFrame := inputs[i].Body.(*protocol.Frame); isFrame {
			counts[receivedFrameWork]++
		} else {
			counts[messageWork]++
		}
	}
	return c.getCost(role, &counts)
}

// countWork returns the work of a step. Calls for different roles may be concurrent.
func (c *processor) countWork(e *entryCounter, role protocol.Role, inputs, outputs []protocol.Envelope) (counts workCounts) {
	counts[stepWork] = 1
	byteCount := 512 // It rounds the kilobytes.
	for i := range inputs {
		if frame, isFrame := inputs[i].Body.(*protocol.Frame); isFrame {
			counts[receivedFrameWork]++
			byteCount += len(frame.Data)
		} else if counts[messageWork]++; role != protocol.RoleNetwork {
			c.countInput(e, &counts, inputs[i].Body)
		}
	}
	for i := range outputs {
		if frame, isFrame := outputs[i].Body.(*protocol.Frame); isFrame {
			counts[sentFrameWork]++
			byteCount += len(frame.Data)
		} else if counts[messageWork]++; role != protocol.RoleNetwork {
			c.countOutput(e, &counts, outputs[i].Body)
		}
	}
	counts[kilobyteWork] = byteCount / 1024
	return counts
}

func (c *processor) countInput(e *entryCounter, counts *workCounts, body any) {
	switch body := body.(type) {
	case protocol.Calls:
		counts[callWork] += len(body)
	case *wire.ReadRequests:
		counts[callWork] += countEntries(&e.reader, body.Data, &e.request, (*wire.Reader).ReadReadRequest)
	case *wire.Batch:
		counts[attemptWork] += body.Count
	case *wire.Pull:
		counts[pullWork] += len(body.IDs)
	case *wire.Reports:
		counts[receivedReportWork] += countEntries(&e.reader, body.Data, &e.report, (*wire.Reader).ReadReport)
	case *wire.Results:
		counts[receivedReportWork] += countEntries(&e.reader, body.Data, &e.result, (*wire.Reader).ReadResult)
	case *wire.Dependencies:
		counts[receivedDependencyWork] += countEntries(&e.reader, body.Data, &e.dependency, (*wire.Reader).ReadDependency)
	case *wire.Records:
		entries, _ := catchup.DecodeRecords(body.Records, c.layout, c.group) // The executor fails on a malformed one.
		counts[effectWork] += len(entries)
	case *protocol.Delivery:
		c.addDelivery(body)
	}
}

func (c *processor) countOutput(e *entryCounter, counts *workCounts, body any) {
	switch body := body.(type) {
	case *wire.Reports:
		counts[sentReportWork] += countEntries(&e.reader, body.Data, &e.report, (*wire.Reader).ReadReport)
	case *wire.Results:
		counts[sentReportWork] += countEntries(&e.reader, body.Data, &e.result, (*wire.Reader).ReadResult)
	case *wire.Dependencies:
		counts[sentDependencyWork] += countEntries(&e.reader, body.Data, &e.dependency, (*wire.Reader).ReadDependency)
	case *protocol.Progress:
		counts[attemptWork] += c.takeQueuedAttempts(body)
	}
}

// entryCounter is the scratch memory in which one role's work is counted.
type entryCounter struct {
	reader     wire.Reader
	request    wire.ReadRequest
	report     wire.Report
	result     wire.Result
	dependency wire.Dependency
}

func countEntries[T any](reader *wire.Reader, data []byte, entry *T, readEntry func(*wire.Reader, *T) bool) (count int) {
	for *reader = wire.NewReader(data); readEntry(reader, entry); {
		count++
	}
	return count
}
