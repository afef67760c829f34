// Package migration rewrites the entries of store formats 1 and 2. Later formats are valid in the current one.
//
// # Format 2
//
// Version 2 had no row files: the value after 05 was the version as a varint, which is never 0, and then the user's value. Such values stay
// valid, so the node serves at once. Its first collection moves them to row files at up to 96 MiB/s, frees their space after each sixteenth
// of the store or quarter of the free space, and logs converting the store in the background with its progress. It leaves the rest to a
// later collection while the free space is below an eighth of the row files plus twice the disk-full threshold. While a backup or a
// snapshot holds a state that is over 20 s old, the conversion pauses and garbage collection continues. From the first flush on, a release
// of version 2 refuses the directory.
//
// # Format 1
//
// Version 1 stored users' keys after 02 and results after 03, without a shard. The first start rewrites them as in version 2, before the
// node serves. Each step adds up to 64 MiB of new keys and then deletes their old ones, so after a crash or SIGTERM the next start
// continues. From the first step on, a release of version 1 refuses the directory with format version is 5, expected 1.
//
// The migration needs free space for one table per level and one compaction: about 1.3 GiB, and at most twice the size of a smaller store.
// Without that the node exits with the amount, and the store is unchanged. It logs migrating the store with the remaining size every 10 s,
// and /healthz answers throughout.
package migration
