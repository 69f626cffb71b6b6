# Learning a machine's curve

**Problem.** A dispatcher learned one number for each machine, its pace, from whatever batches the load brought, and the rating scaled the whole
curve by it. That is right only if the catalog is off by the same factor at every size, and real profiles aren't:

- `profile` overstated a fast machine's small batches. Under a light load its speed read 2, and it was rated 30 to 43% over its limit.
- A sequence model's catalog lacked its time for each query. Under load the rating fell to a third, and it was back within seconds of the load falling.

Whatever replaces this must still follow a real slowdown in two batches, and a real recovery under a light load.

**Decision.** The pace stays. Beside it, one estimator for each type learns the rest of

    time = pace × (curve(products) + query_time × queries) × crowding(busy slots)

The leader saves the result beside the catalog, and the planner, the rehearsal and every dispatcher use it as the type's profile.

## Telling the shape from the pace

A slowdown changes the sizes of batches, and a change of load does too. So "large batches are slow" and "it was slow while the batches were large"
look alike in any table of mean times by size.

The estimator uses only **pairs** of batches that ran on one machine, up to 16 apart. The pace drops out of their ratio. The unknowns are how the
correction tilts within each octave of size, so a pair bears only on the octaves between its two sizes. Pairs are kept by size, so a light load can't push out
what a heavy one has shown. A robust least-squares fit runs at most once a second, and counts only if it is both significant and worth 8%.

A pair must not span a change of pace. Twice the size takes from once to twice the time, in the catalog and in truth. So if two batches' multiples
differ by more than their sizes do, the pace has jumped, and that machine's recent batches are dropped.

## Results

Each figure is the rating over what `sim --find-capacity` finds with the true catalog. The load is a tenth of that for 20 s, 0.95 of it for 30 s, and a
tenth again for 40 s. The three figures are at the end of each: **light, loaded, light again**. One seed.

| machines, and what their catalog has wrong | the pace alone | with a cap | shape, with no cap | chosen: both |
| --- | --- | --- | --- | --- |
| 4 sequence, no `query_time` | 5.13, 0.48, 5.10 | 5.13, 0.91, 3.84 | 1.04, 0.98, 0.98 | 0.91, 0.96, 0.96 |
| 4 sequence, `query_time` folded into the curve | 0.97, 0.85, 0.97 | 0.97, 0.85, 0.97 | 0.82, 0.89, 0.89 | 0.72, 0.88, 0.97 |
| 1 fast, small batches 2.3 times too long | 1.80, 0.98, 1.78 | 0.98, 0.98, 0.98 | 0.98, 0.98, 0.98 | 0.97, 0.97, 0.97 |
| 1 fast, all too long, small ones most | 1.22, 0.97, 1.20 | 0.66, 0.96, 0.96 | 1.05, 0.98, 0.98 | 0.85, 0.97, 0.97 |
| 1 fast, small ones a third | 0.58, 0.93, 0.57 | 0.58, 0.93, 0.58 | 0.92, 0.98, 0.98 | 0.86, 0.97, 0.97 |
| 1 fast, large ones 0.6 | 1.32, 1.00, 1.32 | 1.32, 1.00, 1.33 | 1.03, 0.97, 0.97 | 1.03, 0.98, 0.98 |
| 1 fast, large ones twice too long | 0.68, 0.92, 0.68 | 0.49, 0.93, 0.67 | 0.92, 0.98, 1.01 | 0.84, 0.97, 0.97 |
| 4 accelerators, small ones 2.3 times too long | 1.26, 0.85, 1.25 | 0.67, 0.85, 0.88 | 1.49, 0.90, 0.90 | 0.68, 0.91, 0.91 |
| 4 accelerators, all 1.5 times too long | 0.72, 0.72, 0.72 | 0.43, 0.72, 0.72 | 0.90, 0.90, 0.90 | 0.57, 0.88, 0.88 |
| 2 whose curve bends up, listed as straight | 1.27, 0.79, 1.27 | 1.27, 0.79, 1.27 | 0.91, 0.91, 0.91 | 0.91, 0.91, 0.91 |

The **cap** says that a type is rated above its catalog only as far as a machine has shown, and that a correction takes no credit for sizes it hasn't seen.
Without it one row is at 1.49. Its price is a low rating for a machine that is quicker than listed, until load comes.

