# The peak's CPU

**The aim** was no more of the dispatchers' cores in `bench peak` than `ad381864` took. **It is not met.** They had taken 11% more, and now take 7% more.

These are runs in turn, on a virtual machine with 32 AMD EPYC cores. Its speed drifts by a tenth between runs, so the last column divides by the workers' cores, whose work hasn't changed.

| commit | seconds | dispatchers' cores | `ad381864` | over the workers', against `ad381864`'s |
| --- | --- | --- | --- | --- |
| `db748665`, before the changes below | 12 | 4.59, 4.58, 4.27 | 4.20, 4.05, 3.87 | +11, +11, +11% |
| `c3c56686` | 20 | 4.64, 4.02, 4.58 | 3.93, 3.87, 4.05 | +8, +5, +8% |

The second set cost $500.51, $499.64 and $499.65 a billion, against $500.27, $500.35 and $501.48. All twelve runs kept every promise.

## Where the difference is

Both builds make 0.34 writes a query, so it is in user space, which is over half of the total. Side by side on a busy host, the way in from a client's frame took 3,060 samples against 1,760, of about 16,000.
The fair queue, the host's gate and the ingress stage each added a little. No function has 3% of the profile, and most of the time in each is a cache miss. A dispatcher sleeps for half of each turn, and workers run on its core meanwhile.

## The processor dropped our prefetches

Profiles showed misses on memory that had just been prefetched. A small C program asked for 20 objects of 17 lines each, from 512 MB, and then read them in a dependent chain. These are cycles for each object:

| | asking | reading |
| --- | --- | --- |
| no prefetch | 0 | 4,220 |
| `PREFETCHT0`, as we had it | 290 | 1,640 |
| **`PREFETCHT1`** | 230 | 240 |
| plain loads | 550 | 160 |

So about a third of a burst for the first level never arrived.

## The changes

They were timed only together, at 4%. The shares are of a dispatcher's profile on a busy host, before each change.

| change | what it was aimed at |
| --- | --- |
| Prefetch into the second level | all the misses after a prefetch |
| Prefetch for a connection one to five reads ahead, and not a whole turn | 0.9% in `timeResult`, which fell to 0.5% |
| A worker's record had outgrown one prefetch, so its rarer part comes last | 0.6% in `watch`, which fell to 0.2% |
| The gate and the fair queue remember the latest sender's account | 0.5% in maps |
| Reviews reuse their lists | no CPU to speak of, but two thirds of a cell's garbage |

Letting only 16 machines of a type teach its estimator would save about 1.5%. It was dropped, since the others would then have no measure of how crowded their slots are.

## What stands in the way

The kernel takes 1.9 to 2.1 cores, for 102,000 writes and as many reads a second, three quarters of them for machines. So 2 cores in all would need fewer and longer batches, or machines that share a connection.

## The stalls

Their cause was not shown. Of 18 runs of the peak, the 14 with under half a core withheld kept every promise, on both builds. The four with 2.8 cores or more withheld all broke them, on both builds.
A dispatcher took about 4,200 page faults in its whole life, with its 96 MB of warmed heap in huge pages, so faults are ruled out. No trace of the runtime was taken.
