# A replica could take an included batch for excluded

**Found by** a model-run review of ordering, and confirmed with a unit test. It has not been seen on real processes.

**Cause.** A batch that is delivered undecided gets its outcome at the end of the step, from the instance of its slot. If that step decided the slot and also raised the floor of the vote log over it, the instance was gone, and the
next one answered "excluded". Execution could then omit a committed write on that replica. With no later instance the node panicked. The floor that follows the store had the same gap, for slots that were already applied.

**Fix.** One function discards instances. It first passes on the decisions that they hold.

**Test.** `ordering.TestFloorInTheStepOfADecisionKeepsItsOutcome`.
