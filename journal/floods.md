# A flood by the Go client

**The aim** was that a flood costs the admitted queries nothing. With [rations](rations.md) alone, three times the rating left 77 to 97% of it, and broke promises 1 and 2.

Full-size figures are from a virtual machine with 32 AMD EPYC cores. Small ones are from 8 cores of a busy Intel host. Each is one run unless it says otherwise. *Waited* is how long the virtual cores waited for real ones, in core-seconds. Over about 20, a run says little.

## The roofline

A dispatcher answers 33,000 queries a second at 13 µs, which is 0.44 of its loop. A flood of three times adds 67,000 refusals. Each must be hashed, sent to three registrars, and have their votes counted, which is about 0.4 µs. Refusals are due at once, so clients are read and written more often, for 0.1 of the loop. So the least is 0.57, and it was 0.79 without helpers.

`2.shedding` counts a refusal that takes over 15 ms against the 1% of the *admitted* queries. At three times the rating that is one stall of about 35 ms in 10 s, in any process. So the tail matters more than the mean.

## Four causes

| cause | how it showed | change |
| --- | --- | --- |
| **Helpers on a crowded host.** A loop that was 65% busy for 50 ms gave its writes to other threads, until it was under 35% | Dispatchers awaited a core for 3 to 5 core-seconds a second while 8 cores were idle, against 0.1 to 0.3 without helpers. All four runs with helpers broke promise 1, and waited for 21 to 88. We took that for the hypervisor's fault, but it came with the helpers each time. Why is a guess: a wake-up of an idle virtual core needs the host's scheduler. Three runs without helpers waited for 24 to 119 too, so those four alone don't prove it | It takes 88% over about 500 ms |
| **The bench's workers** | 7.4 cores, in 39 packs | [One loop for a pack](#the-bench) |
| **A ration's first 100 ms** | It began at a rate that suits one connection, and halved at each review. Meanwhile the rows came | It begins at the rate that fills the room, and is written at once. In the model, refusals with rows in the next 60 ms fell from 2.3 times the room to under 0.5 |
| **A refusal's CPU** | 1.4 µs on the loop | Bundles, below |

## Three designs for a refusal

The µs are the samples in reading, admitting, winning and writing, less what the answers take, at full size.

| design | µs | |
| --- | --- | --- |
| A frame and a whole query for each | 1.4 | as it was |
| A small record while the registrars vote, and a query opened only to count it (`floods-unopened.patch`, on `b13a354f`) | 1.0 | We guessed that a query's 1 KB left the cache meanwhile, and that this was most of the cost. It was under a third |
| Bundles with a path of their own, which counts in bulk (`floods-own-path.patch`, after that one) | 0.5 | It copies the code that keeps promise 1, and lacks tenants, `explain` and the prediction log |
| **Bundles whose members take the stage's one path** | about 0.75 | On the small host it took 31% of a profile, where the second design took 55%. |

The first two runs waited for 24 and 29, so they are scaled by the answers' own work in each profile. The last figure is derived, and wasn't profiled at full size. There the nine dispatchers took 5.08 cores over a run, against 4.93 with the third design.

Refusing on other cores wasn't built. What is left of a refusal on the loop is 0.05 of it, which is less than the helpers' wake-ups cost.

## The lost seconds near a loop's limit

A trace of each turn showed two faults of the [gate](the-hosts-gate.md). Neither shows in the simulator, whose costs never waver.

**A runaway.** Just past the limit, turns went 6, 9, 9, 12, 15, 22, 48 and 77 ms, and the gate refused nothing until the sixth. It allows a burst of 20 ms, and writes most of that off after each turn. Queries that have waited need shorter batches: there were 0.35 batches a query at first, and 0.63 in the turn of 48 ms. Then the clients hung up, and the cell parked machines.
The gate now takes its lower limit once turns have grown twice in a row to over 7.5 ms. With 110,000 a second on one small dispatcher, the longest turn fell from 58 to 17 ms, clients ended no query where they had ended 25,000, and 58% were in time against 47%.

**A swing.** A loop that is held full goes from turns of 1 ms to turns of 8 to 15 and back, about every 150 ms, since half of a query's work comes 40 ms after it is admitted. Each swing makes the open queries of every tenant late. A tenant's flood now leaves a dispatcher's loop 15% idle while others use it.

| one dispatcher, on the large host; a quiet tenant sends 2,000 a second | its share in time | the flood's answers a second |
| --- | --- | --- |
| 250,000 a second of 244 products, 3,119 machines | 84.7% | 29,000 |
| with 15% idle | **98.8%** | 44,000 |
| 300,000 a second of 20 products, 435 machines | 86.5% | 89,000 |
| with 15% idle | **97.2%** | 114,000 |

