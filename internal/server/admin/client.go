package admin

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/internal/server/config"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

const (
	maxResponseBytes = 64 << 20
	pollInterval     = 100 * time.Millisecond
	// connectTimeout is how long an operation waits for a node that is starting.
	connectTimeout = 10 * time.Second
	// dialTimeout is shorter, so that a name that has moved is dialed again within connectTimeout.
	dialTimeout = 4 * time.Second
	// defaultCallTimeout applies to each unary call whose context has no deadline.
	defaultCallTimeout = time.Minute
	// A call fails if its node sends nothing for pingTimeout, and then answers no ping within another.
	pingTimeout = 30 * time.Second
)

// Client is a connection to the admin service of one node.
type Client struct {
	adminv1.AdminClient
	adminv1.TopologyClient
	connection *grpc.ClientConn
}

// Dial returns a Client that connects on first use. A nil tlsConfig disables TLS.
func Dial(address string, tlsConfig *tls.Config) (*Client, error) {
	return dialAddress(address, tlsConfig, grpc.EmptyDialOption{})
}

// DialMember is like Dial, but only that member of cluster clusterID accepts the calls; see Recipient.
func DialMember(clusterID string, member *adminv1.Member, tlsConfig *tls.Config) (*Client, error) {
	return dialAddress(member.ClientAddress, tlsConfig, grpc.WithPerRPCCredentials(Recipient{clusterID, member.Name, int(member.Group)}))
}

func applyDefaultTimeout(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, defaultCallTimeout)
		defer cancel()
	}
	return invoke(ctx, method, request, response, connection, options...)
}

func dialAddress(address string, tlsConfig *tls.Config, option grpc.DialOption) (*Client, error) {
	transportCredentials := insecure.NewCredentials()
	if tlsConfig != nil {
		transportCredentials = credentials.NewTLS(tlsConfig)
	}
	retry := backoff.DefaultConfig
	retry.BaseDelay, retry.MaxDelay = pollInterval/2, 5*pollInterval
	connection, err := grpc.NewClient(resolverBuilder{}.Scheme()+":///"+address, option,
		grpc.WithResolvers(resolverBuilder{}),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			return sharedDialer.DialAddress(ctx, address, dialTimeout)
		}),
		grpc.WithUnaryInterceptor(applyDefaultTimeout),
		grpc.WithTransportCredentials(transportCredentials),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: pingTimeout, Timeout: pingTimeout, PermitWithoutStream: true}),
		grpc.WithNoProxy(),
		grpc.WithDisableServiceConfig(),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: retry, MinConnectTimeout: connectTimeout}),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxResponseBytes)))
	if err != nil {
		return nil, fmt.Errorf("address %q: %w", address, err)
	}
	return &Client{AdminClient: adminv1.NewAdminClient(connection), TopologyClient: adminv1.NewTopologyClient(connection), connection: connection}, nil
}

// Close closes the connection.
func (c *Client) Close() { _ = c.connection.Close() } // It fails only if already closed.

// ClusterClient holds a Client for each of a list of nodes.
type ClusterClient struct {
	members []*adminv1.Member
	clients []*Client
}

// ListMembers returns the nodes of a cluster file, without their status.
func ListMembers(cluster *config.Cluster) (members []*adminv1.Member) {
	for _, n := range cluster.ListNodes() {
		members = append(members, NewMember(n))
	}
	return members
}

// NewMember returns the Member of n, without its status.
func NewMember(n config.Node) *adminv1.Member {
	return &adminv1.Member{Name: n.Name, Region: n.Region, Group: uint32(n.Group), ClientAddress: n.ClientAddress, HttpAddress: n.HTTPAddress}
}

// DialCluster returns a ClusterClient with the DialMember of each of members.
func DialCluster(clusterID string, members []*adminv1.Member, tlsConfig *tls.Config) (*ClusterClient, error) {
	c := &ClusterClient{members: members}
	for _, member := range members {
		client, err := DialMember(clusterID, member, tlsConfig)
		if err != nil {
			c.Close()
			return nil, err
		}
		c.clients = append(c.clients, client)
	}
	return c, nil
}

