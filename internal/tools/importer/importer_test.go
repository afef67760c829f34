package importer

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/tools/clienttxn"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

var testLayout = topology.Layout{RegionCount: 1, GroupCount: 3, ShardCount: 30}

// mockCluster applies transactions after random delays, so they overtake one another.
type mockCluster struct {
	mutex      sync.Mutex
	random     *rand.Rand
	values     map[string]string
	writeCount int
	getError   func(*client.Txn) error
}

func newMockCluster() *mockCluster {
	return &mockCluster{random: rand.New(rand.NewPCG(1, 1)), values: map[string]string{}, getError: func(*client.Txn) error { return nil }}
}

func (m *mockCluster) Commit(_ context.Context, transaction *client.Txn) (*client.Result, error) {
	m.mutex.Lock()
	delay := time.Duration(m.random.IntN(500)) * time.Millisecond
	m.mutex.Unlock()
	time.Sleep(delay)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := (&txn.Request{Operations: clienttxn.GetRequest(transaction).Operations}).Validate(); err != nil {
		return nil, err
	}
	if err := m.getError(transaction); err != nil {
		return nil, err
	}
	for _, operation := range transaction.Operations {
		m.values[operation.Key] = string(operation.Value)
		m.writeCount++
	}
	return &client.Result{}, nil
}

func (m *mockCluster) loadLines(t *testing.T, lines []string, checkpointPath string) (int64, error) {
	checkpoint, err := OpenCheckpoint(checkpointPath, "cluster", "")
	require.NoError(t, err)
	count, err := Load(t.Context(), newJSONSource(strings.NewReader(strings.Join(lines, "\n")), InputOptions{}), checkpoint, Options{Committer: NewSession(m), Layout: testLayout})
	if err == nil {
		err = checkpoint.RemoveFile()
	}
	return count, err
}

// generateLines repeats one key in 500, at a distance that spans batches.
func generateLines(count int) (lines []string, expected map[string]string) {
	expected = map[string]string{}
	for index := range count {
		key := fmt.Sprint("key", index)
		if index%500 == 0 {
			key = fmt.Sprint("repeated", index/500%7)
		}
		expected[key] = fmt.Sprint(index)
		lines = append(lines, fmt.Sprintf(`{"key": %q, "value": "%d"}`, key, index))
	}
	return lines, expected
}

func TestLaterRecordPrevails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newMockCluster()
		lines, expected := generateLines(60_000)
		for index := range 9 {
			key, value := fmt.Sprint("{tag}", index), strings.Repeat("v", txn.MaxValueBytes)
			lines, expected[key] = append(lines, fmt.Sprintf(`{"key": %q, "value": %q}`, key, value)), value
		}
		count, err := cluster.loadLines(t, lines, "")
		require.NoError(t, err)
		require.EqualValues(t, len(lines), count)
		require.Equal(t, expected, cluster.values)
	})
}

func TestLoadResumesAfterBadLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, path := newMockCluster(), filepath.Join(t.TempDir(), "checkpoint")
		lines, expected := generateLines(10_000)
		correct := lines[7000]
		lines[7000] = `{"key": "a"`
		count, err := cluster.loadLines(t, lines, path)
		require.ErrorContains(t, err, "line 7001: ")
		require.EqualValues(t, 7000, count)
		lines[7000] = correct

		_, err = OpenCheckpoint(path, "other", "")
		require.ErrorContains(t, err, `is for cluster "cluster"`)
		for _, changed := range [][]string{lines[1:], lines[:10]} {
			_, err = cluster.loadLines(t, changed, path)
			require.ErrorContains(t, err, "the first 7000 records differ")
		}

		_, err = cluster.loadLines(t, lines, path)
		require.NoError(t, err)
		require.Equal(t, expected, cluster.values)
		require.Equal(t, len(lines), cluster.writeCount)
		require.NoFileExists(t, path)
	})
}

func TestLoadResumesAfterOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, path := newMockCluster(), filepath.Join(t.TempDir(), "checkpoint")
		lines, expected := generateLines(40_000)
		requestIDs := map[*client.Txn]client.RequestID{}
		cluster.getError = func(transaction *client.Txn) error {
			if cluster.writeCount < 20_000 || testLayout.GetKeyGroup(transaction.Operations[0].Key) != 1 {
				return nil
			}
			if transaction.ID != requestIDs[transaction] {
				t.Errorf("retry has request ID %v, expected %v", transaction.ID, requestIDs[transaction])
			}
			requestIDs[transaction] = client.RequestID{1}
			return &client.Error{Code: client.CodeUnknown, OutcomeUnknown: true, Delivery: client.Delivery{RequestID: client.RequestID{1}}}
		}
		count, err := cluster.loadLines(t, lines, path)
		require.ErrorIs(t, err, client.ErrOutcomeUnknown)
		require.Positive(t, count)

		cluster.getError = func(*client.Txn) error { return nil }
		_, err = cluster.loadLines(t, lines, path)
		require.NoError(t, err)
		require.Equal(t, expected, cluster.values)
	})
}
