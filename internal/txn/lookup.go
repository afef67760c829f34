package txn

import "github.com/forestamp/forestamp/internal/topology"

// BuildLookupPlan returns a plan that looks up the stored result of write, which must be no transfer. It has only the ID,
// the digests and the home key, so no vote log or report holds the other keys or any value. Its results decode with write.
func (b *Planner) BuildLookupPlan(write *Plan, layout topology.Layout) (lookup Plan) {
	b.BuildPlan(&lookup, &Request{ID: write.ID, Conditions: []Condition{{Kind: Exists, Key: write.getHomeUse().Key}}}, layout)
	lookup.ReadOnly, lookup.IsLookup = false, true
	lookup.Digest, lookup.LegacyDigest = write.Digest, write.LegacyDigest
	return lookup
}
