# The TypeScript example sent every retry to a drained node

**Found by** an independent, model-run reading of the clients, and shown with two proxies of a node. With one node drained and the other lagging, all attempts of a lone call went to the drained one.

**Cause.** Equal nodes take turns, but the search for a redirection also took a turn, so two nodes were back in the same order at each attempt.

**Fix.** Only the start of an attempt takes a turn.

**Test.** "a retry goes to the other node while both report lagging" in `forestamp.test.ts`.
