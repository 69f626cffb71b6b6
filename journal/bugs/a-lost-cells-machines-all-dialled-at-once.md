# Clients ended queries of healthy dispatchers as one was killed

**Found by** `bench faults` at full scale, which broke `1.local-outcome` in 2 of 8 quiet runs, for 5 to 838 queries.

**How it was traced.** A build logged slow turns, handshakes and relays, through four kills in 70 s. At each kill about 260 workers shook hands within half a second, and healthy dispatchers had turns of 25 to 43 ms, with no collection and few page faults. In the worst case six cells then opened their relays, for 180 more handshakes. Each late reply closed its connection, which ended the other queries on it.

**Cause.** A lost cell's machines all dialled in the same instant.

**Fix.** With over 8 cells, a cell's machines of each type set out 5 ms apart, and all within a second. They return that way too. Such cells also keep their relays open, so that none dials all the others under stress. That replaces [the earlier rule](every-cell-dials-every-other.md) on when not to open one.

| four kills, three runs each, in turn | in time | queries that clients ended with no cause |
| --- | --- | --- |
| before | 99.55 (0.3 cores withheld), 99.69 and 99.54% | 283, 31 and at least 254 |
| after | 99.72 (0.4 withheld), 99.987 and 99.988% | at least 2,150, then 0 and 0 |

The 2,150 came at a stall of the host, and not at a kill. The two changes were measured only together.

**Cost.** At the peak, a lost cell's last small machines are idle for 0.9 s. Each relay pings while it is idle.

**Test.** `TestTheLossOfOneOfManyCellsBringsNoBurstOfHandshakes`.

**Wrong guesses.** That one late reply's hang-up was the cause: it only multiplies the count, and the late query breaks the clause by itself. The simulator, which has no handshakes, opened no relay at the kill. Three cores were too few to play 12 cells even at 600 queries a second.
