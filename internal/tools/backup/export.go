package backup

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/state"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

const (
	probeTimeout = 3 * time.Second
	// receiveTimeout is how long a replica may send nothing during an export.
	receiveTimeout = 2 * time.Minute
)

// Cluster is the source of a backup or the target of a restore.
type Cluster struct {
	Status *adminv1.ClusterStatus
	TLS    *tls.Config
}

// chooseReplicas returns a ready replica of each group, preferably in the region
// of the status's reporter. It asks the nodes itself, because c.Status may be
// stale and does not show which of them this process can reach.
func (c Cluster) chooseReplicas(ctx context.Context) ([]*adminv1.Member, error) {
	clients, err := admin.DialCluster(c.Status.Members, c.TLS)
	if err != nil {
		return nil, err
	}
	defer clients.Close()
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	statuses, probeErr := clients.GetStatuses(ctx)
	var region string
	for _, member := range c.Status.Members {
		if member.Name == c.Status.Reporter {
			region = member.Region
		}
	}
	replicas := make([]*adminv1.Member, c.Status.GroupCount)
	for index, member := range c.Status.Members {
		node := statuses[index]
		if (node.GetReady() || admin.GetState(node) == admin.StateRestoring) && node.ClusterId == c.Status.ClusterId && node.Name == member.Name &&
			(replicas[member.Group] == nil || member.Region == region) {
			replicas[member.Group] = member
		}
	}
	for group, replica := range replicas {
		if replica == nil {
			return nil, errors.Join(fmt.Errorf(`group %d has no ready replica; see "forestamp status"`, group), probeErr)
		}
	}
	return replicas, nil
}

// export is the stream of one group's rows.
type export struct {
	group        int
	node         string
	receiveBatch func() (*adminv1.ExportResponse, error) // Returns io.EOF after the last batch.
}

// exportGroups calls consume concurrently for each group, with its rows as of one future slot.
func (c Cluster) exportGroups(ctx context.Context, consume func(export) error) (state.Slot, error) {
	replicas, err := c.chooseReplicas(ctx)
	if err != nil {
		return 0, err
	}
	clients, err := admin.DialCluster(replicas, c.TLS)
	if err != nil {
		return 0, err
	}
	defer clients.Close()
	slot, err := clients.ChooseExportSlot(ctx)
	if err != nil {
		return 0, err
	}
	workers, ctx := errgroup.WithContext(ctx)
	for group, replica := range replicas {
		workers.Go(func() error {
			if err := c.exportGroup(ctx, replica, slot, consume); err != nil {
				return fmt.Errorf("group %d, node %s: %w", group, replica.Name, err)
			}
			return nil
		})
	}
	return slot, workers.Wait()
}

func (c Cluster) exportGroup(ctx context.Context, replica *adminv1.Member, slot state.Slot, consume func(export) error) error {
	client, err := admin.Dial(replica.ClientAddress, c.TLS)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(receiveTimeout, func() { cancel(fmt.Errorf("no rows arrived for %v", receiveTimeout)) })
	defer timer.Stop()
	describeError := func(err error) error {
		switch {
		case err == nil || err == io.EOF:
			return err
		case ctx.Err() != nil:
			return context.Cause(ctx)
		}
		return errors.New(status.Convert(err).Message())
	}
	stream, err := client.Export(ctx, &adminv1.ExportRequest{Slot: uint64(slot)})
	if err != nil {
		return describeError(err)
	}
	return consume(export{int(replica.Group), replica.Name, func() (*adminv1.ExportResponse, error) {
		timer.Reset(receiveTimeout)
		defer timer.Stop()
		batch, err := stream.Recv()
		return batch, describeError(err)
	}})
}

var errNotEmpty = errors.New("the cluster is not empty")

// checkEmpty returns errNotEmpty if the cluster holds a key.
func (c Cluster) checkEmpty(ctx context.Context) error {
	_, err := c.exportGroups(ctx, func(source export) error {
		for {
			switch batch, err := source.receiveBatch(); {
			case err == io.EOF:
				return nil
			case err != nil:
				return err
			case len(batch.Rows) > 0:
				return fmt.Errorf("%w: it holds the key %q", errNotEmpty, batch.Rows[0].Key)
			}
		}
	})
	return err
}
