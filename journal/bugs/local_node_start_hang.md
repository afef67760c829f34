# A node of a local cluster sometimes hung at its start

**Found by** a CI run, in which `localcluster.Start` failed after 10.2 s.

**Symptom.** A new node did not listen, so `init` timed out. A loop that started clusters of nine nodes with the binary of 83e5266 showed it
once in 3,469 clusters.

**Cause.** The node's stack dump had one goroutine stopping the world for the first collection, and another in `read` on the control pipe.
In Go 1.26.8, `reentersyscall` checks for a pending stop before it marks the goroutine as in a system call, and `stopTheWorldWithSema` looks
for such goroutines only once. One that is between the two steps is missed. The stop then lasts until the call returns or the monitor thread
wakes, which it does for the next timer or after a minute. A starting node has no timer yet, and its parent sends nothing. A slow disk and a
port collision were the first guesses, and the dump ruled out both.

**Fix.** The pipe is non-blocking, so the read waits in the network poller. `forestamp server` has no such pipe.

**Test.** `TestChildReadsItsControlPipeWithoutABlockingSystemCall`.