// Close closes all connections.
func (c *ClusterClient) Close() {
	for _, client := range c.clients {
		client.Close()
	}
}

// GetStatuses returns the status of each node. An element is nil if that node
// did not answer, and the error then names it.
func (c *ClusterClient) GetStatuses(ctx context.Context) ([]*adminv1.NodeStatus, error) {
	statuses := make([]*adminv1.NodeStatus, len(c.clients))
	return statuses, c.callNodes(func(index int, client *Client) (err error) {
		WaitForLookup(ctx, c.members[index].ClientAddress)
		ctx, cancel := context.WithTimeout(ctx, connectTimeout)
		defer cancel()
		statuses[index], err = client.GetNodeStatus(ctx, &adminv1.GetNodeStatusRequest{}, grpc.WaitForReady(true))
		return err
	})
}

// DrainNodes sends request to each node.
func (c *ClusterClient) DrainNodes(ctx context.Context, request *adminv1.DrainRequest) error {
	return c.callNodes(func(_ int, client *Client) error {
		_, err := client.Drain(ctx, request)
		return err
	})
}

// WaitUntilRunning polls each node until it answers, or ctx ends.
func (c *ClusterClient) WaitUntilRunning(ctx context.Context) error {
	return c.waitForNodes(ctx, func(*adminv1.NodeStatus) error { return nil })
}

// WaitUntilHealthy polls each node until it has StateHealthy, or ctx ends.
func (c *ClusterClient) WaitUntilHealthy(ctx context.Context) error {
	return c.waitForNodes(ctx, checkHealthy)
}

func checkHealthy(nodeStatus *adminv1.NodeStatus) error {
	if state := GetState(nodeStatus); state != StateHealthy {
		return fmt.Errorf("state is %s, expected %s", state, StateHealthy)
	}
	return nil
}

// waitForNodes polls each node until check accepts its status, or ctx ends.
func (c *ClusterClient) waitForNodes(ctx context.Context, check func(*adminv1.NodeStatus) error) error {
	return c.callNodes(func(_ int, client *Client) error {
		var problem error
		for {
			nodeStatus, err := client.GetNodeStatus(ctx, &adminv1.GetNodeStatusRequest{})
			switch {
			case err == nil:
				if problem = check(nodeStatus); problem == nil {
					return nil
				}
			case problem == nil || !hasContextEnded(ctx):
				problem = err
			}
			select {
			case <-ctx.Done():
				return problem
			case <-time.After(pollInterval):
			}
		}
	})
}

// hasContextEnded also checks the deadline, at which gRPC can fail a call before ctx has an error.
func hasContextEnded(ctx context.Context) bool {
	deadline, hasDeadline := ctx.Deadline()
	return ctx.Err() != nil || hasDeadline && !time.Now().Before(deadline)
}

// callNodes runs call for all nodes concurrently and joins the errors.
func (c *ClusterClient) callNodes(call func(index int, client *Client) error) error {
	failures := make([]error, len(c.clients))
	var group sync.WaitGroup
	for index, client := range c.clients {
		group.Go(func() { failures[index] = c.describeError(index, call(index, client)) })
	}
	group.Wait()
	return errors.Join(failures...)
}

func (c *ClusterClient) describeError(index int, err error) error {
	if err == nil {
		return nil
	}
	message := status.Convert(err).Message()
	if status.Code(err) == codes.Unimplemented {
		message += "; the node runs another release, so run this command with the node's binary"
	}
	return &nodeError{fmt.Sprintf("node %s (%s): %s", c.members[index].Name, c.members[index].ClientAddress, message), err}
}

// nodeError keeps the gRPC code of cause, without the prefix of its text.
type nodeError struct {
	message string
	cause   error
}

func (e *nodeError) Error() string { return e.message }

func (e *nodeError) Unwrap() error { return e.cause }
