# Which misses are edges, and which are bugs

**Found by** a reading of the documents. `docs/promises.md` said of 17 edges that they followed from what can be known. That was untrue of about half, and 25 statements in the manual contradicted others.

**Choice.** An edge stays only with its reason beside it. Each other row was played again. One that still fails is a known issue, with a test that is expected to fail.

| former row | outcome |
| --- | --- |
| Wrong scores by default, and renting too soon after a restore | fixed |
| A knee that the catalog lacks, a new mix under a tenth of the demand, silent dispatchers, small pools with large queries, short partitions | choices or missing work, so known issues |
| An HTTP change without a base version | outside promise 3, which now says so |
| A cell on one bad host takes 5 s to eject | no miss: such noise excuses 10 s |
| Refusals just after an overload | 1 of 33 seeds of `after-an-overload.yaml` breaks a clause, and 2 of 33 at `c2b517d` |

**Guessed wrong.** That a query which needs every server would make any rating too high. Where such queries are 5% or more, all 17 pools that were tried were rated at 0. The rating is wrong only where they are rare.
A provisional rating didn't dip for a slow planner alone, nor for a rise in delay alone. It takes both, and a budget that forces waves.
