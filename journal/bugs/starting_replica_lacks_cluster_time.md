# A replica that starts with one direct link does not complete a majority of five

**Open. Found by** 2 of 4,000 [availability seeds](../availability-seeds.md), 2000000471759 and 2000000472811. Both also fail on 7415307.

**Symptom.** With five regions, two replicas are down, paused or have a stalled disk. A third has started, or installed a snapshot, with a direct link to only one running peer.
The group commits nothing, although that peer connects a majority. The replica refuses calls with "the node has not synchronized its clock". No answer is wrong.

The group does not resume while those faults last. It resumes without an operator once the replica has a second direct link, or a failed replica returns.

**Cause.** A starting replica of group 0 takes cluster time only from a majority of the base clocks, and clock samples take [no relay path](relayed_majority_stops.md). It measures two of five, and so closes no slot.
A replica that loses the same links after its start keeps its time. With three regions, one direct link is a majority.

**Attempt.** After `fallbackDelay`, a clock that was not synchronized took the median of its peers' settled base clocks within 250 ms of its own wall clock, without starting its own base clock.
Both seeds and the script then committed, and the tests of `clock` and `health` passed. It was rejected:

- Of 204 availability seeds, 2000000471727 then had no commit for 15 s; without the change it resumes after 7 s. It has a stalled disk, a copying replica, and a second process that hears one peer. The cause of that stop was not traced.
- The rule applies to every start beside a minority, also where no majority needs the replica: in 11 of 150 ordinary seeds, which all passed.

A fix should give time only to a replica that a connected majority needs.

**Test.** `simulation.TestReplicaThatStartsWithOneDirectLinkCompletesAMajorityOfFive` is the expected failure. It also requires commits after a second link returns.
