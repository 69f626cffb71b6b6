# A longer path was taken for a wait

**Seen.** The random schedule of seed 990624 broke `2.shedding`, with 98.6% in time or refused at once. One of its faults adds 6 ms to every hop.

**Cause.** Bisecting named `cae5fe30`. A congested cell added its trips' queueing to a query's wait, so it shed any query older than 4 ms of 60. Until a path has the samples to show that it has grown, its delay looks like a queue. So fresh queries were probably refused, too late to count as at once. I didn't trace single queries.

**Fix.** That commit's code is reverted, and the one threshold of `hostgate.Overdue` stands alone. Capping the added queueing at half passed the seed too, but only moves the delay at which it happens.

**Cost.** By the [earlier measurement](../flat-goodput.md), `parking-flood` keeps 12% of its rated goodput, where that commit left 29% and the release 21%. It wasn't measured again.

**Test.** `TestSchedulesThatOnceBrokeAPromise`.
