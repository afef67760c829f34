package txn

// firstVersion is the first that a cluster can have as its active version.
const firstVersion = 5

// GetRequiredVersion returns the lowest active version at which a node admits r. A field that an
// earlier release cannot execute must raise it, and select its semantics by a flag of the program.
func (r *Request) GetRequiredVersion() int { return firstVersion }
