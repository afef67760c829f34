package backup

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"

	"google.golang.org/protobuf/proto"
)

// checkIntegrity detects a damaged member name in data, from which m was decoded.
func (m *Manifest) checkIntegrity(data []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	return decoder.Decode(new(Manifest))
}

// compareGroupManifests checks m, a manifest.json without a checksum, against the manifests of single groups in directory.
func (m *Manifest) compareGroupManifests(directory string) error {
	manifests, err := readGroupManifests(directory)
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

func (m *Manifest) isSameBackup(other *Manifest) bool {
	return m.getID() == other.getID() && m.Version == other.Version && m.GroupCount == other.GroupCount && m.ClusterTime.Equal(other.ClusterTime)
}