Over 41 wrong catalogs on 1 to 30 machines, the rating was 0.88 to 0.99 when loaded and the same afterwards. With a load of 1.3, another seed and the
28 of them on up to 4 machines, it was 0.85 to 0.98. The matcher gains too: the first row had 72% in time, and has 100%.

On real processes, a server that sleeps for a fast machine's curve had a profile from a very busy host, with small batches at 5 ms for a real 1.
It held about 24,000 queries a second, and in the last run, on a still busier host, between 16,000 and 24,000.

| rating at | 4,000 a second | 24,000 | 4,000 again, after an overload |
| --- | --- | --- | --- |
| before | 31,306 | 20,277 | 27,828 |
| now | 17,223 | 21,894 | 23,062 |
| now, the last run | 16,833 | 20,578 | 15,330 |

A real sequence model on one busy core had 99.0 to 99.9% in time at 60 a second, and 97% at 150. Its catalog, with no `query_time`, rated it for 684. Before, it was
rated for 445 at a load of 150. Now it was rated for 58 there, and for 47 to 53 after the load had fallen. That is low: so small a pool is rated for what holds for hours.

`peak` gives the same counts and percentiles as before, in 3.0 to 3.1 s of CPU against 2.9 to 3.1 s.

## Wrong guesses

- **That a shape and a speed were enough.** A catalog that is off evenly needs no shape, but the planner rehearses the profile, and a small pool holds less of its
  limit when batches are long. The ninth row stayed at 0.71. So an even error of a fifth is now corrected too, unless the type once matched its profile: that is a fault,
  and must stay in sight as a low speed.
- **That one large query shows what a large batch costs.** With `query_time` folded into the curve, single queries flattened it, and a light load took the rating
  from 0.79 to 1.38. Until a time for each query is known, a batch now counts only for as many usual parts as it held.
- **That a batch could be in many pairs.** A machine's first batch was in twelve. Its noise also steers the sizes that follow, and on `extra/noisy.yaml` that
  passed for a curve 30% too short. With each batch used once, 18 runs of it made no correction.
- **That batches would always come to undo a correction.** Machines that started 15 times slow were learned so, and then refused every 60 ms query for good, with no
  batch to show their recovery. The leader now drops measured times that leave a type idle while its queries are missed.
- **That any lasting slowness was the profile's.** A real DCN on a busy host was twice as slow while nearly idle, as its core had to wake for each batch. That was
  learned as its curve, and the rehearsal of so small a pool fell to 4 queries a second, where it held about 200. Slowness is now saved only from machines that are at least
  half busy, and is otherwise left to the speed. The same run then gave 119 to 171, against 134 to 176 with the pace alone.
- **That a dispatcher's open batches are the machine's busy slots.** A server with two instances was listed with three slots, on a host so short of CPU that one batch
  was mostly on its way. The other two ran at full speed, that passed for three, and a pool that held 31,600 a second was rated for 62,400 and then 44,700. Busy
  slots are now counted from the times at which batches ran. A like run was then rated for 25,500 while it held 24,000, but for 33,600 after an overload that
  starved the host, by a correction. So the cap now bounds corrections that are made under a light load. Bounding all of them gave 26,400
  there, but left one simulated machine that was quicker than listed at 0.71. The final rule has not been run on real processes.

## Not built

- **Probing with full batches when idle** would measure the large sizes directly. It blocks a slot for half a deadline, and trial rows have one history and may be cached.
- **Remembering the speed that was seen under load** can't tell a slowdown that ended with the load from a wrong curve, so it needs a timer, and then forgets.
- **Keeping the shape in each dispatcher** needs no saving. But the rehearsal wouldn't see it, and a restart would lose it.
- **Folding in the knee and the stall on new sizes.** Neither is a function of a batch's size and queries: one depends on the work before it, and the other on which
  sizes have run. They stay as they [were](learning.md).

## What is left

A catalog that is too hopeful about batches which the load hasn't brought is believed. One sequence machine with no `query_time` stayed at 3.7 under a light load,
since no batch held two queries. The first second or two of a real load then misses queries. Crowding has been shown only on made-up batches. The figures under "Results" came before the last
changes under "Wrong guesses", after which the 28 on up to 4 machines were at 0.84 to 1.00, loaded and afterwards.
