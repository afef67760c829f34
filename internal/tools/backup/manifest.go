package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/tools/objectstore"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

const (
	// Format 4 adds Group.EmptyShards. Only a backup of over maxListedShardCount shards has it, so that earlier releases read all others.
	minWrittenVersion, maxFormatVersion, maxListedShardCount = 3, 4, 1 << 16

	manifestFileName = "manifest.json"
)

// getFormatVersion returns that of a new backup. A cluster that can still roll back gets one that the fifth release reads.
func getFormatVersion(cluster *adminv1.ClusterStatus) int {
	isFinalized := slices.ContainsFunc(cluster.Members, func(member *adminv1.Member) bool { return member.Status.GetVersions().GetActive() >= wire.Version6 })
	if isFinalized && cluster.ShardCount > maxListedShardCount {
		return maxFormatVersion
	}
	return minWrittenVersion
}

// groupManifestName matches the manifest of a single group, which records the progress or the result of its copy.
var groupManifestName = regexp.MustCompile(`^group-\d+(\.final)?\.json$`)

// Manifest describes a backup, or some of its groups.
type Manifest struct {
	Version     int        `json:"version"`
	ClusterID   string     `json:"cluster_id"`
	Slot        state.Slot `json:"slot"`
	ClusterTime time.Time  `json:"cluster_time"`
	GroupCount  int        `json:"group_count"`
	// ShardCount and ReplicaCount are 0 before format 3.
	ShardCount   int     `json:"shard_count,omitempty"`
	ReplicaCount int     `json:"replica_count,omitempty"`
	Groups       []Group `json:"groups"` // By ascending Index.
	// AppliedRequests is a superset of the request IDs whose results those groups stored.
	// It is absent if a source node was of the first release.
	AppliedRequests *adminv1.RequestSet `json:"applied_requests,omitempty"`
	// IsUndivided is set while no command with --slot has copied these groups. Only then may one without it resume them.
	IsUndivided bool `json:"is_undivided,omitempty"`
	// Checksum is the SHA-256 of the file as compact JSON, with checksumPlaceholder here. Earlier releases wrote none.
	Checksum string `json:"checksum,omitempty"`
	// RestoredPosition is set in memory if a restore adds the archived changes up to it.
	RestoredPosition txn.Position `json:"-"`

	isFinal bool // It was read from a file with finalExtension.
	// blockSums holds the partFile.blockSums of the files that ListFiles has returned, by path.
	blockSums map[string]*[]uint64
}

// Group describes the copy of one replica group.
type Group struct {
	Index int    `json:"index"`
	Parts []Part `json:"parts"`
	// Shards describes the shards that the parts hold, empty ones included, by their number. It is absent before format 3.
	Shards map[uint32]Shard `json:"shards,omitempty"`
	// EmptyShards replaces those elements of Shards in a file of format 4. It is nil in memory.
	EmptyShards []ShardRun `json:"empty_shards,omitempty"`
	// NextShard is the cluster's shard count in a complete group of format 2, and 0 in other formats.
	NextShard uint32 `json:"next_shard,omitempty"`
	// IsComplete is set while the parts hold all shards of the group, verified or not.
	IsComplete bool `json:"is_complete"`
	// IsEmpty is set for a group that had no shard, and so has no parts.
	IsEmpty bool `json:"is_empty,omitempty"`
	// DisputedShards differed among the replicas during the backup, or were compared only with an unverified copy, and no majority confirmed the copied version.
	DisputedShards []uint32 `json:"disputed_shards,omitempty"`
	// Part is the only file of a group in format 1. readManifestFile moves it to Parts.
	*Part
}

// Part describes a file with the rows of whole shards of one group.
type Part struct {
	// Number is in the name of the file. Before format 3 that has the part's index in Group.Parts.
	Number   int    `json:"number,omitempty"`
	Node     string `json:"node"`
	RowCount int64  `json:"row_count"`
	Bytes    int64  `json:"bytes"`
	SHA256   string `json:"sha256"`
}

// Shard describes the copy of one shard.
type Shard struct {
	PartNumber int   `json:"part"`
	RowCount   int64 `json:"row_count"`
	// Digest is that of admin.ShardHasher, in hexadecimal.
	Digest string `json:"digest"`
	// VerifiedBy names a replica, other than the Node of the part, that has computed the same Digest.
	VerifiedBy string `json:"verified_by,omitempty"`
}

