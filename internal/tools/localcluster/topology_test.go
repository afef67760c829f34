package localcluster_test

import (
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/server/security"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/topology"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// operator runs the commands of an operator against the nodes of group 0.
type operator struct{ *localclustertest.Cluster }

func startOperator(t *testing.T, options localcluster.Options) operator {
	options.Configure = func(file *config.Cluster) { file.ShardCount = 12 }
	return operator{localclustertest.StartParallel(t, options)}
}

func (o operator) runCommand(arguments ...string) (string, error) {
	var endpoints []string
	for region := range o.GetLayout().RegionCount {
		endpoints = append(endpoints, o.GetEndpoints(region)[0])
	}
	command := exec.CommandContext(o.NewTimeoutContext(), localclustertest.BuildBinary(o.T), arguments...)
	command.Env = o.listEnvironment(endpoints...)
	output, err := command.CombinedOutput()
	return string(output), err
}

func (o operator) listEnvironment(endpoints ...string) []string {
	environment := []string{"FORESTAMP_ENDPOINT=" + strings.Join(endpoints, ",")}
	if directory := o.GetConfig().TLSDirectory; directory != "" {
		files := security.GetClientFiles(directory, localcluster.AdminClientName)
		environment = append(environment, "FORESTAMP_TLS_CA="+security.GetAuthorityFiles(directory).Certificate, "FORESTAMP_TLS_CERT="+files.Certificate, "FORESTAMP_TLS_KEY="+files.Key)
	}
	return environment
}

// requireOutput requires the success of an idempotent command. It repeats that only after a stall of the host, which can make any node unhealthy.
func (o operator) requireOutput(expected string, arguments ...string) {
	o.T.Helper()
	o.WaitUntil(fmt.Sprint("the success of ", arguments), func() bool {
		startTime := time.Now()
		output, err := o.runCommand(arguments...)
		if err != nil && localclustertest.HasHostStalled(startTime) {
			o.T.Logf("repeating %v: %s", arguments, output)
			return false
		}
		require.NoError(o.T, err, "%v: %s", arguments, output)
		require.Contains(o.T, output, expected)
		return true
	})
}

func (o operator) requireRefusal(expected string, arguments ...string) {
	o.T.Helper()
	output, err := o.runCommand(arguments...)
	require.Error(o.T, err, output)
	require.Contains(o.T, output, expected)
}

func (o operator) saveTarget(target *config.Cluster) string {
	path := o.T.TempDir() + "/target.toml"
	require.NoError(o.T, target.Save(path))
	return path
}

func (o operator) adoptTarget(groups ...int) string {
	path, err := o.AdoptTarget(o.NewTarget(groups...))
	require.NoError(o.T, err)
	return path
}

func (o operator) applyToGroup(group int, action func(*localcluster.Node) error) {
	for region := range o.GetLayout().RegionCount {
		require.NoError(o.T, action(o.GetNode(o.GetLayout().GetNode(region, group))))
	}
}

func (o operator) waitForTopology(description string, condition func(*adminv1.TopologyStatus) bool) (status *adminv1.TopologyStatus) {
	o.T.Helper()
	o.WaitUntil(description, func() bool {
		var err error
		status, err = o.GetTopologyStatus(o.T.Context())
		return err == nil && condition(status)
	})
	return status
}

// requireCompleteFeed requires that the feed after token leads to the accounts' current versions, with no gap.
func (o operator) requireCompleteFeed(c *client.Client, token string) {
	o.RequireCommit(c, client.NewTxn().Put("end", []byte(token)))
	rows, lastPosition := map[string]client.Row{}, client.Position{}
	for batch, err := range c.Watch(o.NewTimeoutContext(), client.WatchOptions{AfterToken: token}) {
		require.NoError(o.T, err)
		for _, transaction := range batch.Transactions {
			require.Positive(o.T, transaction.Position.Compare(lastPosition))
			lastPosition = transaction.Position
			for _, row := range transaction.Changes {
				rows[row.Key] = row
			}
		}
		if string(rows["end"].Value) == token {
			break
		}
	}
	for index := range accountCount {
		if row, isChanged := rows[formatAccount(index)]; isChanged {
			require.Equal(o.T, string(o.RequireCommit(c, client.NewTxn().Get(row.Key)).Operations[0].Value), string(row.Value), row.Key)
		}
	}
}

func (o operator) getFeedToken(c *client.Client) string {
	for batch, err := range c.Watch(o.NewTimeoutContext(), client.WatchOptions{}) {
		require.NoError(o.T, err)
		return batch.Token
	}
	return ""
}

func TestGroupsJoinAndLeaveUnderLoad(t *testing.T) {
	o := startOperator(t, localcluster.Options{RegionCount: 3, GroupCount: 2, SpareGroupCount: 1, TLS: true})
	load, layout := startLoad(o.Cluster, 100), o.GetLayout()
	firstToken, retried := o.getFeedToken(load.Clients[0]), client.NewTxn()
	for index := range 8 {
		retried.Add(fmt.Sprint("counter/", index), 1)
	}
	var err error
	retried.ID, err = load.Clients[0].NewRequestID(o.NewTimeoutContext())
	require.NoError(t, err)
	firstResult := o.RequireCommit(load.Clients[0], retried)

	// One node misses the change.
	absent := o.GetNode(layout.GetNode(2, 1))
	require.NoError(t, absent.Stop())
	o.applyToGroup(2, (*localcluster.Node).Restart)
	grown := o.adoptTarget(0, 1, 2)
	o.requireOutput("Moves 4 shards", "topology", "plan", grown)
	o.requireOutput("adds group 2", "topology", "apply", grown)
	o.requireOutput("2      active  4", "topology", "apply", grown, "--wait")
	require.NoError(t, absent.Restart())
	o.requireOutput("3 groups", "status", "--wait", "1m")
	added := layout.GetNode(0, 2)
	o.WaitUntil("4 shards in the new node's cluster state", func() bool { return o.GetMetric(added, "forestamp_group_shards") == 4 })
	o.WaitUntil("calls to the new node", func() bool {
		_, metrics := o.GetPage(added, o.GetClientTLSConfig(), "/metrics")
		return strings.Contains(metrics, "forestamp_client_calls_total{")
	})

	// The node that carries out the next change dies, and stays down until its end.
	o.requireOutput("removes group 1", "topology", "apply", o.adoptTarget(0, 2))
	status := o.waitForTopology("a driver", func(status *adminv1.TopologyStatus) bool {
		return status.DriverNode != "" || !admin.IsChangeUnfinished(status)
	})
	o.applyToGroup(0, func(n *localcluster.Node) error {
		if n.GetName() != status.DriverNode {
			return nil
		}
		return n.Crash()
	})
	o.requireOutput("1      removed  0", "topology", "status", "--wait")
	o.requireOutput("every consumer of the change feed have passed 20", "topology", "status")
	o.applyToGroup(0, (*localcluster.Node).Restart)
	o.RequireReady()
	o.WaitUntil("the removed node to say so", func() bool {
		code, body := o.GetPageAt(o.NewTarget(1).Nodes[0].HTTPAddress, o.GetClientTLSConfig(), "/readyz")
		return code == http.StatusServiceUnavailable && strings.Contains(body, "removed")
	})
	drain := exec.CommandContext(o.NewTimeoutContext(), localclustertest.BuildBinary(t), "drain", "r0n1")
	drain.Env = o.listEnvironment(o.NewTarget(1).Nodes[0].ClientAddress)
	require.NoError(t, drain.Run(), "a removed node may stop at any time")
	o.requireOutput("Reported by r0n0", "status", "--wait", "1m", "--endpoint", o.NewTarget(1).Nodes[0].ClientAddress+","+o.GetEndpoints(0)[0])
	laterToken := o.getFeedToken(load.Clients[0])
	load.waitForProgress()
	load.requireNoErrors()
	require.Equal(t, firstResult.Versions, o.RequireCommit(load.Clients[1], retried).Versions, "a retry across the moves applies again")

	// The first cluster file lacks group 2, and has group 1.
	rebuilt := o.GetNode(layout.GetNode(1, 0))
	require.NoError(t, rebuilt.Destroy())
	require.NoError(t, rebuilt.Restart())
	o.requireOutput("2 groups", "status", "--wait", "1m")
	load.finishLoad()
	o.requireCompleteFeed(o.ConnectClient(1), firstToken)
	o.applyToGroup(1, (*localcluster.Node).Crash)
	o.requireCompleteFeed(o.ConnectClient(1), laterToken)
	o.requireOutput("All nodes and links are healthy", "status", "--wait", "1m")
}

func TestBadTargetChangesNothingAndAChangeCanBePausedAndCanceled(t *testing.T) {
	o := startOperator(t, localcluster.Options{RegionCount: 1, GroupCount: 2, SpareGroupCount: 3})
	load := startLoad(o.Cluster, 100)
	for expected, edit := range map[string]func(*config.Cluster){
		"shard_count is 13, but init has fixed it at 12": func(target *config.Cluster) { target.ShardCount++ },
		`is "other", expected "r0n1"`:                    func(target *config.Cluster) { target.Nodes[1].Name = "other" },
		"still runs at":                                  func(target *config.Cluster) { target.Nodes[1].PeerAddress = o.NewTarget(4).Nodes[0].PeerAddress },
		"expected the next unused ID, which is 2":        func(target *config.Cluster) { target.Nodes = o.NewTarget(0, 3).Nodes },
		"keeps until its group is removed":               func(target *config.Cluster) { target.Nodes[1].Group, target.Nodes[1].Name = 2, "other" },
	} {
		target := o.NewTarget(0, 1)
		edit(target)
		o.requireRefusal(expected, "topology", "apply", o.saveTarget(target))
	}
	o.requireRefusal("the new node r0n2 is not running", "topology", "plan", o.saveTarget(o.NewTarget(0, 1, 2)))
	o.requireRefusal("no change of the topology is unfinished", "topology", "pause")
	o.requireOutput("has never been changed", "topology", "status")

	// The nodes of group 2 reach no peer, so the change cannot pass its first step.
	o.applyToGroup(2, (*localcluster.Node).Restart)
	unreachable := o.NewTarget(0, 2)
	unreachable.Nodes[1].PeerAddress = o.NewTarget(4).Nodes[0].PeerAddress
	o.requireOutput("adds group 2 and removes group 1", "topology", "apply", o.saveTarget(unreachable))
	o.waitForTopology("a reason", func(status *adminv1.TopologyStatus) bool {
		return status.Change.WaitReason == "the new node r0n2 is unreachable"
	})
	o.requireRefusal("the change to the groups [0 2] is unfinished", "topology", "apply", o.saveTarget(o.NewTarget(0)))
	o.requireOutput("is paused", "topology", "pause")
	o.requireOutput("is running", "topology", "resume")
	o.requireOutput("was canceled: 0 of 6 shards", "topology", "cancel", "--wait")
	o.requireRefusal("group 2, which was removed", "topology", "apply", o.saveTarget(o.NewTarget(0, 2)))

	// A frozen cluster stays so in its new group.
	load.waitForProgress()
	load.requireNoErrors()
	o.requireOutput("frozen", "freeze")
	o.applyToGroup(3, (*localcluster.Node).Restart)
	o.requireOutput("adds group 3", "topology", "apply", o.adoptTarget(0, 1, 3))
	o.waitForTopology("an active group", func(status *adminv1.TopologyStatus) bool { return status.Groups[3].Phase.String() == "ACTIVE" })
	o.requireOutput("The cluster is frozen", "status", "--wait", "1m")
	o.requireOutput("accepts writes", "unfreeze")
	o.requireOutput("is complete: 4 of 4 shards", "topology", "status", "--wait")
	load.finishLoad()
}

func TestRegionMovesToOtherMachinesUnderLoad(t *testing.T) {
	const region = 1
	o := startOperator(t, localcluster.Options{RegionCount: 3, GroupCount: 2})
	load := startLoad(o.Cluster, 100)
	var path string
	nodes := []topology.NodeID{o.GetLayout().GetNode(region, 0), o.GetLayout().GetNode(region, 1)}
	for _, id := range nodes {
		require.NoError(t, o.GetNode(id).Stop())
		require.NoError(t, o.MoveToNewMachine(id))
		path = o.adoptTarget(0, 1)
	}
	o.requireOutput("Changes the addresses of r1n0, r1n1", "topology", "plan", path)
	o.requireOutput("no shard needs to move", "topology", "apply", path)
	for _, id := range nodes {
		o.GetNode(id).SetClusterFile(path)
		require.NoError(t, o.GetNode(id).Restart())
	}
	o.requireOutput("All nodes and links are healthy", "status", "--wait", "1m")

	// A node that restarts with its old file uses the new addresses too.
	require.NoError(t, o.GetNode(0).Stop())
	require.NoError(t, o.GetNode(0).Restart())
	o.requireOutput("All nodes and links are healthy", "status", "--wait", "1m")
	load.waitForProgress(0, 2)
	load.finishLoad()
}
