# A stand-in was released while other machines were silent

- **Found by:** random fault schedule 5100129, the only failure among 500 new seeds.
- **How it showed:** A partition took 12 of 41 machines. 1.9 s later two new ones came up, and the leader released the two stand-ins that they replaced. That broke `2.released`.
- **Cause:** A machine stays in the rating for 2 s after it has stopped answering, in case it is only moving. The choice of what is spare used the same count, though the leader had heard of the silence.
- **Fix:** A machine that has been silent for 0.3 s takes no other's place. Nothing is spare while a dispatcher with machines has been silent for 0.6 s, until those stop counting at 3 s.
- **Tests:** `TestNoStandInGoesWhileOtherMachinesHaveJustFallenSilent`, and that seed in `TestSchedulesThatOnceBrokeAPromise`.
- **Cost:** A spare machine may be kept for up to 3 s more.
- **Left:** A release can still cross a fault that no summary has shown, as in schedule 990912, by 0.25 s. Waiting longer before a release only moves that gap. To close it, a drained machine would have to stay rented for some seconds, and be taken back.
