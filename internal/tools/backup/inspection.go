package backup

import (
	"context"
	"errors"
	"regexp"
)

// ErrIncomplete is an error of ReadManifest.
var ErrIncomplete = errors.New("is not a complete backup")

// ReadAnyGroupManifest returns the manifest of one group of the backup in directory, finished or not, or nil if there is none.
func ReadAnyGroupManifest(ctx context.Context, directory string) (*Manifest, error) {
	manifests, err := readGroupManifests(ctx, directory)
	if len(manifests) == 0 {
		return nil, err
	}
	return manifests[0], err
}

var fileNamePattern = regexp.MustCompile(`^(manifest\.json|group-\d{4,}(\.json|\.final\.json|\.lock|\.[\w-]+\.claim|-\d{6,}\.rows))$`)

// IsFileName reports whether a backup of format 2 or later can have a file with name.
func IsFileName(name string) bool { return fileNamePattern.MatchString(name) }
