package txn

import (
	"fmt"
	"iter"
	"strings"

	"github.com/forestamp/forestamp/internal/topology"
)

const (
	importFenceName = "import-fence"
	// maxImportFenceBytes bounds the value of an import fence, which a group accepts even if it is low on disk space.
	maxImportFenceBytes = 64

	importReceiptPrefix       = "import-receipt/"
	maxImportReceiptNameBytes = 64
	// maxImportReceiptBytes holds a varint for each operation of a request.
	maxImportReceiptBytes = 16 << 10
)

// NewImportFenceKey returns the key of the system row of group whose version the batches of an import test.
func NewImportFenceKey(group int) string { return topology.NewSystemKey(group, importFenceName) }

// IsImportFenceKey reports whether key is a result of NewImportFenceKey.
func IsImportFenceKey(key string) bool {
	if !topology.IsSystemKey(key) {
		return false
	}
	_, name, ok := topology.ParseSystemKey(key)
	return ok && name == importFenceName
}

// NewImportReceiptKey returns the key of a system row of group, in which the import with importID lists the records of a batch. It needs version 6.
func NewImportReceiptKey(group int, importID uint64, index int) string {
	return topology.NewSystemKey(group, fmt.Sprintf("%s%016x/%d", importReceiptPrefix, importID, index))
}

// IsImportReceiptKey reports whether key has the prefix and the size of a result of NewImportReceiptKey.
func IsImportReceiptKey(key string) bool {
	if !topology.IsSystemKey(key) {
		return false
	}
	_, name, ok := topology.ParseSystemKey(key)
	return ok && strings.HasPrefix(name, importReceiptPrefix) && len(name) <= maxImportReceiptNameBytes
}

// IsImportBatch reports whether the first key is an import fence. Its other keys may have moved to other groups since the import began.
func (p *Plan) IsImportBatch() bool { return len(p.Keys) > 0 && IsImportFenceKey(p.Keys[0].Key) }

// Access selects the system rows that a request may name.
type Access uint8

// The kinds of access. The server's own requests are not validated, and may name any system row.
const (
	UserAccess Access = iota // None.
	BulkAccess               // Import fences: in Get, Put and VersionEquals. Import receipts: in Get, Put and Delete.
)

// isImportFence reports whether access permits key as an import fence.
func (a Access) isImportFence(key string) bool { return a == BulkAccess && IsImportFenceKey(key) }

// ValidateGroups returns an error with CodeInvalid if a system row of the request is addressed to a group
// that layout lacks. BuildPlan requires that there is none.
func (r *Request) ValidateGroups(layout topology.Layout) *Error {
	for key := range r.listKeys() {
		if topology.IsSystemKey(key) && layout.GetKeyGroup(key) >= layout.GroupCount {
			return newInvalidError("request names a system row of group %d, expected 0 to %d", layout.GetKeyGroup(key), layout.GroupCount-1)
		}
	}
	return nil
}

// NewRemovedGroupError returns the refusal of a request that names a system row of group, which has been removed.
// An import recognizes it by its Message, so that must stay the same in later releases.
func NewRemovedGroupError(group int) *Error {
	return newInvalidError("request names a system row of group %d, which has been removed from the cluster", group)
}

// RefuseInactiveGroups returns an error if a system row of the request is addressed to a group that layout has as removed or
// as joining. The nodes of such a group may not run, so the attempt could block its other keys and the change feed.
func (r *Request) RefuseInactiveGroups(layout topology.Layout) *Error {
	for key := range r.listKeys() {
		if !topology.IsSystemKey(key) {
			continue
		}
		switch group := layout.GetKeyGroup(key); {
		case group >= layout.GroupCount: // The coordinator's layout may have gained it as joining.
			return r.ValidateGroups(layout)
		case layout.IsGroupRemoved(group):
			return NewRemovedGroupError(group)
		case !layout.IsGroupActive(group): // An import may know of its activation before this node.
			return &Error{Code: CodeUnavailable, Message: fmt.Sprintf("request names a system row of group %d, which is still joining", group)}
		}
	}
	return nil
}

// IsSystemOnly reports whether the request names no user's key.
func (r *Request) IsSystemOnly() bool {
	for key := range r.listKeys() {
		if !topology.IsSystemKey(key) {
			return false
		}
	}
	return true
}

// listKeys yields each key and scan prefix of the request, with repetitions.
func (r *Request) listKeys() iter.Seq[string] {
	return func(yield func(string) bool) {
		for i := range r.Conditions {
			if key := r.Conditions[i].Key; key != "" && !yield(key) { // A bound on the commit time has none.
				return
			}
		}
		for i := range r.Operations {
			if operation := &r.Operations[i]; !yield(operation.Key) || operation.Kind == Move && !yield(operation.Target) {
				return
			}
		}
	}
}

func validateImportReceiptValue(value []byte) error {
	if len(value) > maxImportReceiptBytes {
		return fmt.Errorf("value of an import receipt has %d bytes, the limit is %d", len(value), maxImportReceiptBytes)
	}
	return nil
}

func validateImportFenceValue(value []byte) error {
	if len(value) > maxImportFenceBytes {
		return fmt.Errorf("value of an import fence has %d bytes, the limit is %d", len(value), maxImportFenceBytes)
	}
	return nil
}
