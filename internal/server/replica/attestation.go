package replica

import (
	"context"
	"errors"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/membership"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/host"
)

// Attest implements admin.Backend.
func (d *Driver) Attest(ctx context.Context, statement membership.Attestation) (isComplete bool, err error) {
	for isPosted := false; ; isPosted = true {
		status := d.published.Load()
		switch report := status.Membership; {
		case !status.IsRunning || !report.Matches(statement) || !report.HasHeardGroup:
			return false, admin.ErrOutdatedAttestation
		case report.IsComplete && !isPosted:
			return true, nil
		case report.IsAttested || report.IsComplete: // The rebuild that statement permits can end within one poll.
			d.Logger.Warn("an operator has attested that this node has no other data directory", "accepts_data_loss", statement.AcceptsDataLoss)
			return false, nil
		case !report.Permits(statement):
			return false, errors.New("fewer than a majority of the group's data directories are complete, so a commit may exist only on a previous one: " +
				"reconnect that, wait for a running rebuild, or pass --accept-data-loss")
		}
		d.replica.Load().postInput(protocol.RoleOrdering, statement)
		if !host.SleepContext(ctx, host.PollInterval) {
			return false, ctx.Err()
		}
	}
}
