# Every cell dialled every other as one got its machines back

**Found by** `bench faults --duration 90s` at full scale, after the [first fix](handshakes-starve-the-loop.md). At `e61a05b2` one run of three broke `1.local-outcome` and promise 2 as the cut healed. The queries had gone to a dispatcher that was never cut.

**How it was traced.** A scenario with three cuts of 14 s, and a log of turns over 15 ms, broke a promise in every run. After each heal, most dispatchers had such turns for up to 0.2 s, and about 20,000 queries were missed. The first slow turn had few events, and more CPU than time.

**Cause.** Since the [fix to handovers](t01-lone-cell-handover.md), a cell opened its relay as soon as one machine left for another dispatcher. At a heal or a restart, each of 15 cells gives a few back at the same instant, and each relay dials every dispatcher. Those 240 handshakes, between busy processes, took the host's spare CPU.

**Fix.** With over 8 cells, a machine that leaves unasked opens no relay, unless it is the cell's last, or the dispatcher is no longer one of the cells. Smaller clusters are unchanged.

| three cuts in 60 s | queries missed | turns over 15 ms | runs that broke a promise |
| --- | --- | --- | --- |
| `e61a05b2` | 78,000, 75,000, 64,000 | 74, 90, 50 | 3 |
| and a handshake ends if its dialer has left | 77,000, 79,000, 54,000 | 73, 69, 54 | 3 |
| **`e61a05b2` with the fix** | 53,000, 15,000, 20,000 | 25, 3, 11 | 0 |

The last row was not run in turn with the others. None of its slow turns that were printed came at a heal. With the fix, `bench faults --duration 90s` kept every promise in three runs of three.

**Tests.** `TestManyCellsDoNotAllDialEachOtherAsOneGetsItsMachinesBack`, and `TestTheFullRunOfFaultsBreaksNoPromise` on 32 idle cores.

**Cost.** Such a cell refuses what it has no room for just after machines leave, as in `c2b517d`, and doesn't pass it on.

**Wrong guesses.** That the cut dispatcher's abandoned handshakes were to blame: the second row, which was dropped. That the heal brought a new membership: it brings none. Four cells on four cores showed nothing.
