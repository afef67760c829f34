package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"

	"google.golang.org/protobuf/proto"
)

// checksumPlaceholder stands for Manifest.Checksum in the text that is hashed.
const checksumPlaceholder = "0"

func (m *Manifest) updateChecksum() error {
	m.Checksum = checksumPlaceholder
	data, err := json.Marshal(m)
	m.Checksum = fmt.Sprintf("%x", sha256.Sum256(data))
	return err
}

// checkIntegrity checks data, from which m was decoded.
func (m *Manifest) checkIntegrity(data []byte) error {
	if m.Checksum == "" { // The manifest is of an earlier release, or that member's name is damaged.
		decoder := json.NewDecoder(bytes.NewReader(data))
		decoder.DisallowUnknownFields()
		return decoder.Decode(new(Manifest))
	}
	var compact bytes.Buffer
	if err := json.Compact(&compact, bytes.Replace(data, []byte(m.Checksum), []byte(checksumPlaceholder), 1)); err != nil {
		return err
	}
	if actual := fmt.Sprintf("%x", sha256.Sum256(compact.Bytes())); actual != m.Checksum {
		return fmt.Errorf("its checksum is %s, expected %q", actual, m.Checksum)
	}
	return nil
}

// compareGroupManifests checks m, a manifest.json without a checksum, against the manifests of single groups in directory.
func (m *Manifest) compareGroupManifests(ctx context.Context, directory string) error {
	manifests, err := readGroupManifests(ctx, directory)
	if err != nil || len(manifests) == 0 {
		return err
	}
	merged := mergeManifests(manifests)
	isEqual := m.isSameBackup(merged) && (len(manifests) < m.GroupCount || proto.Equal(m.AppliedRequests, merged.AppliedRequests))
	for _, group := range merged.Groups {
		isEqual = isEqual && slices.ContainsFunc(m.Groups, func(listed Group) bool { return reflect.DeepEqual(listed, group) })
	}
	if !isEqual {
		return fmt.Errorf("%s is corrupt: %s differs from the group-NNNN.json files", directory, manifestFileName)
	}
	return nil
}

// isSameBackup lets GroupCount differ between manifests with checksums, because a group can be added between the starts of two hosts.
func (m *Manifest) isSameBackup(other *Manifest) bool {
	return m.getID() == other.getID() && m.Version == other.Version && m.ClusterTime.Equal(other.ClusterTime) &&
		(m.GroupCount == other.GroupCount || m.Checksum != "" && other.Checksum != "") && m.ShardCount == other.ShardCount && m.ReplicaCount == other.ReplicaCount
}

// checkShardCoverage returns an error if a shard is in two groups of m or in no part, or if m is a complete backup and lacks a shard.
func (m *Manifest) checkShardCoverage() error {
	isListed := map[uint32]bool{}
	for _, group := range m.Groups {
		partNumbers := map[int]bool{}
		for _, part := range group.Parts {
			partNumbers[part.Number] = true
		}
		for number, shard := range group.Shards {
			if isListed[number] || int(number) >= m.ShardCount || !partNumbers[shard.PartNumber] {
				return fmt.Errorf("shard %d of group %d is listed twice, exceeds shard_count or is in no listed part", number, group.Index)
			}
			isListed[number] = true
		}
	}
	if len(m.Groups) == m.GroupCount && m.isComplete() && len(isListed) != m.ShardCount {
		return fmt.Errorf("its groups list %d shards, expected %d", len(isListed), m.ShardCount)
	}
	return nil
}
