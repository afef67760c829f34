// Package catchup moves slot records between the replicas of a group. A Fetcher obtains them for
// the execution of a replica that is behind. The queries in this package let a driver serve them
// from its store without any role.
//
// Records come from all peers in parallel, with up to 55 MiB requested at the default memory budget. While the group lags 30 ms more than
// before, they slow to 1.75 times the write rate, or 16 MiB/s. A peer reads and sends them outside its roles, on a connection that carries
// no votes. A slot above 16 MiB travels in fragments. While a snapshot is copied, execution stands still, so that it cannot overtake the
// copy. Every timeout of either transfer counts from its last progress.
//
// A replica that its group needs keeps voting, however far its store trails. Once that has been over 2 s for a second, it appends to its
// vote log the records that no majority of stores holds durably, and forgets the ballots and batches of their slots. Peers fetch those
// records from it if no store that answers has them.
package catchup
