package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/internal/server/admin"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// receiveTimeout is how long a replica may send nothing during an export.
const receiveTimeout = 2 * time.Minute

// ErrCutReleased matches an error of Create if a replica that answers cannot serve the cut. Without ErrCutLost, an unreachable one may hold it.
var ErrCutReleased = errors.New("a replica has released the backup's state")

var errNotEmpty = errors.New("the cluster is not empty")

// replicaError is a failure of the source of an export, or of the connection to it.
type replicaError struct {
	node, message string
	isPermanent   bool
}

func (e *replicaError) Error() string { return "node " + e.node + ": " + e.message }

// replicaErrors holds the failures of a pass over a group's replicas that has left work undone. It may be empty.
type replicaErrors []*replicaError

func (e replicaErrors) Error() string {
	var lines []string
	for _, failure := range e {
		lines = append(lines, failure.Error())
	}
	return cmp.Or(strings.Join(lines, "\n"), "every replica has been asked")
}

// Is implements errors.Is for ErrCutReleased.
func (e replicaErrors) Is(target error) bool {
	return target == ErrCutReleased && slices.ContainsFunc(e, func(failure *replicaError) bool { return failure.isPermanent })
}

// isTransient reports whether one of the replicas may still hold the cut.
func (e replicaErrors) isTransient() bool {
	return slices.ContainsFunc(e, func(failure *replicaError) bool { return !failure.isPermanent })
}

// batchReceiver returns the next message of an export, io.EOF or a *replicaError.
type batchReceiver func() (*adminv1.ExportResponse, error)

func (c Cluster) runExport(ctx context.Context, replica *adminv1.Member, request *adminv1.ExportRequest, consume func(batchReceiver) error) error {
	client, err := admin.DialMember(c.Status.ClusterId, replica, c.TLS)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(receiveTimeout, func() { cancel(fmt.Errorf("no rows arrived for %v", receiveTimeout)) })
	defer timer.Stop()
	describeError := func(err error) error {
		if err == nil || err == io.EOF {
			return err
		} else if ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		return &replicaError{replica.Name, status.Convert(err).Message(), status.Code(err) != codes.Unavailable && ctx.Err() == nil}
	}
	stream, err := client.Export(ctx, request)
	if err != nil {
		return describeError(err)
	}
	return consume(func() (*adminv1.ExportResponse, error) {
		timer.Reset(receiveTimeout)
		defer timer.Stop()
		batch, err := stream.Recv()
		return batch, describeError(err)
	})
}

// checkEmpty returns errNotEmpty if the cluster holds a key. It retries other errors after a random
// delay, because a replica refuses a cut whose slot has passed or is taken by another host.
func (c Cluster) checkEmpty(ctx context.Context) error {
	for deadline := time.Now().Add(retryTimeout); ; time.Sleep(rand.N(retryInterval)) {
		if err := c.checkNextCut(ctx); err == nil || errors.Is(err, errNotEmpty) || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}

func (c Cluster) checkNextCut(ctx context.Context) error {
	groups, slot, err := c.chooseCut(ctx)
	if err != nil {
		return err
	}
	workers, ctx := errgroup.WithContext(ctx)
	for _, replicas := range groups {
		workers.Go(func() error {
			return c.runExport(ctx, replicas[0], &adminv1.ExportRequest{Slot: uint64(slot), IncludesUnownedRows: true}, checkNoRows)
		})
	}
	return workers.Wait()
}

func checkNoRows(receiveBatch batchReceiver) error {
	for {
		switch batch, err := receiveBatch(); {
		case err == io.EOF:
			return nil
		case err != nil:
			return err
		case len(batch.Rows) > 0:
			return fmt.Errorf("%w: it holds the key %q", errNotEmpty, batch.Rows[0].Key)
		}
	}
}