// isComplete reports whether all groups that m lists are.
func (m *Manifest) isComplete() bool {
	return !slices.ContainsFunc(m.Groups, func(group Group) bool { return !group.IsComplete })
}

func (g *Group) addDisputedShards(shards ...uint32) {
	g.DisputedShards = slices.Compact(slices.Sorted(slices.Values(slices.Concat(g.DisputedShards, shards))))
}

// listUnverifiedShards returns those of group that lack a second replica's digest, in ascending order.
func (m *Manifest) listUnverifiedShards(group *Group) (shards []uint32) {
	for number, shard := range group.Shards {
		if shard.VerifiedBy == "" && m.ReplicaCount > 1 {
			shards = append(shards, number)
		}
	}
	slices.Sort(shards)
	return shards
}

// CheckShards returns an error that lists the disputed and the unverified shards, if there are any.
func (m *Manifest) CheckShards() error {
	var failures []error
	for _, group := range m.Groups {
		addFailure := func(shards []uint32, reason string) {
			if len(shards) > 0 {
				failures = append(failures, fmt.Errorf("the backup may hold wrong values in %s of group %d: %s", describeShards(shards), group.Index, reason))
			}
		}
		addFailure(group.DisputedShards, "its replicas differed or may have copied an error, and no majority confirmed the copy")
		addFailure(m.listUnverifiedShards(&group), "no second replica has verified them")
	}
	if len(failures) == 0 {
		return nil
	}
	return errors.Join(append(failures, errors.New(`replace the backup once "forestamp status" reports no problem; only "forestamp restore --allow-unverified" loads it`))...)
}

func describeShards(shards []uint32) string {
	const maxListedCount = 10
	if len(shards) > maxListedCount {
		return fmt.Sprintf("shards %v and %d more", shards[:maxListedCount], len(shards)-maxListedCount)
	}
	return fmt.Sprint("shards ", shards)
}

func (m *Manifest) getPartPath(directory string, group, part int) string {
	if m.Version == 1 {
		return objectstore.JoinPath(directory, fmt.Sprintf("group-%04d.rows", group))
	}
	return objectstore.JoinPath(directory, fmt.Sprintf("group-%04d-%06d.rows", group, part))
}

func getGroupPath(directory string, group int, extension string) string {
	return objectstore.JoinPath(directory, fmt.Sprintf("group-%04d.%s", group, extension))
}

// getID returns a name that no other backup has, unless it holds the same rows.
func (m *Manifest) getID() string {
	if m.RestoredPosition.IsZero() {
		return fmt.Sprintf("%s@%d", m.ClusterID, m.Slot)
	}
	return fmt.Sprintf("%s@%d+%v", m.ClusterID, m.Slot, m.RestoredPosition)
}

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

// CountShards returns the number of shards that the groups of m list. It is 0 before format 3.
func (m *Manifest) CountShards() (shardCount int) {
	for _, group := range m.Groups {
		shardCount += len(group.Shards)
	}
	return shardCount
}

func (m *Manifest) writeFile(ctx context.Context, path string) error {
	stored := *m
	if m.Version == maxFormatVersion {
		stored.Groups = nil
		for _, group := range m.Groups {
			stored.Groups = append(stored.Groups, group.compressShards())
		}
	}
	if err := stored.updateChecksum(); err != nil {
		return err
	}
	m.Checksum = stored.Checksum
	data, err := json.MarshalIndent(&stored, "", "  ")
	if err != nil {
		return err
	}
	return objectstore.WriteFile(ctx, path, append(data, '\n'))
}

func readManifestFile(ctx context.Context, path string) (*Manifest, error) {
	data, err := objectstore.ReadFile(ctx, path)
	if err != nil {
		return nil, err
	}
	m := &Manifest{isFinal: isFinalName(filepath.Base(path))}
	switch err := json.Unmarshal(data, m); {
	case err != nil:
		return nil, fmt.Errorf("%s: %w", path, err)
	case m.Version < 1 || m.Version > maxFormatVersion:
		return nil, fmt.Errorf("%s has format version %d, expected 1 to %d", path, m.Version, maxFormatVersion)
	case m.GroupCount < 1 || m.GroupCount > topology.MaxNodeCount || len(m.Groups) != m.GroupCount && (len(m.Groups) != 1 || filepath.Base(path) == manifestFileName):
		return nil, fmt.Errorf("%s lists %d groups, but group_count is %d", path, len(m.Groups), m.GroupCount)
	}
	err = m.checkIntegrity(data)
	for index := 0; index < len(m.Groups) && err == nil; index++ {
		err = m.Groups[index].expandShards(m.ShardCount)
	}
	if err := cmp.Or(err, m.checkShardCoverage()); err != nil {
		return nil, fmt.Errorf("%s is corrupt: %w", path, err)
	}
	if err := admin.CheckRequestSet(m.AppliedRequests); err != nil {
		return nil, fmt.Errorf("%s: applied_requests: %w", path, err)
	}
	for index, group := range m.Groups {
		if m.Version == 1 && group.Part != nil {
			m.Groups[index] = Group{Index: index, Parts: []Part{*group.Part}, IsComplete: true}
		}
		for number := 0; m.Version == 2 && number < len(group.Parts); number++ {
			group.Parts[number].Number = number
		}
	}
	return m, nil
}

