// Package membership decides when a process may cast the ballots of its replica, whatever became of its
// disk and of the earlier processes of its node. It has no I/O and reads no clock. Package ordering drives it.
//
// docs/architecture.md describes the two rounds of a start. A process or disk is:
//
//   - trusted from the end of both rounds until a restart or a higher incarnation. init and a snapshot give trust without a quorum, so they
//     take the lowest unused incarnation.
//   - complete from the end of a rebuild until it learns of another disk's later claim. It is then retired, and rejoins like an empty disk.
//   - attested from an operator's statement that the node has no other directory until it is complete, or learns of another disk's claim.
//
// A quorum is 3 trusted processes; or 4 that are trusted or complete; or all 5, each of them trusted, complete or attested, and at most 2
// of them empty. Two quorums without an attestation share a trusted process or two complete disks, of which at most one is an old copy. So
// each learns every confirmed claim. The third kind needs the operator, because no message tells a new process on an empty disk from one
// that was replaced behind a partition.
//
// # Rejoin
//
// The other replicas keep voting meanwhile.
//
//  1. Every 100 ms a replica tells its group the incarnations that it knows, and reserves the slots of the next second. A process votes
//     only in slots that a majority has reserved without knowing of a later incarnation of it.
//  2. Once a majority of voters knows the new incarnation, their highest reservation is its fence. The two majorities intersect, so no
//     earlier incarnation votes beyond it.
//  3. It claims, and votes when the others have decided the slots up to the fence and it has caught up.
//
// # Exchange of states
//
// If too few voters remain, or the group decides nothing for 1 s, the replica starts a new generation. That stops the group's voting for
// one or two round trips, because only ballots of one generation count together.
//
//  1. A replica that learns of the generation logs it, stops casting ballots in older ones, and sends its state: per slot, its last vote
//     and confirm, or the decision.
//  2. It waits for the states of a quorum, catches up to the slots that they cover, and claims unless it is trusted.
//  3. Its first votes repeat what the highest generation and phase in those states may have decided.
//
// A participant that is still catching up when a majority votes again takes a fence and claims, as in a rejoin.
//
// A replica counts as rebuilding until it has durably applied every slot from before its start, and has resolved every deferred attempt
// that a peer had durably resolved.
package membership
