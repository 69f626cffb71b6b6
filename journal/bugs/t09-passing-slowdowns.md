# T9: passing slowdowns were taken for a knee

- **Found by:** random fault schedules, seed 970607.
- **How it showed:** After slowdowns of 0.6 s, half a minute apart, a half-busy pool was rated at 73% of its limit, and 12 machines were rented.
- **Cause:** Any two slowdowns within three minutes that ended during a cooldown set the machine's share to its duty in between.
- **Fix:** A machine that is driven past a real knee meets it again within seconds. So two that are over 5 s apart lower the share only if the machine worked at nine tenths of it.
- **Cost:** A knee just under a light load's duty is learned only once the load rises.
- **Tests:** `TestPassingSlowdownsOfAHalfBusyMachineAreNotTakenForAKnee`, `TestSchedulesThatOnceBrokeAPromise`.
