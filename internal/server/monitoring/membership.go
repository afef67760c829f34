package monitoring

import (
	"log/slog"

	"github.com/forestamp/forestamp/internal/server/admin"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// attestationSampleCount is the number of successive statuses in which a node must need an attestation
// before the log says so. A peer may be about to become trusted.
const attestationSampleCount = 2

// membershipLog logs what an operator must know about the node's data directory.
type membershipLog struct {
	wasRetired         bool
	waitingSampleCount int
}

func (l *membershipLog) logChanges(logger *slog.Logger, status *adminv1.NodeStatus) {
	current := status.Membership
	if current.IsRetired && !l.wasRetired {
		l.wasRetired = true
		logger.Warn("another data directory of this node has taken over since this one was complete; if the node has two processes, stop one")
	}
	if l.waitingSampleCount++; !current.NeedsAttestation {
		l.waitingSampleCount = 0
	}
	if l.waitingSampleCount == attestationSampleCount {
		logger.Error("the group has too few complete data directories, and waits for an operator: " + admin.DescribeAttestation([]string{status.Name}, current.LacksCompleteMajority))
	}
}
