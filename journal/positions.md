# Positions

## Problem

A change feed, snapshot reads with read-your-writes and a restore to an instant all need one name for a transaction's index in the serial
order. Key versions cannot serve: they are unique only within a partition, 1,800 trades had 1,567 distinct ones, and reads and failures have none.

## Options

| Option | Result |
| --- | --- |
| Slot and a dense index | Not built. An index needs the slot's decision in every group, so each trade would wait for unrelated ones. |
| Slot and attempt ID | Chosen. It already is the serial order, and every participant knows it without a message. |
| Derive a retry's position from the stored versions | Not built. They give the slot of a commit that sets a key, and nothing for a failure or a deletion. |

Two attempts share a position only if two processes of one node draw the same 41-bit batch number for one slot, which consensus already assumes they do not.

The text is 28 hexadecimal digits. Base 32 would save 6 bytes of a response, but with hexadecimal any language reads the slot. The position and its time add
39 bytes to a response, and no allocation in the server or the Go client.

## The stored result

A retry must return the original, so the result holds the position: a marker, the slot as a distance from the request ID's time, and the attempt ID, 10 to 11 bytes.
The versions that follow now start from the slot instead of 0, which returns most of that. A trade's stored result grew from 77.1 to 79.1 bytes.

The binary must not decide whether a result has a position. At an upgrade one replica has applied a slot that another replays from its log, and their stored results
would differ. A flag in the program decides, and programs of format 4 lack it. The retry of such a request has no position: an invented one would
contradict the promise that it is unique and in order.

A read stores nothing, so the coordinator takes its position from the attempt that answers.

## What the order promises

Positions are a serial order, but not the one that respects real time. A coordinator whose clock is ahead can get a high slot acknowledged before another
stamps a lower one. Strict serializability survives that, because a conflicting attempt in the lower slot would have held back the first. The checker therefore compares positions along
dependencies only, and adds no edge for real time. A restored cluster has its own clock and gives every key a new version, so its positions are not comparable either.

## Checks

The checker carries the highest position along its existing depth-first search, so calls without a position and unknown outcomes hide no inversion. That costs
18 bytes per call. Two planted bugs fail within the first 10 seeds: a retry that returns its own attempt's position, and a read whose position precedes its slot.
