# A node that hears nothing of a group stays ready (open)

The project's own journal recorded it as a limit. It refuses the requests of that group.

**Cause.** If no neighbor hears the group either, the node receives the same messages as in its outage, during which all other nodes must stay ready.

**Fix.** None yet. With three or more groups, a neighbor in the region could relay the progress of the group; that was not built.

**Test.** `TestNodeThatHearsNothingOfAWorkingGroupIsNotReady`, an expected failure.
