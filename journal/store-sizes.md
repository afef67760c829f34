# Stores of three sizes

## Questions

One host gives all nodes one disk and one page cache, and five replicas of 10 GB with their garbage do not fit it. It cannot answer these:

1. Does a store of ten times its memory hold the contract, and a bounded size, for 30 minutes with a kill and a rebuild?
2. How do restart time, space and CPU per trade grow with the store?
3. With a disk for each node, do the store's own writes cause slow syncs of the vote log?

Each size takes one group of five machines, the least that has a fast quorum while a replica rebuilds.
