# A valid `min_position` got a final refusal

With skewed clocks, a snapshot read without `local_only` became a logged read, whose slot was 88 ms below the position of an earlier response. It ended as
`TOO_STALE`, which the clients do not retry. A minimum position up to 4 s ahead now causes `UNAVAILABLE`, since a retry gets a later slot.
