package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/tools/importer"
	"github.com/forestamp/forestamp/internal/txn"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// maxAppendedKeyWait is the longest that a load waits in all for cluster time to pass the positions of appended keys.
const maxAppendedKeyWait = time.Minute

// futureKeyGuard ensures that each key that a cluster appends sorts after the loaded ones.
type futureKeyGuard struct {
	command *cobra.Command
	// clusterTime was the cluster's at readAt or earlier.
	clusterTime time.Duration
	readAt      time.Time
	totalWait   time.Duration
}

// newFutureKeyGuard returns the guard of a cluster whose status is from a query that ended at readAt.
func newFutureKeyGuard(command *cobra.Command, cluster *adminv1.ClusterStatus, readAt time.Time) *futureKeyGuard {
	var statuses []*adminv1.NodeStatus
	for _, member := range cluster.Members {
		statuses = append(statuses, member.Status)
	}
	return &futureKeyGuard{command: command, clusterTime: admin.GetMedianClusterTime(statuses...), readAt: readAt}
}

func (g *futureKeyGuard) getClusterTime() time.Duration { return g.clusterTime + time.Since(g.readAt) }

// waitForPosition returns once cluster time has passed position, which key ends with, or fails if that takes too long.
func (g *futureKeyGuard) waitForPosition(key string, position txn.Position) error {
	lead := position.GetCommitTime() - g.getClusterTime()
	switch {
	case lead < 0:
		return nil
	case g.totalWait+lead > maxAppendedKeyWait:
		return fmt.Errorf("the key %q ends with a position that is %v ahead of cluster time, so for that long appended keys would sort before it, and a consumer's scan "+
			"would miss them; %s later, or pass --allow-future-keys and move or delete such keys before any client appends", key, lead.Round(time.Second), g.command.Name())
	case g.totalWait == 0 || lead > time.Second:
		g.command.PrintErrf("Waiting %v for cluster time to pass the position of %q.\n", lead.Round(time.Second), key)
	}
	g.totalWait += lead
	host.SleepContext(g.command.Context(), lead)
	return g.command.Context().Err()
}

// guardedSource yields an appended key only after cluster time has passed its position.
type guardedSource struct {
	importer.Source
	guard    *futureKeyGuard
	detector importer.FutureKeyDetector
}

// ReadRecord implements importer.Source.
func (s *guardedSource) ReadRecord() (importer.Record, error) {
	record, err := s.Source.ReadRecord()
	if err != nil || len(record.Key) <= txn.PositionTextBytes {
		return record, err
	}
	if position, isAhead := s.detector.FindPosition(record.Key, uint64(state.GetEndedSlot(s.guard.getClusterTime()))); isAhead {
		err = s.guard.waitForPosition(record.Key, position)
	}
	return record, err
}
