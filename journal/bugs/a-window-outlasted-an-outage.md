# A pipeline's window stayed shut after an outage

**Found by** an independent tester.

**How it showed.** A later stage's workers were restarted. For minutes afterwards the pipeline refused 84% of a load at a fifth of its rating.

**Cause.** The outage shrank the window to 1. It grows while the stage's calls are quicker than they were when it refused, and a stage whose time is mostly fixed is never that. A lift must be earned by answers, and a window of 1 gives few.

**Fix.** A window that has shrunk to under half of the queries that used to be under way also probes, by a step that doubles twice a second until the stage refuses again.

| option | a flooded machine's admitted queries in time (99% are required) | after the outage |
| --- | --- | --- |
| Every window probes, twice a second | 98.2% | not comparable, since that set-up lacked machines |
| Every window probes, after 3 s with no late refusal | 98.7% | back within 7 s |
| Probe under half of the size at which it closed in | 99.3% | 57%: an outage refuses all at once, so it closes in at 1 to 3 |
| **Probe under half of the usual number under way** | 99.4% | back within 5 s |

**What is left.** If under half of such a stage's machines are lost and return, the window is still lifted only by its answers.

**Test.** `TestAWindowEndsWithAnOutageOfAStageWhoseTimeIsFlat` in `pipeline`.
