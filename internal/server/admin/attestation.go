package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/internal/protocol/membership"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// ErrOutdatedAttestation is the error of an attestation that must be repeated with the node's current Membership.
var ErrOutdatedAttestation = errors.New("the attestation does not match the node's current process, or that has not heard its group")

// DescribeMembership converts report to its message.
func DescribeMembership(report membership.Report) *adminv1.Membership {
	return &adminv1.Membership{
		Incarnation: report.Incarnation, Owner: report.Owner, IsComplete: report.IsComplete, IsRetired: report.IsRetired, IsAttested: report.IsAttested,
		HasHeardGroup: report.HasHeardGroup, LacksCompleteMajority: report.LacksCompleteMajority, NeedsAttestation: report.NeedsAttestation,
	}
}

// Attest implements adminv1.AdminServer.
func (s *Service) Attest(ctx context.Context, request *adminv1.AttestRequest) (*adminv1.AttestResponse, error) {
	isComplete, err := s.backend.Attest(ctx, membership.Attestation{
		Incarnation: request.GetIncarnation(), Owner: request.GetOwner(), AcceptsDataLoss: request.GetAcceptDataLoss(),
	})
	if errors.Is(err, ErrOutdatedAttestation) {
		return nil, status.Error(codes.Aborted, err.Error())
	}
	return &adminv1.AttestResponse{IsComplete: isComplete}, convertError(err)
}

// AttestNodes states that no node of c has another data directory. It waits until each has heard its group and
// logged that. It reports whether all directories are complete, and so need no attestation.
func (c *ClusterClient) AttestNodes(ctx context.Context, acceptsDataLoss bool) (isComplete bool, err error) {
	responses := make([]*adminv1.AttestResponse, len(c.clients))
	err = c.callNodes(func(index int, client *Client) (err error) {
		responses[index], err = client.attestNode(ctx, acceptsDataLoss)
		return err
	})
	return !slices.ContainsFunc(responses, func(response *adminv1.AttestResponse) bool { return !response.GetIsComplete() }), err
}

func (c *Client) attestNode(ctx context.Context, acceptsDataLoss bool) (response *adminv1.AttestResponse, problem error) {
	for {
		nodeStatus, err := c.GetNodeStatus(ctx, &adminv1.GetNodeStatusRequest{}, grpc.WaitForReady(true))
		switch current := nodeStatus.GetMembership(); {
		case err != nil:
		case !current.GetHasHeardGroup():
			err = status.Errorf(codes.Unavailable, "the node is %s, and has heard neither a majority of complete data directories nor all replicas of its group", GetState(nodeStatus))
		default:
			response, err = c.Attest(ctx, &adminv1.AttestRequest{Incarnation: current.Incarnation, Owner: current.Owner, AcceptDataLoss: acceptsDataLoss})
		}
		code := status.Code(err)
		if code == codes.DeadlineExceeded && problem != nil {
			return nil, problem
		}
		if problem = err; code != codes.Aborted && code != codes.Unavailable {
			return response, err
		}
		select {
		case <-ctx.Done():
			return nil, problem
		case <-time.After(pollInterval):
		}
	}
}

// DescribeAttestation tells an operator how to resume a group that waits for the attestation of nodes.
func DescribeAttestation(nodes []string, lacksCompleteMajority bool) string {
	var commands []string
	for _, name := range nodes {
		if lacksCompleteMajority {
			name += " --accept-data-loss"
		}
		commands = append(commands, fmt.Sprintf("`forestamp attest %s`", name))
	}
	return fmt.Sprintf("if the previous machine or data directory of %s still exists, reconnect it in place of the current one; if it is gone for good, run %s",
		strings.Join(nodes, " or "), strings.Join(commands, " and "))
}

func diagnoseAttestations(cluster *adminv1.ClusterStatus) (findings []*adminv1.Finding) {
	for _, group := range ListGroups(cluster) {
		lacksCompleteMajority := false
		nodes := listReplicas(cluster, group, func(nodeStatus *adminv1.NodeStatus) bool {
			current := nodeStatus.GetMembership()
			lacksCompleteMajority = lacksCompleteMajority || current.GetNeedsAttestation() && current.LacksCompleteMajority
			return current.GetNeedsAttestation()
		})
		emptyNodes := listReplicas(cluster, group, func(nodeStatus *adminv1.NodeStatus) bool {
			current := nodeStatus.GetMembership()
			return current.GetHasHeardGroup() && current.LacksCompleteMajority && !current.IsComplete && !current.IsRetired && !nodeStatus.Voting
		})
		switch replicas, minority := listReplicas(cluster, group, matchAnyStatus), len(cluster.Regions)/2; {
		case len(listReplicas(cluster, group, (*adminv1.NodeStatus).GetVoting)) > minority:
			// A node that is cut off from a working majority may have outdated statuses of its peers.
		case len(nodes) > 0:
			findings = append(findings, newFault(replicas,
				"group %d has too few complete data directories, and waits for an operator: %s", group, DescribeAttestation(nodes, lacksCompleteMajority)))
		case len(emptyNodes) > minority:
			findings = append(findings, newFault(replicas, "group %d cannot resume, because the data directories of %s are empty: "+
				"reconnect their previous machines or data directories, or restore a backup into a new cluster", group, strings.Join(emptyNodes, ", ")))
		}
	}
	return findings
}
