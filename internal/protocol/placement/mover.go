package placement

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// Tuning holds the constants of a Mover. None affects safety.
type Tuning struct {
	// Lead is how long before its slot a phase is announced. A coordinator that learns of it later stamps its calls twice.
	Lead time.Duration
	// AbortTimeout is how long a move may make no progress while its shards depend on two groups.
	AbortTimeout time.Duration
	// A move takes about MoveBytes to each destination, and at most MaxMoveShardCount shards.
	MoveBytes         int64
	MaxMoveShardCount int
	// A transfer ends at TransferBytes or TransferKeyCount, and a listing at PageKeyCount.
	TransferBytes, TransferKeyCount, PageKeyCount int
}

// DefaultTuning is the Tuning of a server.
var DefaultTuning = Tuning{
	Lead: 1200 * time.Millisecond, AbortTimeout: 8 * time.Second, MoveBytes: 8 << 30, MaxMoveShardCount: 1024,
	TransferBytes: 256 << 10, TransferKeyCount: 256, PageKeyCount: 32768,
}

const (
	retryDelay = 100 * time.Millisecond
	// minRereadInterval separates the reads of the cluster state that failures cause.
	minRereadInterval = time.Second
	maxLeadFactor     = 8
)

var errSourceReleased = errors.New("a source has left it while group 0 had no reachable quorum")

// Goal is what a Mover works toward, once it has ended the move that the cluster state already has.
type Goal struct {
	// Destinations holds the group by shard. A shard that is there already is skipped.
	Destinations map[int]int
	// ShardBytes estimates the size of a shard.
	ShardBytes int64
	// BytesPerSecond, unless it is 0, bounds the rate at which each destination fills.
	BytesPerSecond int64
	// IsCanceled aborts the current move, unless its end is already fixed, and starts none.
	IsCanceled bool
}

// Progress counts what one Mover has done.
type Progress struct {
	CopiedBytes      int64
	MovedShardCount  int
	AbortedMoveCount int
	// LastError is that of the latest request or listing that had to be repeated, or nil after a later move has succeeded.
	LastError error
}

// Config holds the parameters of a Mover.
type Config struct {
	Goal   Goal
	Tuning Tuning
	// Layout is that of init.
	Layout        topology.Layout
	RequestWindow time.Duration
	Seed          uint64
}

// Action is a request to submit, or else a listing. The driver performs any number concurrently, gives up on each after some
// seconds, and passes each to Mover.CompleteAction exactly once.
type Action struct {
	Request *txn.Request
	Listing *KeyRequest

	// The driver sets Err, or else the field for the kind of action.
	Reply txn.Reply
	Page  *KeyPage
	Err   error

	complete func()
}

// Mover is an I/O-free state machine. Its driver calls Poll after each completion, and every few milliseconds.
type Mover struct {
	Config
	Progress Progress

	random           *rand.Rand
	now, clusterTime time.Duration
	view             *protocol.View
	actions          []*Action

	// state is in version of its row. It is nil while it must be read.
	state                  *cluster.State
	version                uint64
	isAccessingState       bool
	nextAccessAt, rereadAt time.Duration
	leadFactor             time.Duration

	phase *phase
	flows map[int]*flow // By group.

	isFinished bool
	err        error
}

// NewMover returns a Mover that has yet to read the cluster state.
func NewMover(config Config) *Mover {
	return &Mover{Config: config, random: rand.New(rand.NewPCG(config.Seed, 0)), leadFactor: 1, flows: map[int]*flow{}}
}

// GetResult reports whether the Mover has finished. It fails only if the goal is invalid, and then leaves no move open.
func (m *Mover) GetResult() (isFinished bool, err error) { return m.isFinished, m.err }

// Poll returns the actions that are due at the monotonic time now. view is the latest of the driver's node.
func (m *Mover) Poll(now time.Duration, view *protocol.View) (actions []*Action) {
	m.now, m.clusterTime, m.view = now, now+view.ClockOffset, view
	if m.isFinished {
		return nil
	}
	if m.phase != nil {
		m.phase.startActions()
	}
	switch {
	case m.isAccessingState || now < m.nextAccessAt:
	case m.state == nil:
		m.readState()
	default:
		m.changeShardMap()
	}
	actions, m.actions = m.actions, nil
	return actions
}

// CompleteAction accepts the outcome of an action at the monotonic time now.
func (m *Mover) CompleteAction(now time.Duration, action *Action) {
	if m.now = now; action.Reply.Err != nil {
		action.Err = action.Reply.Err
	}
	if action.Err != nil {
		if m.Progress.LastError = action.Err; now >= m.rereadAt && !m.isAccessingState { // Another Mover may have changed the map.
			m.state = nil
		}
	}
	action.complete()
}

// submitRequest gives request an ID that was created no later than createdAt. Every request of a Mover may apply any number of times.
func (m *Mover) submitRequest(request txn.Request, createdAt time.Duration, complete func(*Action)) {
	request.ID = txn.NewRequestID(time.Unix(0, int64(min(createdAt, m.clusterTime))), m.random.Uint64(), m.random.Uint64())
	m.startAction(&Action{Request: &request}, complete)
}

func (m *Mover) startAction(action *Action, complete func(*Action)) {
	action.complete, m.actions = func() { complete(action) }, append(m.actions, action)
}

