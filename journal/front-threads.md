# Fronts get only the threads that they need

**The problem.** A gateway had a front for each core but one, and each woke every millisecond, however little it read. So a query took more CPU the more cores were idle. On one core the runtime chose who ran, and a flooded front kept the dispatcher's loop waiting.

| option | why, or why not |
| --- | --- |
| fewer fronts | two saved 12 to 16%, and couldn't refuse a flood ([stock-floods](stock-floods.md)) |
| move connections between fronts | a connection's open jobs, timers and unsent answers all belong to its front. Not built |
| **move whole fronts between threads** | a front keeps all its state, and only the goroutine that takes its turns changes |

**The invariant.** Only one goroutine takes a loop's turns at a time, and the order within a turn is the same wherever it runs. A host watches its guest's epoll set, so a guest costs one more system call in a turn in which it has work.
A guest's time isn't counted as its host's, so the leader's rating of the dispatcher doesn't depend on where the fronts run.

All fronts start as guests of the dispatcher's loop. Every 10 ms, they get one more thread if one of theirs was over 70% busy. Every 500 ms, they shrink to what would be 40% busy. [Later](load-steps.md), a second thread came to need four such reviews in a row, and 40% became 60%.

On four shared cores, one run each, together with [the new shedding](overload.md):

| dispatcher's cores | 0.4.0 | before | after |
| --- | --- | --- | --- |
| `bench peak --scale 0.03 --protocol grpc --dispatchers 1` | | 0.49 | 0.30 |
| the same at 0.1, by `grpc-stream` | 0.69 | 0.74 | 0.64 |
| 60,000 a second by streams, on two cores | 1.07 | 1.04 | 0.77 |

On eight cores, with 128 features by unary gRPC, a dispatcher on four relayed 3.5 to 4.0 GB a second before, and 4.4 to 4.8 after, in four runs each. With a third thread for the fronts it was 4.1 to 4.2, so they leave two cores.
One core relayed 1.5 to 1.9, so the ratio is 2.5 to 3.1. The dispatcher used three of its four cores, and the callers and workers nearly filled theirs.

Fetching the next jobs' memory ahead, on both sides of the hand-over, took a dispatcher at 57,000 queries a second from 1.24, 1.29 and 1.19 cores to 1.14, 1.14 and 1.21. That is within the noise.

## Wrong guesses

**At first any full thread gave every front its own,** even the dispatcher's loop, which more fronts can't help. In `bench peak --scale 0.5 --protocol grpc` on 32 cores, the dispatchers took 9.7 to 10.4 cores that way, and 7.8 to 8.0 with two threads at most.

**We expected an idle cluster to answer sooner,** with two wake-ups fewer. It added 0.94 to 1.29 ms, against 0.92 to 1.08. A capture of the packets showed where the time goes, in µs:

| from the request to the first reservation | the three reservations | the worker, out | the worker, back | the dispatcher, back |
| --- | --- | --- | --- | --- |
| 150 to 310 | 80 to 180 | 260 to 310 | 210 to 330 | 100 to 170 |

A lone query's batch now leaves before its reservations. Over half of the rest is the worker's, with its wake-ups.

**We took the dispatcher's loop for the limit of wide rows on four cores.** At 128 features on two, the work that only that loop can do is about 14% of the profile, which would allow seven cores. The kernel has 58%, and the one copy 10%.

## Other forms of a request

`BenchmarkForms` reads 244 rows of 128 values. In µs:

| form | before | after | change |
| --- | --- | --- | --- |
| raw tensors | 0.4 | | |
| typed FP32; FP64 | 182; 240 | 0.5 | a packed run of floats is their raw bytes. It also stays on its front |
| typed strings | 3,900 | 1,300 | no list of slices |
| typed integers | 360 to 690 | | |
| JSON, FP32 as NumPy writes it | 4,500 | 2,100 | one division is near enough for 19 digits, except beside a tie |
| JSON, whole numbers as FP32 | 1,600 | 610 | they take the same path |
| other JSON | 1,800 to 7,400 | | |

Over a tuned HAProxy that relays gRPC, in one run each: at 15 products, unary calls take 0.74 of its CPU, streams 0.63 and binary REST 2.3. At 3,000 products they take 1.27, 1.18 and 1.62, and with 19 features too, 0.97, 0.98 and 1.17.
A proxy takes 0.67, 0.78 and 0.82 at 0, 7 and 128 features, where a dispatcher took 0.80, 0.86 and 0.90 in the same run.
