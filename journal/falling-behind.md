# Falling behind, and the cliff after it

**Problem.** `faults` at scale 1 once had 90% in its first second, and runs with two cores withheld had 84 to 97%. Under `taskset -c 0-15` on a busy
host the peak had 53 and 50% in time, with 3 to 4% in its first second. On 6 cores of a quiet one, where it uses 6.7, it had 3%.
A tenth too little CPU shouldn't cost all the answers.

**Method.** Real processes, unless it says otherwise. A throw-away build printed one dispatcher's calls, beats, writes and lag every 50 or 100 ms.
Each time, the cell had made *more* packets because it was late.

## What multiplied the packets

| cause | seen as | cure |
| --- | --- | --- |
| a stale query is saved by short calls, which a small box runs for next to nothing | calls of 24 products, ten to a query | a budget for them: `pack-no-thrift` is without it |
| an idle cell runs short calls, and took 15 ms to see a step | calls a third of the size | it looks again after 40 queries or so |
| every overdue machine is asked whether it lives | 250 beats in 50 ms | the wait grows with the lateness of the cell's results |
| every machine that drops out changes the weight | 200 to 400 writes to clients in 50 ms | a small change waits for up to 40 ms |
| a worker's first doze made a system call that woke the runtime's monitor | all at time 0 | it is made on attaching |

On 16 cores of the busy host, in runs of 4 to 5 s. Each row adds to the one above.

| build | in time | first second |
| --- | --- | --- |
| `991cbe7` | 74% | 11% |
| the budget | 93.7, 84.6% | 70, 25% |
| the earlier look | 90.7, 93.8% | 64, 76% |
| beats and weights | 63.1, 95.7, 97.4% | 27, 86, 90% |

That is too noisy to rank the steps. On 28 cores, in turns, the first second went from 94.8, 93.5 and 97.6% to 99.96, 99.87 and 99.85%.
In virtual time, a stall of 55 ms is followed by about 1,000 calls with the budget and 7,500 without, and a late cell sends 200 beats for 2,500.

**The budget was wrong twice**, as an independent check showed in virtual time. A client 20 ms away always looked stale, and lost 34 to 83% of its queries.
And the budget was earned by the mean deadline, so beside a class of seconds the urgent one got a hundredth of it. It still costs 2.7% of the rating in one
scenario with deadlines of 30 ms and 1 s.

## Past the limit

That moved the cliff, and didn't flatten it. [Parking](strain.md) was meant for this, and did little. It began after a second. It took a like share of every type,
so with 70% parked, half of the calls were left, and beats besides. The lag then stayed, and was accepted as the network's own.

A machine costs about one write for each deadline, whatever it scores. At the peak the small boxes are 80% of the machines and about 40% of the capacity, so they should go first.
One 8 s run each at scale 1. *Packed* is scale 0.6 with all its workers in one process, which has one core.

| variant | 6 cores | 7 cores | packed |
| --- | --- | --- | --- |
| as before | 3% | 27% | 25% |
| the weakest first, counted in machines | 3% | 45% | 40% |
| the weakest first, counted in capacity | 41% | 52% | 47% |
| and after 0.3 s, coming back at 1.5% a review | 42% | 57% | 62% |
| and after 0.2 s, in steps of 15%, coming back at 1% | 55% | 64% | 58% |

Coming back that slowly would make one hiccup cost seconds of refusals. So the first spell ends at once, and only a second one within 3 s sets an edge to stay
short of. In a slower hour the last row had 36 and 41% on 6 and 7 cores, this rule 32 and 55%, and this rule with steps of 25%, which I chose, 48 and 58%.

The final rule against the build before it, in turns, with seeds 551 to 553:

| | before | after |
| --- | --- | --- |
| `taskset -c 0-2 larkspur bench peak --scale 0.4 --duration 10s` | 21, 5, 30% | 53, 47, 51% |
| `larkspur bench peak --scale 0.6 --pack 2500 --duration 10s` | 0.2, 2.6, 0.1% | 46, **4.7**, 41% |

`991cbe7` against `6bbc878`, in turns on an otherwise idle host with slower cores: `bench peak --scale 0.4 --duration 12s`, seeds 571 to 574.

| cores | before | after |
| --- | --- | --- |
| 4 | 11.5, 17.1, 11.8, 9.9% | 48.6, 40.4, 41.8, 41.5% |
| 3 | 0.02, 0.01, 0.29, 0.08%, three of them invalid | 42.0, 39.2, 30.7, 38.4% |

Both builds took up to a minute to start there. I didn't find out why one packed run still collapsed. To see what a false alarm costs, a real-time process took all four cores of a run at scale 0.3.
These are one run each, all invalid because the generator stalled too, with an edge that gave way more slowly than the final one.

| cores are taken | before | after |
| --- | --- | --- |
| together, for 250 ms about every 3 s | 87.5% | 87.5% |
| together, for 40 ms about twice a second | 78.7% | 78.0% |
| apart, for 30 ms in every 150 | 6.8% | 36.9% |

In virtual time, with every worker host's tunnel needed for that share of its time, for 10 s:

| need | 70% | 85% | 100% | 130% | 200% | back to 99% |
| --- | --- | --- | --- | --- | --- | --- |
| before | 42% | 27% | 18% | 3% | 0.1% | in 1 to 2 s |
| an edge that is gone in 8 s | 55% | 35% | 32% | 26% | 15% | in 4 to 6 s |
| **gone in 4 s** | 53% | 35% | 30% | 27% | 15% | in 2 to 3 s |

## Wrong guesses

- **Garbage collection** wasn't behind a dip at 111 s of one `faults` run. I don't know what was.
- **Beats every 200 ms** saved a dispatcher 1 to 2%, which is within the noise, and would leave a worker less patience. Dropped.
- **No allowance for slow paths while parked** changed nothing in virtual time.
- **Parking hides the lag that it cures**, so a weak dispatcher would never have given its machines away. It now reports the lag that made it park.
  Kept after its cell had gone, that held it closed 5 s longer, which a test caught.

## Still open

The first column of the last table is the worst of it: hosts with 30% to spare settle at half the answers. A lag of 4 to 6 ms is too little to park for and
too much for the held margins, and after 2 s it is accepted, which shortens the calls. A limit on calls for each host would fit better, but dispatchers don't know hosts.
