// Package backup copies all rows of a cluster as of one slot to a directory, and reads them back.
// docs/backup.md describes the format.
package backup

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

const (
	formatVersion    = 2
	manifestFileName = "manifest.json"
)

// groupManifestName matches the manifest of a single group, which records the progress of its copy.
var groupManifestName = regexp.MustCompile(`^group-\d+\.json$`)

// Manifest describes a backup, or some of its groups.
type Manifest struct {
	Version     int        `json:"version"`
	ClusterID   string     `json:"cluster_id"`
	Slot        state.Slot `json:"slot"`
	ClusterTime time.Time  `json:"cluster_time"`
	GroupCount  int        `json:"group_count"`
	Groups      []Group    `json:"groups"` // By ascending Index.
	// AppliedRequests is a superset of the request IDs whose results those groups stored.
	// It is absent if a source node was of the first release.
	AppliedRequests *adminv1.RequestSet `json:"applied_requests,omitempty"`
	// IsUndivided is set while no command with --slot has copied these groups. Only then may one without it resume them.
	IsUndivided bool `json:"is_undivided,omitempty"`
	// Checksum is the SHA-256 of the file as compact JSON, with checksumPlaceholder here. Earlier releases wrote none.
	Checksum string `json:"checksum,omitempty"`
}

// Group describes the copy of one replica group.
type Group struct {
	Index int    `json:"index"`
	Parts []Part `json:"parts"`
	// The parts hold the shards below NextShard, which is the cluster's shard count if IsComplete. Format 1 has none.
	NextShard uint32 `json:"next_shard"`
	// IsComplete is set once the parts hold all shards and their sources have confirmed their stores.
	IsComplete bool `json:"is_complete"`
	// DisputedShards differed among the replicas during the copy, without a majority for one version.
	DisputedShards []uint32 `json:"disputed_shards,omitempty"`
	// Part is the only file of a group in format 1. readManifestFile moves it to Parts.
	*Part
}

// Part describes a file with the rows of consecutive shards of one group.
type Part struct {
	Node     string `json:"node"`
	RowCount int64  `json:"row_count"`
	Bytes    int64  `json:"bytes"`
	SHA256   string `json:"sha256"`
	// StoreFirstSlot identifies the store of Node; see adminv1.NodeStatus.
	StoreFirstSlot uint64 `json:"store_first_slot,omitempty"`
	// EndShard is the first shard after those of the part. Earlier releases wrote none.
	EndShard uint32 `json:"end_shard,omitempty"`
	// These keep Node and StoreFirstSlot of the replica that supplied the rows, once another has confirmed them. Either one suffices.
	OriginalNode      string `json:"original_node,omitempty"`
	OriginalFirstSlot uint64 `json:"original_first_slot,omitempty"`
}

func (g *Group) addDisputedShards(shards []uint32) {
	g.DisputedShards = slices.Compact(slices.Sorted(slices.Values(slices.Concat(g.DisputedShards, shards))))
}

func (m *Manifest) getPartPath(directory string, group, part int) string {
	if m.Version == 1 {
		return filepath.Join(directory, fmt.Sprintf("group-%04d.rows", group))
	}
	return filepath.Join(directory, fmt.Sprintf("group-%04d-%06d.rows", group, part))
}

func getGroupPath(directory string, group int, extension string) string {
	return filepath.Join(directory, fmt.Sprintf("group-%04d.%s", group, extension))
}

// getID returns a name that no other backup has, unless it holds the same rows.
func (m *Manifest) getID() string { return fmt.Sprintf("%s@%d", m.ClusterID, m.Slot) }

// GetSourceID returns a name for the sequence of rows that a Reader of m yields.
func (m *Manifest) GetSourceID() string {
	digest := sha256.New()
	for _, group := range m.Groups {
		for _, part := range group.Parts {
			_, _ = fmt.Fprintln(digest, group.Index, part.SHA256)
		}
	}
	return fmt.Sprintf("%s/%x", m.getID(), digest.Sum(nil)[:8])
}

// GetTotals returns the number of rows and the size of the files.
func (m *Manifest) GetTotals() (rowCount, byteCount int64) {
	for _, group := range m.Groups {
		for _, part := range group.Parts {
			rowCount, byteCount = rowCount+part.RowCount, byteCount+part.Bytes
		}
	}
	return rowCount, byteCount
}

