package security

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
)

// Files locates a certificate and its private key, both in PEM format.
type Files struct{ Certificate, Key string }

// GetAuthorityFiles returns the paths of the certificate authority in directory.
func GetAuthorityFiles(directory string) Files { return getFiles(directory, "ca") }

// GetNodeFiles returns the paths of the node called name in directory.
func GetNodeFiles(directory, name string) Files { return getFiles(directory, "node."+name) }

// GetClientFiles returns the paths of the client called name in directory.
func GetClientFiles(directory, name string) Files { return getFiles(directory, "client."+name) }

func getFiles(directory, baseName string) Files {
	return Files{filepath.Join(directory, baseName+".crt"), filepath.Join(directory, baseName+".key")}
}

var (
	namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)
	hostPattern = regexp.MustCompile(`^(\*\.)?[A-Za-z0-9_-]+(\.[A-Za-z0-9_-]+)*$`)
)

func validateName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("name is %q, expected 1 to 64 letters, digits, '.', '_' or '-', starting with a letter or digit", name)
	}
	return nil
}

// RequireAbsent returns an error that wraps fs.ErrExist if either file exists.
func (f Files) RequireAbsent() error {
	for _, path := range []string{f.Key, f.Certificate} {
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s: %w", path, fs.ErrExist)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// writeFile makes path appear with its complete content or not at all. Unless
// overwrite is set, it fails if path exists.
func writeFile(path string, content []byte, mode fs.FileMode, overwrite bool) error {
	file, err := os.CreateTemp(filepath.Dir(path), ".forestamp-*") // Mode 0600.
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(file.Name()) }()
	_, err = file.Write(content)
	if err := errors.Join(err, file.Chmod(mode), file.Sync(), file.Close()); err != nil {
		return err
	}
	if overwrite {
		return os.Rename(file.Name(), path)
	}
	return os.Link(file.Name(), path)
}
