// Package ordering decides, without a leader, which batches are in each slot
// of one replica group. Package membership says when a replica may vote.
//
// docs/architecture.md states the rules of the consensus and why they agree. All batch IDs of a slot proceed in step. An ID that a ballot
// does not list counts as NO, and runs of empty slots are one ballot.
//
// Absent replicas. A first vote names the peers whose ballots are overdue, and its YES forms no majority with theirs. IN and the fast path
// need 3 YES of which none names another. Votes that include a NO and rule those out yield OUT. A split vote (journal/split-votes.md) among
// the remaining replicas thus needs no second phase.
//
// Confirms always flow and share the votes' fsync, so losing two replicas needs no timeout or election, only a second hop. While a slot is
// overdue, replicas resend and relay all ballots, and they push and pull missing batches.
//
// A replica closes slots by its clock. While a stall of its machine holds back the frames of all peers, it waits for those instead, for up to 300 ms.
//
// No attempt waits for an unrelated one. A slot is delivered as soon as the set of batches that it could still include is known. An
// undecided batch takes its position in the queues of its partitions, and blocks only those until it is decided.
//
// # Exhaustive check
//
// The exhaustive test explores every state of one batch ID through three phases, with the production code choosing each ballot and
// decision. In every state it checks:
//
//   - agreement: No two subsets of the sent ballots give different decisions.
//   - durability: If IN can be decided, a majority has logged the batch.
//   - progress: No majority that has exchanged its ballots and batches can be undecided with no ballot to cast.
//   - recovery: The states of any majority make a new generation vote for the decision.
//   - delivery: If some ballots deliver the slot without the batch, or decide the batch before its slot, no others say the opposite, and
//     neither does a new generation.
//
// A replica acts on any subset of the ballots of its current phase. Of earlier phases it has heard one ballot of each kind or nothing, and
// of later phases one vote or nothing. Lost disks, several IDs or slots, and termination beyond the phase bound are not covered; the
// simulator exercises those.
//
// A second search, one phase shorter, lets each first YES name all others as absent, and a third tries every set of names in phase 1.
package ordering