// readGroupManifests returns the manifests of single groups in directory, which are all of one backup, by ascending index.
// A final manifest prevails over the progress of its group, and over that of any other backup.
func readGroupManifests(ctx context.Context, directory string) (manifests []*Manifest, err error) {
	names, err := objectstore.ListNames(ctx, directory)
	finalNames := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !isFinalName(name) })
	progressNames := slices.DeleteFunc(names, func(name string) bool {
		return !groupManifestName.MatchString(name) || isFinalName(name) || slices.Contains(finalNames, strings.TrimSuffix(name, "json")+finalExtension)
	})
	for _, name := range slices.Concat(finalNames, progressNames) {
		m, err := readManifestFile(ctx, objectstore.JoinPath(directory, name))
		if err != nil {
			return nil, err
		}
		if !m.isFinal && len(finalNames) > 0 && m.getID() != manifests[0].getID() {
			continue
		}
		if manifests = append(manifests, m); m.getID() != manifests[0].getID() {
			return nil, fmt.Errorf("%s mixes two backups: group %d is of %s, and group %d of %s", directory, manifests[0].Groups[0].Index, manifests[0].getID(), m.Groups[0].Index, m.getID())
		} else if !m.isSameBackup(manifests[0]) {
			return nil, fmt.Errorf("%s is corrupt: the version, the layout or cluster_time differs between groups %d and %d", directory, manifests[0].Groups[0].Index, m.Groups[0].Index)
		}
	}
	slices.SortFunc(manifests, func(a, b *Manifest) int { return cmp.Compare(a.Groups[0].Index, b.Groups[0].Index) })
	return manifests, err
}

func mergeManifests(manifests []*Manifest) *Manifest {
	merged := *manifests[0]
	merged.Groups = nil
	for _, m := range manifests {
		merged.GroupCount = max(merged.GroupCount, m.GroupCount)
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
// unless they are complete. Once the complete groups hold all shards, every other group counts as empty.
func ReadManifest(ctx context.Context, directory string, groups ...int) (*Manifest, error) {
	m, err := readManifestFile(ctx, objectstore.JoinPath(directory, manifestFileName))
	if errors.Is(err, fs.ErrNotExist) {
		manifests, groupErr := readGroupManifests(ctx, directory)
		if len(manifests) == 0 {
			return nil, fmt.Errorf("%s %w: %w", directory, ErrIncomplete, cmp.Or(groupErr, err))
		}
		m, err = mergeManifests(manifests), groupErr
	} else if err == nil && m.Checksum == "" {
		err = m.compareGroupManifests(ctx, directory)
	}
	if err == nil {
		groups, err = selectGroups(groups, m.GroupCount)
	}
	if err != nil {
		return nil, err
	}
	m.Groups = slices.DeleteFunc(m.Groups, func(g Group) bool { return !g.IsComplete || len(g.Parts) == 0 && !g.IsEmpty })
	if err := m.checkShardCoverage(); err != nil {
		return nil, fmt.Errorf("%s is corrupt: %w", directory, err)
	}
	listed, hasAllShards := m.Groups, m.ShardCount > 0 && m.CountShards() == m.ShardCount
	m.Groups = nil
	for _, group := range groups {
		if index := slices.IndexFunc(listed, func(g Group) bool { return g.Index == group }); index >= 0 {
			m.Groups = append(m.Groups, listed[index])
		} else if hasAllShards {
			m.Groups = append(m.Groups, Group{Index: group, IsComplete: true, IsEmpty: true})
		} else {
			return nil, fmt.Errorf("%s %w: group %d is absent or unfinished", directory, ErrIncomplete, group)
		}
	}
	return m, nil
}
