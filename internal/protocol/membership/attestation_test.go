package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
)

// startEmptyProcess returns a process of region 0 that has heard the given statuses of its peers.
func startEmptyProcess(peers ...wire.QuorumStatus) *Machine {
	m := New(0, len(peers)+1, Promise{}, initialRandomBits)
	for index, status := range peers {
		if status != wire.StatusUnknown {
			m.AddAnnouncement(index+1, &wire.Announcement{Status: status})
		}
	}
	return &m
}

func buildStatement(m *Machine, acceptsDataLoss bool) Attestation {
	report := m.BuildReport(m.GetPromise())
	return Attestation{report.Incarnation, report.Owner, acceptsDataLoss}
}

func TestAttestationDependsOnWhatThePeersHaveAnnounced(t *testing.T) {
	const unknown, empty, retired, complete, trusted = wire.StatusUnknown, wire.StatusEmpty, wire.StatusRetired, wire.StatusComplete, wire.StatusTrusted
	for name, test := range map[string]struct {
		peers                                      []wire.QuorumStatus
		isNeeded, isPermitted, isPermittedWithLoss bool
	}{
		"trusted peers":             {[]wire.QuorumStatus{trusted, trusted}, false, true, true},
		"a restarted peer":          {[]wire.QuorumStatus{trusted, complete}, true, true, true},
		"an unheard peer":           {[]wire.QuorumStatus{trusted, unknown}, false, false, false},
		"a rebuilding voter":        {[]wire.QuorumStatus{trusted, wire.StatusTrustedIncomplete}, false, false, true},
		"a retired peer":            {[]wire.QuorumStatus{complete, retired}, true, false, true},
		"an empty majority":         {[]wire.QuorumStatus{complete, empty}, false, false, true},
		"four complete disks":       {[]wire.QuorumStatus{complete, complete, complete, complete}, false, true, true},
		"two empty disks of five":   {[]wire.QuorumStatus{empty, complete, trusted, trusted}, true, true, true},
		"an unheard peer of five":   {[]wire.QuorumStatus{unknown, complete, trusted, trusted}, false, true, true},
		"two unheard peers of five": {[]wire.QuorumStatus{unknown, unknown, trusted, trusted}, false, false, false},
	} {
		for acceptsDataLoss, expected := range map[bool]bool{false: test.isPermitted, true: test.isPermittedWithLoss} {
			m := startEmptyProcess(test.peers...)
			require.Equal(t, test.isNeeded, m.BuildReport(m.GetPromise()).NeedsAttestation, name)
			m.Attest(buildStatement(m, acceptsDataLoss))
			require.Equal(t, expected, m.GetPromise().GetHeader().Attested, "%s, acceptsDataLoss %v", name, acceptsDataLoss)
		}
	}
}

func TestAttestationIsReportedOnceItIsDurable(t *testing.T) {
	m := startEmptyProcess(wire.StatusComplete, wire.StatusComplete)
	logged := m.GetPromise()
	m.Attest(buildStatement(m, false))
	require.False(t, m.BuildReport(logged).IsAttested)
	require.True(t, m.BuildReport(m.GetPromise()).IsAttested)
}

func TestDelayedAttestationCoversNoLaterProcessOrClaim(t *testing.T) {
	for name, test := range map[string]struct {
		message  wire.Announcement
		expected bool
	}{
		"no news":                        {wire.Announcement{}, true},
		"a higher incarnation":           {wire.Announcement{Incarnations: wire.Generation{5 * incarnationStep}}, false},
		"a claim of a lower incarnation": {wire.Announcement{Incarnations: wire.Generation{incarnationStep}, Owners: wire.Generation{incarnationStep}}, false},
	} {
		m := startEmptyProcess(wire.StatusComplete, wire.StatusComplete)
		statement := buildStatement(m, false)
		m.AddAnnouncement(1, &test.message)
		m.Attest(statement)
		require.Equal(t, test.expected, m.GetPromise().GetHeader().Attested, name)
	}
}
