# Load that returned after a pause was missed within the rating

**Found by.** An independent tester, in the simulator, on a workload that we don't have: a pool on `demand auto` missed 5%.

**The search.** We played about 90 scenarios with pauses of 100 to 900 s on release 0.5.0. Plain ones kept 99% within the rating, whether or not the pool had shrunk meanwhile, but for one with a `noise_cv` of 0.3, which had 98.8%.
What shows it is something that was *measured* before the pause, and forgotten during it. We can't tell which of these the tester met.

| before the pause | worst window on return | cause | fix |
| --- | --- | --- | --- |
| Queries a fifth larger than declared | 92.7% | After 30 s without queries the mix went back to the declared one, and a minute later the machines for it went | A workload that has lasted 20 s stands through a pause of 60 times as long, up to an hour (`watch/pause.go`). That holds for the delay too |
| Hosts that stall for 5 to 15 ms | 82 to 98%, on four seeds of four. Such a window has only the first few hundred queries | The measured jitter faded to nothing. And any step in the load made the hosts count as short of CPU, which gives the margin up | Only new samples displace old ones. Hosts that have already carried the load with CPU to spare don't count as short. The first alone changed little: 84% for 82% |

**Cost.** Under a fixed demand, machines for a heavier mix are kept for up to an hour without load, where it was 90 s.

**Tests.** `TestAMeasuredMixOutlastsAPauseInTheLoad`, `TestTheMarginAgainstStallsOutlastsAPauseInTheLoad`.

**Still open.** Machines that slow down *during* the pause keep their rating, since only queries measure them: `TestKnownIssueASlowdownDuringAPauseInTheLoadLowersTheRating`.
Probes would show it, but a real server's small batch is often slow on an idle machine, so they would lower the rating of every idle cluster. That wasn't built.
A learned knee lapses in 3 minutes too, and is met again: see [a knee that no load reaches](t11-a-knee-that-no-load-reaches.md).
