package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/storage"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// Create writes a backup to directory, which must be absent or empty and is left
// empty after an error. It copies the bytes that it writes to progress, concurrently.
func (c Cluster) Create(ctx context.Context, directory string, progress io.Writer) (*Manifest, error) {
	if restore := admin.GetClusterRestore(c.Status); admin.IsRestoring(restore) {
		return nil, errors.New(admin.DescribeRestore(restore))
	}
	if err := storage.CreateDirectory(directory); err != nil {
		return nil, err
	}
	if entries, err := os.ReadDir(directory); err != nil {
		return nil, err
	} else if len(entries) > 0 {
		return nil, fmt.Errorf("directory %s is not empty", directory)
	}
	groupCount := int(c.Status.GroupCount)
	m := &Manifest{Version: formatVersion, ClusterID: c.Status.ClusterId, GroupCount: groupCount, Groups: make([]Group, groupCount)}
	applied := make([]*adminv1.RequestSet, groupCount)
	slot, err := c.exportGroups(ctx, func(source export) (err error) {
		m.Groups[source.group], applied[source.group], err = writeGroup(getGroupPath(directory, source.group), source, progress)
		return err
	})
	if err == nil {
		m.Slot, m.ClusterTime = slot, time.Unix(0, int64(slot.GetEndTime())).UTC()
		if !slices.Contains(applied, nil) {
			m.AppliedRequests = admin.MergeRequestSets(applied...)
		}
		err = m.writeFile(directory)
	}
	if err != nil {
		for group := range m.Groups {
			_ = os.Remove(getGroupPath(directory, group)) // Only the finished groups have a file.
		}
		return nil, err
	}
	return m, nil
}

func writeGroup(path string, source export, progress io.Writer) (Group, *adminv1.RequestSet, error) {
	var applied *adminv1.RequestSet
	group, digest := Group{Node: source.node}, sha256.New()
	err := storage.ReplaceFile(path, func(file io.Writer) (err error) {
		compressor := s2.NewWriter(io.MultiWriter(file, digest, progress), s2.WriterConcurrency(1))
		defer func() { err = errors.Join(err, compressor.Close()) }()
		for {
			batch, err := source.receiveBatch()
			if err == io.EOF {
				return nil
			} else if err != nil {
				return err
			}
			applied, batch.AppliedRequests = batch.AppliedRequests, nil
			group.RowCount += int64(len(batch.Rows))
			if _, err := protodelim.MarshalTo(compressor, batch); err != nil {
				return err
			}
		}
	})
	if err != nil {
		return group, nil, err
	}
	info, err := os.Stat(path)
	if err != nil {
		return group, nil, err
	}
	group.Bytes, group.SHA256 = info.Size(), hex.EncodeToString(digest.Sum(nil))
	return group, applied, nil
}
