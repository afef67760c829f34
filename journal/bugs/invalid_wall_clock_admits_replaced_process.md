# A replacement with a wall clock before 2020 dated its claim too early

**Found by** an independent, model-run test of [the previous fix](claimant_wall_clock_admits_replaced_process.md), with the same steps. It lost the commit in 7 of 7 runs.

**Cause.** A wall clock before 2020 is ignored, so with one peer no majority of clocks bounded the median. The claim then had only cluster time, which was behind.
As in the earlier bugs of this comparison, it took readings of different clocks for one time scale, and each fix had covered one more source of offsets.

**Fix.** A second comparison uses durations only. Each replica notes when it first hears a claim, and logs and announces the age of that owner.
A process whose uptime exceeds the age by 250 ms is excluded.

- A replica hears a claim after it was made, and a message is never newer than its receipt. Every age is thus a lower bound, and replicas keep the highest.
- The age travels with the owner, so the majority that logs a claim has it.
- Across a restart, a replica adds the difference of two readings of its own wall clock.
- No replica takes an age from the owner's own node, whose clock gives the time of the claim. One machine's clocks cannot spoil both comparisons of a claim.
- The server steps ordering with the time of its last poll, which can precede a message by the length of a pause. Ages use a reading from after the message.

The comparison of readings remains for clocks that stop or step. Its corrections for the median wall clock, for peers' times and for one-way delay are deleted, and cluster time has a margin of 2 s.

**Cost.** Announcements, states and log headers carry up to 9 more bytes per region, and headers the wall clock. Earlier headers read as having very old owners.
A claim that peers hear only through delayed messages can [exclude the next process](clock_error_excludes_process.md).

**Tests.** `simulation.TestClaimWithAWallClockThatIsBehindExcludesTheEarlierProcess`, and `ordering/admission_order_test.go` with 15,552 combinations of offsets.
Six parts of [its first version](late_claim_admits_replaced_process.md) were removed in turn, and a test failed each time.
