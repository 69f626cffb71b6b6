# Following the load

## The problem

`day.yaml` at scale 0.01 may bill 1.2 times its floor of $65.54. It runs on a few dozen machines at 450 to 3,000 queries a second.
A pool that small loses about 12% against the floor to whole machines and to bursts, which leaves some 7% for headroom. And one
second's load is noisy by 3 to 7%, so the difficulty is noise, not the daily shape, which moves under 1% a minute.

## Options

Each was run alone over the day's curve, with Poisson noise and machines that take 64 s to arrive. *Short* is the time for which the
load was above the demand that had had time to boot. *Margin* is the least room over the forecast, *step* is what each change adds
to that, and *hold* is how long the need must be low before the demand falls.

| forecast | margin, step, hold | demand ÷ load | changes | short |
| --- | --- | --- | --- | --- |
| Median of 20 s, with a rise that held over 3 such blocks | 2%, 2%, 120 s | 1.085 | 548 | 0 s |
| The same over 4 blocks | 2%, 2%, 120 s | 1.065 | 308 | 0 s |
| | 2%, 2%, 300 s | 1.073 | 176 | 0 s |
| | 5%, 5%, 300 s | 1.132 | 72 | 0 s |
| The same with blocks of 10 s | 2%, 2%, 300 s | 1.114 | 294 | 0 s |
| Median of 20 s, with no rise | 2%, 2%, 300 s | 1.061 | 181 | 0 s |
| Median of 80 s, unless the last 20 s stand out from it | 2%, 1%, 300 s | 1.040 | 371 | 15 s |
| **That, with a rise that held over 4 blocks of either size** | **2%, 1%, 300 s** | **1.041** | 368 | 0 s |
| | 2%, 2%, 300 s | 1.051 | 190 | 0 s |
| | 1.5%, 1%, 300 s | 1.036 | 368 | 46 s |
| | 1%, 1%, 300 s | 1.031 | 368 | 192 s |

A median, because a blip shorter than half a block doesn't move it at all. The day itself needs no rise to be carried forward;
a ramp of several percent a minute does (`TestAutoStaysAheadOfARampAndComesBackDown`).

## The whole day

`larkspur sim day --scale 0.01 --policy pack`, seed 1. Both runs kept every promise, with 99.999% in time and the load never above
the rating.

| scaler | billed | ÷ floor |
| --- | --- | --- |
| Median of 20 s; 2%, 2%, 300 s | $80.31 | 1.225 |
| **The chosen one** | $77.76 | 1.186 |

## Widening the margin

Later changes to the policy took that bill to $78.42, against a goal of $78.65. The real controllers and cloud, with stand-ins for
dispatchers and a noisy load, play the day in a minute and billed $78.53, so the options were tried there. Of that, $1.03 was
machines that were booting or draining, and the demand was 4.7% over the load. The load was never above the rating in any of them.

| a block stands out at | margin, step | swaps | demand ÷ load | billed |
| --- | --- | --- | --- | --- |
| 4 errors | 2%, 1% | any that saves 1% | 1.047 | $78.53 |
| 6 | 2%, 1% | | 1.041 | $78.02 |
| 6 | 2%, 1% | only if the overlap is repaid in 5 minutes | 1.041 | $78.00 |
| 6 | 2%, 1% | the same, in 15 | 1.041 | $78.02 |
| 6 | 2%, 0.5% | | 1.036 | $77.61 |
| 6 | 1.5%, 0.5% | | 1.031 | $77.16 |

I expected swaps to be the waste, but holding them back lost as much in dearer pools as it saved. A step of 0.5% failed
`TestScalerDoesNotFlapOnNoise`, with 16 changes in an hour. So it is now **6 errors, 1.5% and 0.75%**.

## What I had wrong

- I took three rising blocks to be proof against a step. A step in the middle of the second makes two equal rises, and a doubling
  took the demand to 3.9 times the old load. It takes four.
- I expected 3 or 4% of headroom from a 2% margin and a 2% step, and got 7%. The demand rises on any high estimate and falls only
  after five minutes without one, so it sits at the peak of the noise. Averaging for longer where the load is steady removed that.

## What is left

As the demand creeps up, the cheapest small pool sometimes changes from accelerators to mid boxes and back, and the leader follows.
One such swap cost about 2 cents in overlap and saved about 8, by my estimate from the log, so it stays.