In the model of a loop, the flooder loses what the loop idles. With 30% idle it got nothing on the small host, since its refusals took the rest. For senders without tenants, 15% cut the late trips to a quarter, but gained only 3 points, and was left out. A gateway's fronts weren't measured, and have none.

Parking also ranked every machine at each review, which took 5% of a full loop of 3,119 machines, in one piece. It now ranks each kind once.

**The cost.** After pauses of 45 and 30 ms at the rating, on simulated cores of three quarters of the speed, 96.24% were in time against 96.53%. Most of that is the ration's tighter start.

## The bench

These are the bench's gains, and none of the product's. Every score is still checked.

| change | gain |
| --- | --- |
| A pack's machines share one loop, which takes a turn each millisecond. A batch starts as of when it arrived, and its result leaves up to 1 ms late, which is stricter | Workers took 0.65 cores against 1.19 in packs of 210, and 1.27 against 1.39 in packs of 50. In the flood at full size, 3.3 against 7.4 |
| A refusal counts as half an answer when generators are counted | 9 generators took 5.1 cores, where 16 took 6.1 |
| Huge pages for a pack | None |
| Packs at idle priority, or on ten cores of their own | Worse. They starved at scale 2 |
| Turns of 2 ms, and `SCHED_BATCH` for packs | 60 and 82% in time at scale 1.75, against 48%. It didn't hold, so they were left out |

## At full size

| `bench` | in time | dispatchers' µs | waited | broken |
| --- | --- | --- | --- | --- |
| `overload`, five runs on two hosts | 104% of the rating in the flood, three times | 10.7, 11.0, 10.9 | 1, under 15, 2 | |
| | 105% | 10.8 | 4 | `1.answered`, `1.local-outcome`, `1.unavailable`, `2.shedding`. Every hop had a stall of over 50 ms |
| | 105%, and 80% of what wasn't refused at once | 14.2 | 119 | those, `2.goodput` and `2.under-rated` |
| the same, cut to 7 s at the rating and 8 s of flood; three runs of three builds | 112%, and 99.3 to 99.6% of what wasn't refused at once | | 0.4 to 2.5 | |
| that with five times the rating, and no helpers | 5% in the first second, 74 and 84% in the next two, then 104% | | 1 | promises 1 and 2 |
| `peak --duration 20s`, in turn with the next row | 99.988 and 99.987%, for $500.3 | 15.0, 15.7 | 3, under 15 | |
| the same before the product's changes, on that host | 99.815 and 99.919%, for $502.5 and $500.9 | 16.4, 15.1 | 13, 3 | |
| `peak --duration 20s` on the other host | 97.3%, with a stall of over 50 ms at every hop | 16.3 | 6 | promises 1 and 2 |
| `faults` | 98.35%, with the excused time | 22.4 | 2 | |
| `peak --scale 1.5 --pack 50 --duration 10s` | 99.5% | 17.1 | 0.5 | `1.local-outcome`, for 113 queries |
| `peak --scale 1.75 --pack 50 --duration 8s` | 48% | 18.9 | 16 | promises 1 and 2 |
| `peak --scale 2 --pack 50 --duration 8s`, with no helpers | 38% | 14.1 | 17 | promises 1 and 2 |
| `peak --scale 2 --pack 250`, for 6 s with no helpers, and for 10 s | 99.6 and 99.2% | 16.2, 16.6 | 3, 0.4 | none; `1.local-outcome`, for 1,256 |

## What stands in the way

- **Three runs of three:** one stall of the whole host for most of a deadline. Clients then hang up, and a flood has three times the queries open.
- **Five times:** its first second. Each dispatcher reads 167,000 queries a second with their rows until its ration is heard, and its turns took up to 200 ms, with 74,000 page faults in all. The registrars' turns took up to 170 ms, at 1.5 million IDs a second into young tables. From the fourth second on it holds.
- **A quiet tenant's 99%:** the flood's first 150 ms, which is 1.5% of a window. An idle loop can't know what a query will cost, so it admitted 1,700 in 24 ms, and idle machines got 1,400 batches for them.
- **Scale 1.75 in packs of 50:** the host. At about 24 busy cores every role's CPU a query is a quarter higher, and dispatchers await a core for 4 to 11 core-seconds a second. The bench takes 14 of the 24. Past that point refusing frees little, since generators and packs cost nearly as much as before, so goodput falls to half, and queries go unanswered.
- **11 µs a query in `peak`:** it took 13 to 14 on one host, and 15 to 16 on another. The kernel has nearly half, for 0.34 writes a query and as many reads. [No function has 3% of the rest](the-peaks-cpu.md). Nothing here changed that path.
