package admin

import (
	"context"
	"fmt"

	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// FinalizeUpgrade implements adminv1.AdminServer.
func (s *Service) FinalizeUpgrade(context.Context, *adminv1.FinalizeUpgradeRequest) (*adminv1.FinalizeUpgradeResponse, error) {
	response, err := s.backend.FinalizeUpgrade()
	return response, convertError(err)
}

// FinalizeUpgrade makes that call to the first node of c.
func (c *ClusterClient) FinalizeUpgrade(ctx context.Context) (*adminv1.FinalizeUpgradeResponse, error) {
	response, err := c.clients[0].FinalizeUpgrade(ctx, &adminv1.FinalizeUpgradeRequest{})
	return response, c.describeError(0, err)
}

// activateSupportedVersion gives a new cluster the version of its release, if all its nodes run a later one than the first.
func (c *ClusterClient) activateSupportedVersion(ctx context.Context) error {
	statuses, err := c.GetStatuses(ctx)
	for _, status := range statuses {
		if versions := status.GetVersions(); versions.GetMaxSupported() <= versions.GetActive() {
			return err
		}
	}
	_, err = c.FinalizeUpgrade(ctx)
	return err
}

// DescribeUpgrade returns the active version and the next step of an upgrade, in sentences.
func DescribeUpgrade(cluster *adminv1.ClusterStatus) string {
	var active, promised, supported uint32
	for _, member := range cluster.Members {
		versions := member.Status.GetVersions()
		active, promised, supported = max(active, versions.GetActive()), max(promised, versions.GetPromised()), max(supported, versions.GetMaxSupported())
	}
	var missingNames []string
	for _, member := range cluster.Members {
		if member.Status.GetVersions().GetMaxSupported() < supported {
			missingNames = append(missingNames, member.Name)
		}
	}
	text := fmt.Sprintf("The active version is %d.", active)
	switch {
	case active == 0:
		return "The nodes run a release without rolling upgrades."
	case promised > active:
		return fmt.Sprintf("%s Version %d is being activated; if that lasts over a minute, run the later release on every node.", text, promised)
	case supported <= active:
		return text
	case len(missingNames) > 0:
		return fmt.Sprintf("%s Version %d needs the later release running on %s. Any node can roll back.", text, supported, formatNames(missingNames))
	}
	return fmt.Sprintf("%s All nodes support version %d, and can roll back until `forestamp upgrade finalize`.", text, supported)
}
