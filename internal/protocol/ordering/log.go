package ordering

import (
	"fmt"
	"math"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
)

const never = time.Duration(math.MaxInt64)

// maxUnloggedDecisions bounds memory while the disk stalls. Logged decisions
// only shorten a restart, so dropping them is safe.
const maxUnloggedDecisions = 4096

// voteLog assembles the next chunk of the log. Ballots are cast only while no
// write is outstanding, so a stalled disk makes a replica a learner.
type voteLog struct {
	encoder   wire.Encoder
	ballots   []wire.Ballot // Cast for the next or the outstanding write.
	decisions []wire.Ballot

	written, durable wire.LogHeader // Of the last write, and of the last durable one.
	outstanding      bool
	writtenAt        time.Duration
	writtenSlot      state.Slot // The ended slot at the last write.
	syncDuration     time.Duration

	// unsureDeadline is the earliest end of a wait for votes.
	unsureDeadline time.Duration
}

func (l *voteLog) addBody(body *body) {
	if !body.logged {
		body.logged = true
		l.encoder.Append(body.attempt)
	}
}

func (l *voteLog) addDecision(decision wire.Ballot) {
	if len(l.decisions) < maxUnloggedDecisions {
		l.decisions = appendBallot(l.decisions, decision)
	}
}

// writeLog casts the ballots that are due and returns them as one chunk. It
// writes at most once per slot, so that confirms share the votes' fsync.
func (r *Replica) writeLog(mayClose bool) *state.LogWrite {
	log := &r.log
	if log.outstanding {
		return nil
	}
	header := wire.LogHeader{Generation: r.recovery.generation, Complete: r.recovery.complete}
	if !r.recovery.voting {
		r.adoptVotes()
	} else if r.context.GetEndedSlot() != log.writtenSlot {
		r.castBallots(mayClose)
	}
	if len(log.ballots) == 0 && header == log.written && !r.recovery.adopting {
		if r.recovery.voting {
			r.scheduleBallots()
		}
		return nil
	}
	write := &state.LogWrite{}
	log.encoder.Append(&header)
	for _, ballots := range [...][]wire.Ballot{log.ballots, log.decisions} {
		log.encoder.Append(&wire.Consensus{Generation: header.Generation, Ballots: ballots})
		for i := range ballots {
			write.MaxSlot = max(write.MaxSlot, ballots[i].Last)
		}
	}
	write.Data, log.decisions = log.encoder.Finish(0), log.decisions[:0]
	log.written, log.outstanding, log.writtenAt, log.writtenSlot = header, true, r.context.Now, r.context.GetEndedSlot()
	return write
}

// CompleteLogWrite sends and counts the ballots of the write that became durable.
func (r *Replica) CompleteLogWrite() {
	log := &r.log
	ballots := log.ballots
	log.ballots, log.outstanding, log.durable, log.syncDuration = nil, false, log.written, r.context.Now-log.writtenAt
	if len(ballots) > 0 && log.durable.Generation == r.recovery.generation {
		r.context.Outbox.SendToGroupPeers(&wire.Consensus{Generation: log.durable.Generation, Ballots: ballots})
		for i := range ballots {
			r.countBallot(&ballots[i])
		}
	}
	r.completeAdoption()
}

// GetSyncDuration returns how long the last log write took.
func (r *Replica) GetSyncDuration() time.Duration { return r.log.syncDuration }

func (r *Replica) replayChunk(chunk []byte) error {
	frame, err := wire.DecodeFrame(chunk, r.context.Layout)
	if err != nil {
		return err
	}
	for _, message := range frame.Messages {
		switch message := message.(type) {
		case *wire.LogHeader:
			r.recovery.generation, r.recovery.complete = message.Generation, message.Complete
		case *wire.Attempt:
			if message.Slot > r.delivered {
				r.bodies.addAttempt(r.bodies.getOrCreateSet(message.Slot), message, true)
			}
		case *wire.Consensus:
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
