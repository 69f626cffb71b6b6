# A simulation with stock callers took over 30 GB

**Found by** `sim market --scale 0.1`, which had 33 GB after it had lost a zone for four minutes.

**Cause.** A lane reuses its packets' buffers, and each grows to the largest packet that it has carried. With hollow rows that was small. Stock callers' rows have all their bytes.
Each ping behind a partition then kept a buffer of a batch's size, and each lane kept up to 4,096 more as spares. Garbage was allowed to reach three times the live heap.

**Fix.** A packet that a cut holds is copied into a buffer of its own size. A lane keeps 16 MB of spares. Garbage may reach 512 MB plus half of the live heap.
`market-short` at a tenth then peaked at 6.3 GB.

A closed `kernel.Network` also kept its world. Package testing keeps a finished test's cleanups reachable while its parallel siblings run, so a test of 1,000 seeds would keep 1,000 worlds. `Close` now drops them.

**Test.** `TestSmallPacketsBehindACutKeepNoLargeBuffers`, in which 500 pings took 504 MB.
