package ordering

import (
	"fmt"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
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

	written, durable promise         // Of the last write, and of the last durable one.
	writtenSlots     wire.Generation // Those of the admissions in the last write.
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
	if !r.membership.isVoting {
		r.adoptVotes()
	} else {
		r.castBallots()
	}
	header := r.membership.promise
	if len(log.ballots) == 0 && header == log.written && !r.recovery.isLoggingVotes && !r.hasUnloggedRenewal() {
		if r.membership.isVoting {
			r.scheduleBallots()
		}
		return
	}
	write := &state.LogWrite{}
	log.encoder.Append(&wire.LogHeader{
		Incarnations: header.incarnations, Complete: header.isComplete,
		Owners: header.owners, Admissions: r.buildAdmissions(), WallTime: r.context.GetWallTime(),
	})
	for _, ballots := range [...][]wire.Ballot{log.ballots, log.decisions} {
		log.encoder.Append(&wire.Consensus{Generation: header.generation, Ballots: ballots})
		for i := range ballots {
			write.MaxSlot = max(write.MaxSlot, ballots[i].Last)
		}
	}
	write.Data, log.decisions = log.encoder.Finish(), log.decisions[:0]
	log.written, log.writtenSlots, log.outstanding, log.writtenAt = header, r.admissions.slots, true, r.context.Now
	r.context.Post(protocol.RoleDriver, write)
}

// completeLogWrite sends and counts the ballots of the write that became durable.
func (r *Replica) completeLogWrite() {
	log := &r.log
	ballots := log.ballots
	log.ballots, log.outstanding, log.durable, log.syncDuration = nil, false, log.written, r.context.Now-log.writtenAt
	if len(ballots) > 0 && log.durable.generation == r.membership.generation {
		r.context.SendToGroupPeers(protocol.RouteUrgent, &wire.Consensus{Generation: log.durable.generation, Ballots: ballots})
		for i := range ballots {
			r.countBallot(&ballots[i])
		}
	}
	if r.recovery.isLoggingVotes {
		r.recovery.isLoggingVotes, r.membership.isTrusted = false, true
	}
}

// ExtractPromise returns a chunk with the header and the generation of chunk, and no ballot or batch.
// As the last chunk of a log, it lets all others be deleted once their slots are durable.
func ExtractPromise(chunk []byte, layout topology.Layout, group int) ([]byte, error) {
	frame, err := wire.DecodeLogChunk(chunk, layout, group)
	if err != nil {
		return nil, err
	}
	var encoder wire.LogEncoder
	for _, message := range frame.Messages {
		switch message := message.(type) {
		case *wire.LogHeader:
			encoder.Append(message)
		case *wire.Consensus:
			encoder.Append(&wire.Consensus{Generation: message.Generation})
		}
	}
	return encoder.Finish(), nil
}

func (r *Replica) replayChunk(chunk []byte) error {
	frame, err := wire.DecodeLogChunk(chunk, r.context.Layout, r.context.Group)
	if err != nil {
		return err
	}
	for _, message := range frame.Messages {
		switch message := message.(type) {
		case *wire.LogHeader:
			r.membership.incarnations, r.membership.isComplete, r.membership.owners = message.Incarnations, message.Complete, message.Owners
			r.replayAdmissions(message)
		case *wire.Batch:
			if err := message.Validate(r.context.Layout, r.context.Group, &r.arrivals.program, nil); err != nil {
				return err
			}
			if message.Slot > r.delivered {
				r.bodies.addBatch(r.bodies.getOrCreateSet(message.Slot), message, true)
			}
		case *wire.Consensus:
			r.membership.generation = message.Generation
			for i := range message.Ballots {
				if err := r.checkDecision(&message.Ballots[i]); err != nil {
					return err
				}
				r.importHistory(&wire.Consensus{Generation: message.Generation, Ballots: message.Ballots[i : i+1]})
			}
		default:
			return fmt.Errorf("unexpected record of type %T", message)
		}
	}
	return nil
}
