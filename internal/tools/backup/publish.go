package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/forestamp/forestamp/internal/tools/objectstore"
)

const (
	// finalExtension is that of a finished group's manifest. A late write of the group's progress cannot replace it.
	finalExtension = "final.json"
	claimExtension = ".claim"
)

// publishManifests writes the last files of the finished groups of manifests, and then reads the backup as a restore of groups would.
func publishManifests(ctx context.Context, directory string, manifests []*Manifest, groups []int) error {
	merged := mergeManifests(manifests)
	if err := merged.checkShardCoverage(); err != nil {
		return fmt.Errorf("the groups have changed since the cut, and the backup is incomplete: %w: %w", err, ErrCutLost)
	}
	names, err := merged.claimDirectory(ctx, directory)
	if err != nil {
		return err
	}
	if err := merged.requireParts(directory, names); err != nil {
		return err
	}
	if len(merged.Groups) == merged.GroupCount {
		if !slices.Contains(names, manifestFileName) {
			err = merged.writeFile(ctx, objectstore.JoinPath(directory, manifestFileName))
		}
	} else {
		for _, m := range manifests {
			if err == nil && !slices.Contains(names, getGroupPath("", m.Groups[0].Index, finalExtension)) {
				err = m.writeFile(ctx, getGroupPath(directory, m.Groups[0].Index, finalExtension))
			}
		}
	}
	if err != nil {
		return err
	}
	stored, err := ReadManifest(ctx, directory, groups...)
	if err != nil {
		return err
	}
	return merged.requireSameID(directory, stored)
}

// claimDirectory returns the names in directory, or an error if another backup has been or may yet be published there.
// Object storage has no locks, and not all of it has conditional writes. Each backup therefore writes a name of its
// own and then lists the others, so that at least one of any two sees the other.
func (m *Manifest) claimDirectory(ctx context.Context, directory string) ([]string, error) {
	claim := fmt.Sprintf("%s-%d%s", m.ClusterID, m.Slot, claimExtension)
	if err := objectstore.WriteFile(ctx, getGroupPath(directory, m.Groups[0].Index, claim), []byte(m.getID()+"\n")); err != nil {
		return nil, err
	}
	names, err := objectstore.ListNames(ctx, directory)
	if err != nil {
		return nil, err
	}
	if index := slices.IndexFunc(names, func(name string) bool { return name == manifestFileName || isFinalName(name) }); index >= 0 {
		published, err := readManifestFile(ctx, objectstore.JoinPath(directory, names[index]))
		if err != nil {
			return nil, err
		}
		return names, m.requireSameID(directory, published)
	}
	if index := slices.IndexFunc(names, func(name string) bool {
		return strings.HasSuffix(name, claimExtension) && !strings.HasSuffix(name, claim)
	}); index >= 0 {
		return nil, fmt.Errorf("directory %s holds %q, so another backup is being written there; start a new one in an empty directory", directory, names[index])
	}
	return names, nil
}

// requireParts fails unless names, the ascending listing of directory, has every part of m.
// An archiver's retention or a bucket's rule can delete the first parts of a slow backup.
func (m *Manifest) requireParts(directory string, names []string) error {
	for _, group := range m.Groups {
		for _, part := range group.Parts {
			if _, isListed := slices.BinarySearch(names, m.getPartPath("", group.Index, part.Number)); !isListed {
				return fmt.Errorf("%s was deleted during the backup, and %w", m.getPartPath(directory, group.Index, part.Number), ErrCutLost)
			}
		}
	}
	return nil
}

func (m *Manifest) requireSameID(directory string, stored *Manifest) error {
	if stored.getID() != m.getID() {
		return fmt.Errorf("directory %s is not empty: it holds another backup, of cluster %s at slot %d", directory, stored.ClusterID, stored.Slot)
	}
	return nil
}

func isFinalName(name string) bool {
	return groupManifestName.MatchString(name) && strings.HasSuffix(name, finalExtension)
}
