# Hedges that starved the hosts

**Found by** other seeds of `TestHostsThatAreShortOfCPURecoverFromABurst`. Seconds after the burst had ended, single seconds lost 4 to 8%, on 6 seeds of 16.

**Cause.** After a shortage of CPU, the cell slowly shortens its batches again. At some point one accelerator's batch is a little overdue, and is hedged.
With 12 ms left, its 2,000 products go to idle machines in 40 to 70 batches. Their CPU makes the next batches overdue. In 100 ms the cell sent 690 batches in place of 200, and missed half of the next 100 ms.
The hedge budget counts products, so it allowed all that. Only a cell at its concurrency limit sent no hedges.

**Fix.** Hosts that count as over half busy get no hedges, except from a machine that has gone silent.

| rule | seeds of 16 with under 99.995% after the burst |
| --- | --- |
| before | 7 |
| the budget shrinks as the hosts are busier | 8 |
| the same, by the fourth power | 3 |
| no hedges on hosts that are busy at all | 0 |
| **no hedges on hosts that are over half busy** | 0, and none of 24 further seeds in runs twice as long |

**Cost.** One run each, at scale 0.1 for 40 s: `crowded` had 89.1% in time against 89.4%, and `rough`, `shaky` and `bad-hosts` were unchanged.
`shaky --scale 0.2 --duration 8s --cores 4 --core-speed 0.8` had 93.5% against 94.4%, which is within its chance.

**Test.** `TestNoSecondIsLostOnceHostsThatAreShortOfCPUHaveRecovered`.

**Wrong guess:** that the measure of busy hosts falls too fast, and swings by itself. It does rise again after each storm, but without the hedges its fall does no harm.
