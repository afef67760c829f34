# Stopping one of the full replicas ended the refusal of puts

**Found by.** A model-run search for ways in which a majority can take its last block without another program. The simulator reproduced the first step.

**Symptom.** Two of three replicas were low on space, and puts were refused. Once one of them was down, as for a larger disk, puts were accepted again. They would fill the other, whose vote every deletion needs.

**Cause.** Only the peers that were heard counted as low on space.

**Fix.** A silent peer counts as it last reported. A process that has never heard it does not count it, but one replica that has suffices.

**Cost.** Puts stay refused until the stopped replica returns with space, or another frees some.

A majority whose last blocks other programs have taken still needs an operator. It cannot make the vote for a deletion durable, and no write is acknowledged without that.

**Test.** `simulation.TestPutsStayRefusedWhileOneOfTwoFullReplicasIsDown`.
