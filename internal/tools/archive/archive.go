package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/tools/objectstore"
)

const (
	// The name of the marker file is markerPrefix, the format version, "-" and the cluster ID.
	markerPrefix         = "archive-v"
	currentMarkerPrefix  = markerPrefix + "1-"
	basesDirectoryName   = "bases"
	changesDirectoryName = "changes"
	temporarySuffix      = ".tmp"
)

// ErrNoArchive is the error of Open for a location without a marker file.
var ErrNoArchive = errors.New("holds no archive")

// Archive is a directory or an S3 prefix with the backups of one cluster.
type Archive struct {
	Location  string
	ClusterID string
}

// Open returns the archive at location.
func Open(ctx context.Context, location string) (*Archive, error) {
	names, err := objectstore.ListNames(ctx, location)
	markers := slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, markerPrefix) || isTemporaryName(name) })
	switch {
	case err != nil:
		return nil, err
	case len(markers) == 0:
		return nil, fmt.Errorf("%s %w: it has no file %sCLUSTER_ID", location, ErrNoArchive, currentMarkerPrefix)
	case len(markers) > 1:
		return nil, fmt.Errorf("%s has the markers of several archives, expected one: %q", location, markers)
	case !strings.HasPrefix(markers[0], currentMarkerPrefix):
		return nil, fmt.Errorf("%s is an archive of a later release: its marker is %q", location, markers[0])
	}
	return &Archive{location, strings.TrimPrefix(markers[0], currentMarkerPrefix)}, nil
}

// OpenOrCreate returns the archive of a cluster at location, which must otherwise be empty.
func OpenOrCreate(ctx context.Context, location, clusterID string) (*Archive, error) {
	a, err := Open(ctx, location)
	if errors.Is(err, ErrNoArchive) {
		a, err = createArchive(ctx, location, clusterID)
	}
	if err == nil && a.ClusterID != clusterID {
		return nil, fmt.Errorf("%s is the archive of cluster %s, and this is cluster %s; choose an empty location", location, a.ClusterID, clusterID)
	}
	return a, err
}

// createArchive lists the markers after it has written its own, so two clusters cannot both succeed.
func createArchive(ctx context.Context, location, clusterID string) (*Archive, error) {
	names, err := objectstore.ListNames(ctx, location)
	if err != nil {
		return nil, err
	}
	if index := slices.IndexFunc(names, func(name string) bool { return name != "lost+found" && !strings.HasPrefix(name, markerPrefix) }); index >= 0 {
		if a, err := Open(ctx, location); err == nil { // Another archiver has just created it.
			return a, nil
		}
		return nil, fmt.Errorf("%s is neither empty nor an archive: it holds %q", location, names[index])
	}
	writeErr := objectstore.WriteFile(ctx, objectstore.JoinPath(location, currentMarkerPrefix+clusterID), []byte("See docs/backup.md of Forestamp.\n"))
	a, err := Open(ctx, location)
	if writeErr != nil && err != nil { // A write fails harmlessly if another archiver has made the same one.
		return nil, writeErr
	}
	return a, err
}

func isTemporaryName(name string) bool { return strings.HasSuffix(name, temporarySuffix) }

func getSlotTime(slot state.Slot) time.Time { return time.Unix(0, int64(slot.GetEndTime())).UTC() }

// formatSlot returns the exact time of slot, which ParseTarget accepts.
func formatSlot(slot state.Slot) string {
	return getSlotTime(slot).Format("2006-01-02T15:04:05.000Z07:00")
}
