package membership

import "github.com/forestamp/forestamp/internal/format/wire"

// Attestation is an operator's statement that every other data directory of the node is gone for good. It
// lasts until the rebuild ends, or the disk learns of another disk's claim.
type Attestation struct {
	// Incarnation and Owner are those of a Report. A delayed statement thus applies to no later
	// process, and does not cover a disk whose claim the operator could not know.
	Incarnation, Owner uint64
	// AcceptsDataLoss permits the statement despite Report.LacksCompleteMajority.
	AcceptsDataLoss bool
}

// Report describes a process to an operator.
type Report struct {
	// Incarnation is that of the process, and Owner the latest that is known to have claimed its replica.
	Incarnation, Owner uint64
	// These are durable; see wire.LogHeader.
	IsComplete, IsRetired, IsAttested bool
	// HasHeardGroup is set once the process knows the status of a majority of complete disks, or of every replica.
	// An earlier Attestation would end with the first claim of a previous disk that it learns of.
	HasHeardGroup bool
	// LacksCompleteMajority is set unless a majority of the disks is known to be complete. A
	// commit may then exist only on directories that attestations declare lost.
	LacksCompleteMajority bool
	// NeedsAttestation is set if the group has no quorum, but would have one if this and its other incomplete disks were attested.
	NeedsAttestation bool
}

// Matches reports whether statement is about the process that r describes. Its own claim does not outdate a statement.
func (r Report) Matches(statement Attestation) bool {
	return statement.Incarnation == r.Incarnation && (statement.Owner == r.Owner || r.Owner == r.Incarnation)
}

// Permits reports whether Machine.Attest applies statement.
func (r Report) Permits(statement Attestation) bool {
	return r.Matches(statement) && r.HasHeardGroup && (!r.LacksCompleteMajority || statement.AcceptsDataLoss)
}

// BuildReport describes the process, whose log durably holds logged.
func (m *Machine) BuildReport(logged Promise) Report {
	statuses, completeCount := m.listStatuses(), 0
	attested := statuses
	for region, status := range statuses {
		switch status {
		case wire.StatusComplete, wire.StatusTrusted:
			completeCount++
		case wire.StatusEmpty:
			attested[region] = wire.StatusAttestedEmpty
		case wire.StatusRetired:
			attested[region] = wire.StatusAttestedRetired
		default:
		}
	}
	return Report{
		Incarnation: m.incarnations[m.self], Owner: m.owners[m.self],
		IsComplete: logged.isComplete && m.isComplete, IsRetired: logged.isRetired && m.isRetired, IsAttested: logged.isAttested && m.isAttested,
		HasHeardGroup:         completeCount >= m.quorums.majority || statuses.countAtLeast(wire.StatusEmpty) == m.quorums.total,
		LacksCompleteMajority: completeCount < m.quorums.majority,
		NeedsAttestation:      attested[m.self] != statuses[m.self] && !m.quorums.isQuorum(statuses) && m.quorums.isQuorum(attested),
	}
}

// Attest applies statement to an incomplete disk, if the Report permits it.
func (m *Machine) Attest(statement Attestation) {
	if !m.isComplete && m.BuildReport(m.promise).Permits(statement) {
		m.isAttested = true
	}
}
