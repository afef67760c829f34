package disk

// The entries of a data directory. docs/storage-format.md and doc.go describe them.
const (
	DisputeFileName      = "DISPUTE"
	UnconfirmedFileName  = "UNCONFIRMED"
	IdentityFileName     = "IDENTITY"
	ClusterStateFileName = "CLUSTER_STATE"
	InventoryFileName    = "INVENTORY"
	LockFileName         = "LOCK"
	NonceFileName        = "NONCE"
	ScrubFileName        = "SCRUB"
	VersionFileName      = "VERSION"
	LogDirectoryName     = "log"
	StoreDirectoryName   = "store"
	// A snapshot is received into the incoming directory, and an empty store is prepared in the placeholder directory.
	// Renaming either to the installing directory commits it: from then on every start discards the old store.
	IncomingDirectoryName    = "incoming"
	PlaceholderDirectoryName = "placeholder"
	InstallingDirectoryName  = "installing"
)

// The entries of a store.
const (
	DatabaseDirectoryName = "state"
	IndexDirectoryName    = "index"
	RecordDirectoryName   = "records"
	RowDirectoryName      = "rows"
	ScratchDirectoryName  = "scratch"
	ShrunkTableName       = "shrunk.sst" // In the scratch directory.
	ErasureFileName       = "ERASURE"
	ManifestFileName      = "SNAPSHOT"
	DiscardedFileName     = "DISCARDED"
)

// FindStoreName returns the name of the subdirectory whose contents are the store once a committed installation has finished.
func (g *FS) FindStoreName(directory string) (string, error) {
	if isInstalling, err := g.CheckExists(g.PathJoin(directory, InstallingDirectoryName)); !isInstalling {
		return StoreDirectoryName, err
	}
	return InstallingDirectoryName, nil
}

// CheckWasOpened reports whether a start has created the vote log and the ordered index, which precede the record directory.
func (g *FS) CheckWasOpened(directory string) (bool, error) {
	return g.CheckExists(g.PathJoin(directory, StoreDirectoryName, RecordDirectoryName))
}