// accessState submits a request on the row of the cluster state. Unless accept then sets that, it is read again.
func (m *Mover) accessState(request txn.Request, accept func(*txn.Result)) {
	m.isAccessingState = true
	m.submitRequest(request, m.clusterTime, func(action *Action) {
		if m.isAccessingState, m.state, m.rereadAt = false, nil, m.now+minRereadInterval; action.Err == nil {
			accept(action.Reply.Result)
		}
		if m.state == nil {
			m.nextAccessAt = m.now + retryDelay + time.Duration(m.random.Int64N(int64(retryDelay)))
		}
	})
}

func (m *Mover) readState() {
	m.accessState(cluster.NewReadRequest(cluster.StateKey), func(result *txn.Result) {
		row := cluster.GetRow(result)
		current, err := cluster.DecodeStateRow(row, m.Layout)
		if m.isFinished, m.err = err != nil, err; err == nil {
			m.setState(current, row.Version)
		}
	})
}

// setState keeps the work on the current phase only if the shard map has the same revision.
func (m *Mover) setState(current *cluster.State, version uint64) {
	if m.state, m.version = current, version; m.phase == nil || m.phase.state.ShardMap.Revision != current.ShardMap.Revision {
		m.phase = newPhase(m, current)
		m.restartFlows()
	}
}

// changeShardMap writes the next revision, if one is due.
func (m *Mover) changeShardMap() {
	p, move := m.phase, m.state.ShardMap.Move
	lead := m.Tuning.Lead * m.leadFactor
	announcedSlot := uint64(max(state.GetEndedSlot(m.clusterTime), p.lastSlot) + state.GetEndedSlot(lead))
	switch {
	case move == nil:
		routes, err := m.chooseRoutes()
		if m.isFinished, m.err = len(routes) == 0, err; !m.isFinished && m.mayStartMove(routes) {
			m.writeShardMap(announcedSlot, func(next *shardMap) { next.Move = &cluster.Move{Routes: routes, MirrorAfterSlot: announcedSlot} })
		}
	case move.EndAfterSlot == 0 && m.hasUnavailableShards(move): // A lead would only prolong that.
		endSlot := max(uint64(p.lastSlot), move.MirrorAfterSlot)
		m.writeShardMap(0, func(next *shardMap) { abortMove(next, endSlot) })
	case move.EndAfterSlot == 0 && m.shouldAbortMove():
		m.writeShardMap(announcedSlot, func(next *shardMap) { abortMove(next, announcedSlot) })
	case !p.isComplete():
	case move.EndAfterSlot != 0:
		m.writeShardMap(0, finishMove)
	case move.CopiedSlot == 0:
		m.writeShardMap(0, func(next *shardMap) { next.Move.CopiedSlot = uint64(p.lastSlot) })
	default:
		m.writeShardMap(announcedSlot, func(next *shardMap) { next.Move.EndAfterSlot = announcedSlot })
	}
}

// hasUnavailableShards reports, and records, whether move keeps a source from serving its shards.
func (m *Mover) hasUnavailableShards(move *cluster.Move) bool {
	if m.phase.isReleased {
		m.Progress.LastError = errSourceReleased
	}
	return m.phase.isReleased || m.findFullDestination(move.Routes) != nil || m.hasBlockedDestination(move.Routes)
}

// shouldAbortMove reports whether the move is canceled, or has no prospect of ending.
func (m *Mover) shouldAbortMove() bool {
	return m.Goal.IsCanceled || m.now-m.phase.getProgressTime() > m.Tuning.AbortTimeout*m.leadFactor
}

// writeShardMap commits update in a slot after all work of the phase. Unless announcedSlot is 0, that slot must also
// leave the groups half of the lead to adopt it. It may not precede it by as much as a wrong clock could cause: the shards would wait for it.
func (m *Mover) writeShardMap(announcedSlot uint64, update func(*shardMap)) {
	current := m.state
	next, request, err := cluster.PrepareUpdate(current, m.version, func(changed *cluster.State) error {
		changed.ShardMap.Revision++
		update(changed.ShardMap)
		return nil
	})
	if err != nil {
		m.isFinished, m.err = true, fmt.Errorf("change the shard map: %w", err)
		return
	}
	minTime := (m.phase.lastSlot + 1).GetEndTime()
	if announcedTime := state.Slot(announcedSlot).GetEndTime(); announcedSlot != 0 {
		minTime = max(minTime, announcedTime-2*maxLeadFactor*m.Tuning.Lead)
		request.Conditions = append(request.Conditions, txn.Condition{Kind: txn.CommitBefore, Integer: (announcedTime - m.Tuning.Lead/2).Microseconds()})
	}
	request.Conditions = append(request.Conditions, txn.Condition{Kind: txn.CommitNotBefore, Integer: minTime.Microseconds()})
	m.accessState(*request, func(result *txn.Result) {
		if result.IsCommitted() {
			m.recordChange(current.ShardMap.Move, next.ShardMap.Move)
			m.setState(next, result.Versions[0].After)
		} else if request.Conditions[result.FailedIndex].Kind == txn.CommitBefore {
			m.leadFactor = min(2*m.leadFactor, maxLeadFactor)
		}
	})
}

func (m *Mover) recordChange(previous, next *cluster.Move) {
	switch {
	case next != nil:
	case previous.IsAborted: // The next move allows for slower groups.
		m.Progress.AbortedMoveCount++
		m.leadFactor = min(2*m.leadFactor, maxLeadFactor)
	default:
		m.leadFactor, m.Progress.LastError = 1, nil
		for _, route := range previous.Routes {
			m.Progress.MovedShardCount += len(route.Shards)
		}
	}
}
