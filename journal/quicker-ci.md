# A quicker CI

**Problem.** A whole run of `.ci/run` took 41 minutes on 32 cores. The aim is 25, with no test dropped.

## Where the time went

These are single runs on a host that had other work, so they overstate the time.

| part | cost |
| --- | --- |
| seeds 4 to 100 of eleven kinds of fault schedule | over 300 core-minutes, where the script's comment implied 65 |
| the other tests in virtual time | 98 core-minutes. `lab/sim` had 57 of them, and `controller` 19 |
| `controller` by the clock | 12.6 minutes, since 435 of its tests ran one after another |
| the steps in real time | 0.5 to 7 minutes each, mostly waiting. They ran two at a time, in two rounds, and each round waited for its slower half |

The planner's rehearsals take 60% of the schedules' CPU, and 71% of that of `controller`. One function of admission, `plan.holds`, takes 30% of either.

## Options

| option | verdict |
| --- | --- |
| Run the slow tests of `controller` and `consensus` side by side | Done, for 180 tests and one test's seeds. A first try called `t.Parallel` twice in five tests whose rigs call it |
| Give each step in real time a network namespace and 8 cores, from one queue | Done. The default ports no longer force an order, and no lane waits for another |
| Move most seeds to a nightly run | Rejected: it drops tests. Only the new storms with stock callers keep to three seeds |
| Run the steps in real time beside the schedules | Rejected. Beside a full host, six Kubernetes tests and one of `e2e` missed their deadlines |
| Collect garbage less often in the schedules | No gain to be had: the profile has about 2% outside the simulator and the planner |
| Keep rehearsals on disk between runs | Not built. The key would have to cover the policy's code, and most changes touch that |
| Make `plan.holds` cheaper | Done: see below |

The first two changes were made together, and weren't timed apart. CPU time bounds the first phase at about 12 minutes, so a whole run of 12 needs cheaper rehearsals.

## Admission with ample time

A profile of the quick schedules had hidden the slow ones. In the three kinds with varied traffic, rehearsals took 94% of the CPU, and `plan.holds` 61%. A sample of its calls showed why. With a deadline of 10 s, each admission played up to 1,200 batches out on 32 slots, only to find that the query had seconds to spare.

It now skips the play if the cell's rate would score 1.5 times the backlog in time, counted from the last slot to open and without two full batches. The rule is tried before the play, and again once the new query has started.

| `TestVariedTrafficIsSafeUnderOneFaultAtATime`, seed | usual deadline | before | after |
| --- | --- | --- | --- |
| 4 | 10 s | 113 s | 17 s |
| 5 | 10 s | 111 s | 18 s |
| 7 | 60 ms and longer | 59 s | 50 s |
| 8 | 100 to 250 ms | 33 s | 32 s |
| 9 | 5 s | 40 s | 18 s |

These are single runs on a busy host, and the later ones also keep each type's full batch's time. Over seven seeds the shortcut was taken in 4.3 of 20 million admissions. One in 16 of those was played out as well, and none ended otherwise.

My first guess was to cache the slots' free times between admissions. Listing them was only 10% of the CPU in these schedules, so I left that.
