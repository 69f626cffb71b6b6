# Stalls kept machines parked

**Found by** a run on 52 hosts, of which about 15 were starved. At 600,000 queries a second, 23% were refused while over a third of the machines stood idle.

**Cause.** Once engaged, the concurrency limit cut until delay × misses was 1%. Where stalls miss a tenth of the queries at any limit, that leaves a tenth of the tolerated delay, or 0.6 ms. The limit passed its trial all the same, since the goodput to beat was that of the collapse which had engaged it.

That is inferred: the run kept no dispatcher's log. Its count of healthy machines fell as parking makes it fall in the simulator, and the weakest type was the idle one.

**Fix.** Under half of the tolerated delay there is no harm. The goodput to beat rises by 0.01 a second while queries are missed, so a limit that doesn't cure them is lifted and tried anew.

These are the shares in time in 8 s of `sim peak --scale 0.1 --dispatchers 2 --cores 2`, whose dispatchers stall in the first second. Each is one run.

| no harm under | 30% of the workers stall, on cores of speed 1.5; 1.2; 1.05 | none stalls, at 1.2; 1.05; 0.9 |
| --- | --- | --- |
| 0, as before | 68; 52; 39% | 70; 59; 25% |
| 0.5 of the tolerated delay | 74; 59; 49% | 72; 60; 25% |
| 0.75 | 74; 59; 50% | 70; 61; 41% |
| 1 | 74; 59; 51% | 67; 63; 47% |
| **0.5, and a rising bar** | 75; 59; 50% | 72; 60; 35% |

The higher thresholds made two to three times as many answers late at speed 1.2 without stalls. With no parking at all, another seed of the second and third columns had 12 and 6%. Real hosts have not been tried.

**Wrong guess:** that ejection took the machines. On hosts that only stall, it costs under 2 points.

**What failed.** The threshold alone let a delay that comes and goes hold the limit near its floor, which `TestALimitThatBringsNoGoodputIsSeldomEngaged` found. Counting lulls at the floor as uncured only moved that to a share of 0.12.

**Test.** `TestStallsDoNotHoldTheLimitDownAfterACollapse`.
