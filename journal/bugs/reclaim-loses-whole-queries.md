# A reclaim with notice lost large whole queries

**Found by** an independent test.

**How it showed.** Whole queries of 2 s, ten times the profile's largest size, were still started on machines that had under 1 s left. Up to 10 of the 37 that were open at a reclaim were lost.

**Cause.** A warned machine stopped taking batches twice its largest batch's time before the end. A query that goes whole may be of any size.

**Fix.** That margin covers the largest batch that the dispatcher has sent, up to the longest deadline. It grows for machines that are already warned too.

**Test.** `TestAWarnedMachineStartsNoWholeQueryThatWouldOutlastIt`.

**Cost.** Within a minute of such a query, warned machines retire that much earlier, and the leader learns of it only then.

**What it broke.** At first the size was never forgotten. An independent test sent a few queries of 20 s, once, and warned machines stopped 40 s early much later. The size now lasts a minute (`TestALargeQueryLongAgoRetiresNoWarnedMachineEarly`).

**Left.** The first such query for a minute can still go to a machine that ends under it. It is then tried again, if there is time.
