package replica

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/membership"
	"github.com/forestamp/forestamp/internal/protocol/node"
	"github.com/forestamp/forestamp/internal/server/host/hosttest"
)

func TestAttestationIsReportedAlthoughTheRebuildEndsWithinOnePoll(t *testing.T) {
	d := NewDriver(hosttest.NewHost("", hosttest.NewCluster(), 0))
	r := &replica{driver: d}
	r.runners[protocol.RoleOrdering] = &roleRunner{role: protocol.RoleOrdering}
	d.replica.Store(r)
	publishReport := func(isComplete bool) {
		d.published.Store(&Status{IsRunning: true, Status: node.Status{Membership: membership.Report{HasHeardGroup: true, IsComplete: isComplete}}})
	}
	synctest.Test(t, func(t *testing.T) {
		publishReport(false)
		go func() {
			synctest.Wait() // Attest has posted the statement.
			publishReport(true)
		}()
		for _, expected := range []bool{false, true} { // Only the second call finds a complete disk.
			isComplete, err := d.Attest(t.Context(), membership.Attestation{})
			assert.NoError(t, err)
			assert.Equal(t, expected, isComplete)
		}
	})
}
