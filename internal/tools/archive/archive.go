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

// ErrNoArchive is the error of Open for a location with neither a marker file nor changes that match a base.
var ErrNoArchive = errors.New("holds no archive")

// Archive is a directory or an S3 prefix with the backups of one cluster.
type Archive struct {
	Location    string
	ClusterID   string
	lacksMarker bool
}

// Open returns the archive at location.
func Open(ctx context.Context, location string) (*Archive, error) {
	return openArchive(ctx, location, "")
}

// openArchive takes likelyClusterID, which may be empty, only as a hint for an archive that has lost its marker.
func openArchive(ctx context.Context, location, likelyClusterID string) (*Archive, error) {
	names, err := objectstore.ListNames(ctx, location)
	hasChanges := slices.Contains(names, changesDirectoryName)
	markers := slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, markerPrefix) || isTemporaryName(name) })
	switch {
	case err != nil:
		return nil, err
	case len(markers) == 0 && hasChanges:
		return identifyArchive(ctx, location, likelyClusterID)
	case len(markers) == 0:
		return nil, newNoArchiveError(location)
	case len(markers) > 1:
		return nil, fmt.Errorf("%s has the markers of several archives, expected one: %q", location, markers)
	case !strings.HasPrefix(markers[0], currentMarkerPrefix):
		return nil, fmt.Errorf("%s is an archive of a later release: its marker is %q", location, markers[0])
	}
	return &Archive{Location: location, ClusterID: strings.TrimPrefix(markers[0], currentMarkerPrefix)}, nil
}

func newNoArchiveError(location string) error {
	return fmt.Errorf("%s %w: it has no file %sCLUSTER_ID", location, ErrNoArchive, currentMarkerPrefix)
}

// identifyArchive opens an archive whose marker, as its oldest file, a bucket's rule has deleted.
// The bases name clusters, and the checksum of a segment matches only the right one.
func identifyArchive(ctx context.Context, location, likelyClusterID string) (*Archive, error) {
	const maxSegmentCount = 3 // One may be damaged.
	a := &Archive{Location: location, ClusterID: likelyClusterID, lacksMarker: true}
	segments, err := a.listLastSegments(ctx)
	if err != nil {
		return nil, err
	}
	bases, err := a.readBases(ctx)
	if err != nil {
		return nil, err
	}
	clusterIDs := []string{likelyClusterID}
	for _, b := range bases {
		if b.manifest != nil {
			clusterIDs = append(clusterIDs, b.manifest.ClusterID)
		}
	}
	for _, s := range slices.Backward(segments[max(len(segments)-maxSegmentCount, 0):]) {
		file, err := objectstore.ReadFile(ctx, a.getSegmentPath(s))
		if err != nil {
			return nil, err
		}
		for _, a.ClusterID = range clusterIDs {
			if _, isValid := a.checkSegmentFile(s.slotRange, file); isValid {
				return a, nil
			}
		}
	}
	return nil, newNoArchiveError(location)
}

// OpenOrCreate returns the archive of a cluster at location, which must otherwise be empty.
func OpenOrCreate(ctx context.Context, location, clusterID string) (*Archive, error) {
	a, err := openArchive(ctx, location, clusterID)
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
		if a, err := Open(ctx, location); !errors.Is(err, ErrNoArchive) { // Another archiver has just created it.
			return a, err
		}
		return nil, fmt.Errorf("%s is neither empty nor an archive: it holds %q", location, names[index])
	}
	writeErr := writeMarker(ctx, location, clusterID)
	a, err := Open(ctx, location)
	if writeErr != nil && err != nil { // A write fails harmlessly if another archiver has made the same one.
		return nil, writeErr
	}
	return a, err
}

func writeMarker(ctx context.Context, location, clusterID string) error {
	return objectstore.WriteFile(ctx, objectstore.JoinPath(location, currentMarkerPrefix+clusterID), []byte("See docs/backup.md of Forestamp.\n"))
}

// repairMarker writes the marker again if it is absent, since earlier releases need it.
func (a *Archive) repairMarker(ctx context.Context) error {
	opened, err := OpenOrCreate(ctx, a.Location, a.ClusterID)
	if err == nil && opened.lacksMarker {
		return writeMarker(ctx, a.Location, a.ClusterID)
	}
	return err
}

func isTemporaryName(name string) bool { return strings.HasSuffix(name, temporarySuffix) }

func getSlotTime(slot state.Slot) time.Time { return time.Unix(0, int64(slot.GetEndTime())).UTC() }

// formatSlot returns the exact time of slot, which ParseTarget accepts.
func formatSlot(slot state.Slot) string {
	return getSlotTime(slot).Format("2006-01-02T15:04:05.000Z07:00")
}
