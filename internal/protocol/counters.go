package protocol

// Counter identifies an event that a node counts.
type Counter int

// The counters.
const (
	CallsAdmitted Counter = iota
	CallsAnswered
	CallsRefusedOverloaded
	CallsRefusedUnavailable
	CallsTimedOut
	CallsAnsweredByStandby
	AttemptsStamped
	AttemptsRestamped
	ResultPulls
	SlotsDecidedFast
	SlotsDecidedSlow
	SlotsDecidedByPeer
	SlotsClosedByMajority
	UnsureConfirms
	LaterPhaseVotes
	LateAttempts
	BodiesPushed
	BodyRequests
	BodyWaits
	ResendRequests
	GenerationChanges
	IncarnationBumps
	RecoveriesTrusted
	RecoveriesUntrusted
	AttemptsEvaluated
	AttemptsExcluded
	AttemptsDuplicate
	AttemptsExpired
	AttemptsIDReused
	ReportPulls
	PullsFromRecords
	PullsCompacted
	ScanContinuations
	AttemptsShared
	ReportsDerived
	RecordFetches
	SnapshotRequests
	counterCount
)

var counterNames = [counterCount]string{
	CallsAdmitted:           "calls_admitted",
	CallsAnswered:           "calls_answered",
	CallsRefusedOverloaded:  "calls_refused_overloaded",
	CallsRefusedUnavailable: "calls_refused_unavailable",
	CallsTimedOut:           "calls_timed_out",
	CallsAnsweredByStandby:  "calls_answered_by_standby",
	AttemptsStamped:         "attempts_stamped",
	AttemptsRestamped:       "attempts_restamped",
	ResultPulls:             "result_pulls",
	SlotsDecidedFast:        "slots_decided_fast",
	SlotsDecidedSlow:        "slots_decided_slow",
	SlotsDecidedByPeer:      "slots_decided_by_peer",
	SlotsClosedByMajority:   "slots_closed_by_majority",
	UnsureConfirms:          "unsure_confirms",
	LaterPhaseVotes:         "later_phase_votes",
	LateAttempts:            "late_attempts",
	BodiesPushed:            "bodies_pushed",
	BodyRequests:            "body_requests",
	BodyWaits:               "body_waits",
	ResendRequests:          "resend_requests",
	GenerationChanges:       "generation_changes",
	IncarnationBumps:        "incarnation_bumps",
	RecoveriesTrusted:       "recoveries_trusted",
	RecoveriesUntrusted:     "recoveries_untrusted",
	AttemptsEvaluated:       "attempts_evaluated",
	AttemptsExcluded:        "attempts_excluded",
	AttemptsDuplicate:       "attempts_duplicate",
	AttemptsExpired:         "attempts_expired",
	AttemptsIDReused:        "attempts_id_reused",
	ReportPulls:             "report_pulls",
	PullsFromRecords:        "pulls_from_records",
	PullsCompacted:          "pulls_compacted",
	ScanContinuations:       "scan_continuations",
	AttemptsShared:          "attempts_shared",
	ReportsDerived:          "reports_derived",
	RecordFetches:           "record_fetches",
	SnapshotRequests:        "snapshot_requests",
}

// Counters holds the number of occurrences of each event.
type Counters [counterCount]uint64

// GetByName returns every counter under its snake_case name.
func (c *Counters) GetByName() map[string]uint64 {
	byName := make(map[string]uint64, counterCount)
	for counter, name := range counterNames {
		byName[name] = c[counter]
	}
	return byName
}
