// Package clock derives a cluster clock and round trips from heartbeats. They affect
// latency, the expiry of request IDs and conditions on time, but never the serial order's correctness.
//
// Time flows in one direction, so estimation errors cannot accumulate:
//
//  1. The wall clocks of group 0 steer the base clocks of group 0.
//  2. The time that a majority of those base clocks has reached is the reference time.
//  3. Every other node measures the reference time at the replica of group 0 in its
//     region, shares that with its group, and follows the median of the measurements.
//
// Decided slots raise a base clock only if they lead it by more than any estimation error.
// A group without any such measurement applies steps 1 and 2 to its own clocks. A
// node thus needs samples only from its group and from one node of its region.
// See journal/cluster-time.md.
//
// # Errors and steps
//
// An offset is wrong by at most half of its link's round trip, and links over 2 s do not count. Decided slots raise a base clock only if
// they lead it by over 3 s, which that error cannot explain. After a smaller lead, the group commits again when its time has passed those
// slots. A replica that restarts copies its peers' base clocks, and moves the copy toward the wall clocks by up to its error. If most of
// those are over 2 s away, it aims at the distance that its peers keep from theirs.
//
// A step forward of over 3 s is thus permanent. A replica closes no slot more than 2 s after the time that a majority of its group has last
// *reported*, so its own monotonic clock cannot take it further. If that clock jumps by over 2 s, or by over 250 ms more than the wall
// clock, a node discards its measurements and takes new ones. That is not a start, so it does not step to wall clocks that are ahead.
//
// # Confirmation
//
// Cluster time never stops or goes back, so it can disagree with the wall clocks. It is confirmed while the median wall clock of the node's
// group is within 250 ms of it, whatever the missing clocks read, those of fewer than half of the groups contradict it, and at least half of
// all wall clocks are known to agree. An agreement outlasts the loss of other groups until cluster time moves by 125 ms or the node restarts. A node that
// hears no majority keeps its last confirmation while its own wall clock keeps its distance. Conditions on time and bounds on staleness need that.
package clock
