package ordering

import (
	"fmt"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/catchup"
	"github.com/forestamp/forestamp/internal/protocol/membership"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// maxUnloggedDecisions bounds memory while the disk stalls. Logged decisions
// only shorten a restart, so dropping them is safe.
const maxUnloggedDecisions = 4096

// voteLog assembles the next chunk of the log. Ballots are cast only while no
// write is outstanding, so a stalled disk makes a replica a learner.
type voteLog struct {
	encoder   wire.LogEncoder
	ballots   []wire.Ballot // Cast for the next or the outstanding write.
	decisions []wire.Ballot

	written, durable membership.Promise // Of the last write, and of the last durable one.
	outstanding      bool
	writtenAt        time.Duration
	syncDuration     time.Duration

	// unsureDeadline is the earliest end of a wait for votes.
	unsureDeadline time.Duration
}

func (l *voteLog) addBody(body *body) {
	if !body.logged {
		body.logged = true
		l.encoder.Append(body.batch)
	}
}

func (l *voteLog) addDecision(decision wire.Ballot) {
	if len(l.decisions) < maxUnloggedDecisions {
		l.decisions = appendBallot(l.decisions, decision)
	}
}

// writeLog casts the ballots that are due and emits them as one chunk.
func (r *Replica) writeLog() {
	log := &r.log
	if log.outstanding {
		return
	}
	log.encoder.Version = r.context.View.GetActiveVersion()
	if !r.records.hadRecords && r.writeRecords() {
		return
	}
	if !r.membership.IsVoting() {
		r.adoptVotes()
	} else {
		r.castBallots()
	}
	if len(log.ballots) > 0 || r.membership.GetPromise() != log.written || r.recovery.isLoggingVotes {
		r.emitChunk(r.getFloorMarker(), log.ballots, log.decisions)
		log.decisions, r.records.hadRecords = log.decisions[:0], false
	} else if !r.writeRecords() && r.membership.IsVoting() {
		r.scheduleBallots()
	}
}

// writeRecords emits a chunk without ballots if that raises the floor, and reports whether it did.
func (r *Replica) writeRecords() bool {
	records := r.takeRecords()
	if records != nil {
		r.context.Counters[protocol.RecordChunksLogged]++
		r.emitChunk(records, nil)
		r.records.hadRecords = true
	}
	return records != nil
}

// emitChunk ends the chunk with the promise, with records unless those are nil, and with ballotLists.
func (r *Replica) emitChunk(records *wire.Records, ballotLists ...[]wire.Ballot) {
	log, promise := &r.log, r.membership.GetPromise()
	write, header := &state.LogWrite{}, promise.GetHeader()
	header.MajorityDurable = max(r.durability.loggedMajority, r.context.View.Groups[r.context.Group].MajorityDurable)
	log.encoder.Append(&header)
	if records != nil {
		log.encoder.Append(records)
		write.MaxSlot, write.Floor = records.Through, records.Through
	}
	for _, ballots := range ballotLists {
		log.encoder.Append(&wire.Consensus{Generation: promise.GetGeneration(), Ballots: ballots})
		for i := range ballots {
			write.MaxSlot = max(write.MaxSlot, ballots[i].Last)
		}
	}
	write.Data = log.encoder.Finish()
	log.written, log.outstanding, log.writtenAt = promise, true, r.context.Now
	r.context.Post(protocol.RoleDriver, write)
}

// completeLogWrite sends and counts the ballots of the write that became durable.
func (r *Replica) completeLogWrite() {
	log := &r.log
	ballots := log.ballots
	log.ballots, log.outstanding, log.durable, log.syncDuration = nil, false, log.written, r.context.Now-log.writtenAt
	if len(ballots) > 0 && log.durable.GetGeneration() == r.membership.GetGeneration() {
		r.context.SendToGroupPeers(protocol.RouteUrgent, &wire.Consensus{Generation: log.durable.GetGeneration(), Ballots: ballots})
		for i := range ballots {
			r.trackVoter(&ballots[i])
			r.countBallot(&ballots[i])
		}
	}
	if r.recovery.isLoggingVotes {
		r.recovery.isLoggingVotes = false
		r.membership.CompleteAdoption()
	}
	r.raiseLogFloor(r.records.written)
}

// ExtractPromise returns a chunk with the header, the generation and the floor of chunk, and no ballot, batch or record.
// As the last chunk of a log, it lets all others be deleted once their slots are durable.
func ExtractPromise(chunk []byte, layout topology.Layout, group int) ([]byte, error) {
	frame, err := wire.DecodeLogChunk(chunk, layout, group)
	if err != nil {
		return nil, err
	}
	encoder := wire.LogEncoder{Version: int(chunk[0])}
	for _, message := range frame.Messages {
		switch message := message.(type) {
		case *wire.LogHeader:
			encoder.Append(message)
		case *wire.Records:
			encoder.Append(catchup.NewFloorMarker(message.Through))
		case *wire.Consensus:
			encoder.Append(&wire.Consensus{Generation: message.Generation})
		}
	}
	return encoder.Finish(), nil
}

// replayChunk restores the ballots, the batches and the floor of chunk, and updates logged.
func (r *Replica) replayChunk(chunk []byte, logged *membership.Promise) error {
	frame, err := wire.DecodeLogChunk(chunk, r.context.Layout, r.context.Group)
	if err != nil {
		return err
	}
	for _, message := range frame.Messages {
		switch message := message.(type) {
		case *wire.LogHeader:
			*logged = membership.NewPromise(*message, logged.GetGeneration())
			r.durability.loggedMajority = max(r.durability.loggedMajority, message.MajorityDurable)
		case *wire.Batch:
			if message, err = message.Validate(r.context.Layout, r.context.Group, &r.arrivals.program, nil); err != nil {
				return err
			}
			if message.Slot > r.delivered {
				r.bodies.addBatch(r.bodies.getOrCreateSet(message.Slot), message, true)
			}
		case *wire.Consensus:
			*logged = membership.NewPromise(logged.GetHeader(), message.Generation)
			for i := range message.Ballots {
				if err := r.checkDecision(&message.Ballots[i]); err != nil {
					return err
				}
				r.importHistory(&wire.Consensus{Generation: message.Generation, Ballots: message.Ballots[i : i+1]})
			}
		case *wire.Records:
			r.records.written = message.Through
		default:
			return fmt.Errorf("unexpected record of type %T", message)
		}
	}
	return nil
}
