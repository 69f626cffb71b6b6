# Refusals were too slow at three times the rating

**Found by** `bench overload` at full scale, which broke `2.shedding` in most runs, with 96.7 to 98.6%. Two cells on six cores showed it too, at times also with `c2b517d`.

**Cause.** Nearly all the misses were refusals that took over 15 ms, and not late answers. A refusal waits for one turn to be read, and for another to win its ID.
A loop that is over 40% busy doubles its turn gap to 2.4 ms, which refusing alone brings about. The median refusal took 6 ms, so any stall of a few more milliseconds made it late.
At three times the rating there are two refusals for each answer, so one in 200 breaks the clause. [Dearer dispatchers](idle-fronts.md) tipped the balance.

**Fix.**

| change | median refusal, two real cells | 99th percentile, simulated cores at speed 0.65 |
| --- | --- | --- |
| before | 5.9 to 6.0 ms | 12.1 ms |
| reservations and refusals are written before the turn's batches, as the gateway's are | 5.8 | 11.8 |
| and a cell that refuses over 5% keeps the short gap, unless trips queue for want of CPU | 4.5 to 4.8 | 9.2 |

The real figures are from the quieter runs on a shared host. The short gap costs about 5% of a dispatcher's CPU while it refuses.

**Test.** `TestBusyDispatchersRefuseWithTimeToSpare`, and `TestTheFullOverloadBreaksNoPromise` on 32 idle cores.

**Wrong guess:** that the fall of the rating after 5 s had a part in it. It is a fall of 0.4%, for a measured delay of 4.5 ms in place of 2, and it comes in runs that pass too.

**Still so.** A host that withholds CPU breaks the clause, as it does with `c2b517d`: 95.0% with 1.4 cores withheld, and 96.0% for `c2b517d` with 0.5.