func (m *Manifest) writeFile(path string) error {
	if err := m.updateChecksum(); err != nil {
		return err
	}
	return storage.ReplaceFile(path, func(writer io.Writer) error {
		encoder := json.NewEncoder(writer)
		encoder.SetIndent("", "  ")
		return encoder.Encode(m)
	})
}

func readManifestFile(path string) (*Manifest, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	m := new(Manifest)
	switch err := json.Unmarshal(data, m); {
	case err != nil:
		return nil, fmt.Errorf("%s: %w", path, err)
	case m.Version < 1 || m.Version > formatVersion:
		return nil, fmt.Errorf("%s has format version %d, expected 1 to %d", path, m.Version, formatVersion)
	case m.GroupCount < 1 || m.GroupCount > topology.MaxNodeCount || len(m.Groups) != m.GroupCount && (len(m.Groups) != 1 || filepath.Base(path) == manifestFileName):
		return nil, fmt.Errorf("%s lists %d groups, but group_count is %d", path, len(m.Groups), m.GroupCount)
	}
	if err := m.checkIntegrity(data); err != nil {
		return nil, fmt.Errorf("%s is corrupt: %w", path, err)
	}
	if err := admin.CheckRequestSet(m.AppliedRequests); err != nil {
		return nil, fmt.Errorf("%s: applied_requests: %w", path, err)
	}
	for index, group := range m.Groups {
		if m.Version == 1 && group.Part != nil {
			m.Groups[index] = Group{Index: index, Parts: []Part{*group.Part}, IsComplete: true}
		}
	}
	return m, nil
}

// readGroupManifests returns the manifests of single groups in directory, which are all of one backup.
func readGroupManifests(directory string) (manifests []*Manifest, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if !groupManifestName.MatchString(entry.Name()) {
			continue
		}
		m, err := readManifestFile(filepath.Join(directory, entry.Name()))
		if err != nil {
			return nil, err
		}
		if manifests = append(manifests, m); m.getID() != manifests[0].getID() {
			return nil, fmt.Errorf("%s mixes two backups: group %d is of %s, and group %d of %s", directory, manifests[0].Groups[0].Index, manifests[0].getID(), m.Groups[0].Index, m.getID())
		} else if !m.isSameBackup(manifests[0]) {
			return nil, fmt.Errorf("%s is corrupt: version, group_count or cluster_time differs between groups %d and %d", directory, manifests[0].Groups[0].Index, m.Groups[0].Index)
		}
	}
	return manifests, err
}

func mergeManifests(manifests []*Manifest) *Manifest {
	merged := *manifests[0]
	merged.Groups = nil
	for _, m := range manifests {
		merged.Groups, merged.AppliedRequests = append(merged.Groups, m.Groups...), admin.MergeRequestSets(merged.AppliedRequests, m.AppliedRequests)
	}
	return &merged
}

// selectGroups returns the distinct elements of groups in ascending order, or all groups if it is empty.
func selectGroups(groups []int, groupCount int) (selected []int, err error) {
	if index := slices.IndexFunc(groups, func(group int) bool { return group < 0 || group >= groupCount }); index >= 0 {
		return nil, fmt.Errorf("--groups has group %d, expected 0 to %d", groups[index], groupCount-1)
	}
	for group := range groupCount {
		if len(groups) == 0 || slices.Contains(groups, group) {
			selected = append(selected, group)
		}
	}
	return selected, nil
}

// ReadManifest describes the given groups, by default all, of the backup in directory. It fails
// unless they are complete.
func ReadManifest(directory string, groups ...int) (*Manifest, error) {
	m, err := readManifestFile(filepath.Join(directory, manifestFileName))
	if errors.Is(err, fs.ErrNotExist) {
		manifests, groupErr := readGroupManifests(directory)
		if len(manifests) == 0 {
			return nil, fmt.Errorf("%s is not a complete backup: %w", directory, cmp.Or(groupErr, err))
		}
		m, err = mergeManifests(manifests), groupErr
	} else if err == nil && m.Checksum == "" {
		err = m.compareGroupManifests(directory)
	}
	if err == nil {
		groups, err = selectGroups(groups, m.GroupCount)
	}
	if err != nil {
		return nil, err
	}
	listed := m.Groups
	m.Groups = nil
	for _, group := range groups {
		index := slices.IndexFunc(listed, func(g Group) bool { return g.Index == group && g.IsComplete && len(g.Parts) > 0 })
		if index < 0 {
			return nil, fmt.Errorf("%s is not a complete backup: group %d is absent or unfinished", directory, group)
		}
		m.Groups = append(m.Groups, listed[index])
	}
	return m, nil
}
