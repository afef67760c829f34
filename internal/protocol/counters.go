package protocol

// Counter identifies an event that a node counts.
type Counter int

// The counters.
const (
	CallsAdmitted Counter = iota
	CallsQueued
	CallsAnswered
	CallsRefusedOverloaded
	CallsRefusedUnavailable
	CallsTimedOut
	CallsAnsweredByStandby
	AttemptsStamped
	AttemptsRestamped
	WrongOwners
	ResultPulls
	ReadMismatches
	ReadComparisonsMissed
	SnapshotReads
	StrictReadsUnlogged
	ReadsLogged
	ReadsHedged
	LocalReadsServed
	LocalReadsRestarted
	LateNotices
	SlotsDecidedFast
	SlotsDecidedSlow
	SlotsDecidedByPeer
	SlotsClosedByMajority
	SlotsDeliveredUndecided
	UnsureConfirms
	SplitVotesExcluded
	RecordChunksLogged
	LaterPhaseVotes
	LateBatches
	InvalidBatches
	BodiesPushed
	BodyRequests
	BodyWaits
	ResendRequests
	GenerationChanges
	IncarnationBumps
	PeerRestarts
	Rejoins
	RecoveriesTrusted
	RecoveriesUntrusted
	AttemptsEvaluated
	AttemptsExcluded
	AttemptsDuplicate
	AttemptsExpired
	AttemptsIDReused
	AttemptsRefused
	AttemptsDeferred
	AttemptsEvicted
	AttemptsUnloaded
	AttemptsFromEffects
	ReportPulls
	PullsFromRecords
	PullsCompacted
	Subscriptions
	ScanContinuations
	AttemptsShared
	Reshares
	ForkedPhases
	ReportsDerived
	RecordFetches
	SnapshotRequests
	MessagesForwarded
	MalformedFrames
	MessagesOutsideLayout
	NodesFoundSlow
	Deactivations
	EvaluatorChanges
	counterCount
)

var counterNames = [counterCount]string{
	CallsAdmitted:           "calls_admitted",
	CallsQueued:             "calls_queued",
	CallsAnswered:           "calls_answered",
	CallsRefusedOverloaded:  "calls_refused_overloaded",
	CallsRefusedUnavailable: "calls_refused_unavailable",
	CallsTimedOut:           "calls_timed_out",
	CallsAnsweredByStandby:  "calls_answered_by_standby",
	AttemptsStamped:         "attempts_stamped",
	AttemptsRestamped:       "attempts_restamped",
	WrongOwners:             "wrong_owners",
	ResultPulls:             "result_pulls",
	ReadMismatches:          "read_mismatches",
	ReadComparisonsMissed:   "read_comparisons_missed",
	SnapshotReads:           "snapshot_reads",
	StrictReadsUnlogged:     "strict_reads_unlogged",
	ReadsLogged:             "reads_logged",
	ReadsHedged:             "reads_hedged",
	LocalReadsServed:        "local_reads_served",
	LocalReadsRestarted:     "local_reads_restarted",
	LateNotices:             "late_notices",
	SlotsDecidedFast:        "slots_decided_fast",
	SlotsDecidedSlow:        "slots_decided_slow",
	SlotsDecidedByPeer:      "slots_decided_by_peer",
	SlotsClosedByMajority:   "slots_closed_by_majority",
	SlotsDeliveredUndecided: "slots_delivered_undecided",
	UnsureConfirms:          "unsure_confirms",
	SplitVotesExcluded:      "split_votes_excluded",
	RecordChunksLogged:      "record_chunks_logged",
	LaterPhaseVotes:         "later_phase_votes",
	LateBatches:             "late_batches",
	InvalidBatches:          "invalid_batches",
	BodiesPushed:            "bodies_pushed",
	BodyRequests:            "body_requests",
	BodyWaits:               "body_waits",
	ResendRequests:          "resend_requests",
	GenerationChanges:       "generation_changes",
	IncarnationBumps:        "incarnation_bumps",
	PeerRestarts:            "peer_restarts",
	Rejoins:                 "rejoins",
	RecoveriesTrusted:       "recoveries_trusted",
	RecoveriesUntrusted:     "recoveries_untrusted",
	AttemptsEvaluated:       "attempts_evaluated",
	AttemptsExcluded:        "attempts_excluded",
	AttemptsDuplicate:       "attempts_duplicate",
	AttemptsExpired:         "attempts_expired",
	AttemptsIDReused:        "attempts_id_reused",
	AttemptsRefused:         "attempts_refused",
	AttemptsDeferred:        "attempts_deferred",
	AttemptsEvicted:         "attempts_evicted",
	AttemptsUnloaded:        "attempts_unloaded",
	AttemptsFromEffects:     "attempts_from_effects",
	ReportPulls:             "report_pulls",
	PullsFromRecords:        "pulls_from_records",
	PullsCompacted:          "pulls_compacted",
	Subscriptions:           "subscriptions",
	ScanContinuations:       "scan_continuations",
	AttemptsShared:          "attempts_shared",
	Reshares:                "reshares",
	ForkedPhases:            "forked_phases",
	ReportsDerived:          "reports_derived",
	RecordFetches:           "record_fetches",
	SnapshotRequests:        "snapshot_requests",
	MessagesForwarded:       "messages_forwarded",
	MalformedFrames:         "malformed_frames",
	MessagesOutsideLayout:   "messages_outside_layout",
	NodesFoundSlow:          "nodes_found_slow",
	Deactivations:           "deactivations",
	EvaluatorChanges:        "evaluator_changes",
}

// Counters holds the number of occurrences of each event.
type Counters [counterCount]uint64

// AddTo adds every counter to byName, under its snake_case name.
func (c *Counters) AddTo(byName map[string]uint64) {
	for counter, name := range counterNames {
		byName[name] += c[counter]
	}
}
