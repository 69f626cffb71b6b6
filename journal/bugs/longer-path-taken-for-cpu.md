# A longer path was taken for a shortage of CPU

- **Found by:** a reading of the tests' history. The floor of `overload-noisy` in `TestACellUnderPressureLeavesNoCapacityUnused` had been lowered from 14,000 to 13,300 a second, to let an earlier fix pass.
- **How it showed:** With 3 ms more on every hop and short stalls, an overloaded pool answered 13,700 a second, and had 98.75% of its admitted queries in time.
- **Cause:** A path needs 16 trips to show that it is longer, and until then the delay looks like a queue. So the cell took its hosts to be short of CPU, and was 10 s in forgetting that. Meanwhile it kept next to no margin, and 4 to 13% of its answers were late.
  The reserve was sized from those misses, so the rating fell by a tenth. One dispatcher also counted its parked machines as stalling, gave them all away, and came back cold.
- **Fix:** Once the machines' median baseline has risen and nothing shows a queue any more, the cell drops that conclusion. The dispatcher doesn't eject itself for a second more.
  A cell whose load is a tenth over its part of the rating may also go down to 98.5% of that part for margin, since 97% is promised. It used to stop at 101%.

| `overload-noisy.yaml` from 10 s | in time, a second | seeds that break `2.shedding` |
| --- | --- | --- |
| before | 13,700 to 13,940 | 4 of 12 |
| an early form of the first change, alone | 14,470 to 14,590 | 4 of 4 |
| both | 14,100 to 14,250 | 3 of 12 |

- **Tests:** the floor is 14,000 again, and the case is in `TestAnOverloadOnHostsThatStallBreaksNoPromise`.
- **Cost:** In a clear overload with late answers, up to 2.5% more of the rating is refused.
- **What failed:** Lifting the limit too, as soon as the median had risen. That median flickers while the limit cures a real shortage: `sim peak --scale 0.15 --duration 12s --cores 4 --core-speed 0.6` fell from 85.6% to 68.9%. It is unchanged now.
  So did clearing the host's share of long pings too. One dispatcher cleared it before the other, which then ejected itself.
- **Left:** This case is at the edge of the promise, as the table shows. Going down to 98% of the rating didn't help the seeds that fail. Schedule 990201 has a deadline of 45 ms, a path of 14 ms and stalls of 12 ms. It has under 99% at the widest margin. `rated-noisy.yaml` is like `crowded`.
