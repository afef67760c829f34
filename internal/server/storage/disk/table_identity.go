package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/forestamp/forestamp/internal/server/storage/frame"
)

// Pebble's checksums do not cover which file a block belongs to, so a table with the contents of another
// of its size is valid. Each table therefore gets an identity, derived from its name, in the unused bytes
// that precede the version and the magic number of its footer. Tables of earlier releases have zeros there.
const (
	TableSuffix = ".sst"
	// tableVersionDistance is the distance of the version from the end of a table.
	tableVersionDistance = 12
	tableIdentityBytes   = 4
)

var tableMagic, maxTableVersion = DatabaseFormat.MaxTableFormat().AsTuple()

// tableFooter is the end of a table.
type tableFooter struct {
	identityOffset int64  // Aligned, so that no write of the identity is torn.
	identity       []byte // Without trailing zeros, which a short write may also leave.
	version        uint32
	tableBytes     int64
}

func (g *FS) isDatabaseTable(path string) bool {
	return strings.HasSuffix(path, TableSuffix) && g.PathBase(g.PathDir(path)) == DatabaseDirectoryName
}

func (g *FS) computeTableIdentity(path string) []byte {
	return binary.LittleEndian.AppendUint32(nil, crc32.Checksum([]byte(g.PathBase(path)), frame.ChecksumTable)|1<<31)
}

// readTableFooter returns the zero value for a file that does not end as a table does.
func readTableFooter(file vfs.File) (footer tableFooter, _ error) {
	info, err := file.Stat()
	if err != nil || info.Size() < int64(sstable.TableFormatPebblev4.FooterSize()) {
		return footer, err
	}
	offset := (info.Size() - tableVersionDistance - tableIdentityBytes) &^ (tableIdentityBytes - 1)
	data := make([]byte, info.Size()-offset)
	if count, err := file.ReadAt(data, offset); count < len(data) {
		return footer, err
	}
	if !strings.HasSuffix(string(data), tableMagic) {
		return footer, nil
	}
	return tableFooter{offset, bytes.TrimRight(data[:tableIdentityBytes], "\x00"), binary.LittleEndian.Uint32(data[len(data)-tableVersionDistance:]), info.Size()}, nil
}

// writeTableIdentity also writes the checksum file. It does not wait for space, because the table is valid without both.
func (g *FS) writeTableIdentity(path string) error {
	file, err := g.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		var footer tableFooter
		if footer, err = readTableFooter(file); footer.identityOffset > 0 && len(footer.identity) == 0 {
			_, err = file.WriteAt(g.computeTableIdentity(path), footer.identityOffset)
		}
		if err == nil && footer.tableBytes > 0 {
			err = g.writeTableChecksums(file, path, footer.tableBytes)
		}
		err = errors.Join(err, file.Close())
	}
	if err == nil {
		return nil
	}
	if IsDiskFull(err) {
		g.unverifiedCount.Add(1)
		return g.GetFailure()
	}
	return g.RecordFailure(fmt.Errorf("write %s: %w", path, err))
}

// Open verifies the footer of a table. Pebble would panic at a version that is too high.
func (g *FS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := g.FS.Open(path, options...)
	if err != nil || !g.isDatabaseTable(path) {
		return file, err
	}
	file = g.tableDescriptors.limitTable(file, func() (vfs.File, error) { return g.FS.Open(path, options...) })
	footer, err := readTableFooter(file)
	if !bytes.HasPrefix(g.computeTableIdentity(path), footer.identity) || footer.version > maxTableVersion {
		err = g.RecordFailure(frame.NewCorruptionError(path, footer.identityOffset, errors.New("the footer is damaged, or belongs to another table")))
	}
	if err == nil {
		file, err = g.loadTableChecksums(file, path, footer)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	if _, isVerified := file.(*verifiedTable); !isVerified {
		g.unverifiedCount.Add(1)
	}
	return file, nil
}

// identifiedTable is a table that Pebble writes under its final name.
type identifiedTable struct {
	vfs.File
	disk *FS
	path string
}

func (t identifiedTable) Close() error {
	if err := t.File.Close(); err != nil {
		return err
	}
	return t.disk.writeTableIdentity(t.path)
}

// DatabaseFormat is the last with row-oriented blocks, which are faster to write and to seek in. tableFooter depends on it.
const DatabaseFormat = pebble.FormatFlushableIngestExcises
