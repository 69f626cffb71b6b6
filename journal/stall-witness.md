# Judging time on a host that stalls

**Problem.** CI's host at times withholds 30 to 65% of its CPU. Tests in real time failed there, and two cures made things worse.
Resending after a stall hid a planted bug that refused a tenth of the queries. [Long deadlines and fewer clauses](process-tests-on-a-starved-host.md) left nothing that judged time on real processes.

**Decision.** A witness outside the product says when the host stalled. A check of time is then "not judged", and CI counts it. Everything else is always judged. [docs/testing.md](../docs/testing.md#tests-in-real-time) has the rule and its numbers.

## The witness

| option | verdict |
| --- | --- |
| A timer in the test's process, as before | It missed every gap under 200 ms, and took the test's own pauses for the host's |
| The bench's own witness | Only benches have one, it needs privileges, and it is part of what is tested |
| The kernel's count of stolen time | It has no frozen processes, and ticks of 10 ms |
| **A process with a sleeping thread on each core** | Chosen |

Three first guesses were wrong:

- **Sleeping threads hardly feel a crowd.** With four busy programs on each core they lost under 10% of their time, since Linux lets a waking thread go first. So a second process compares the cores' busy time with that of the test's own processes. Those never count, or a product that wasted CPU would excuse itself.
- **Naps aren't free.** Naps of 2 ms through Go's scheduler took 40% of a core for six cores. Raw system calls and naps of 4 ms cost about 60 µs a wake in a VM. Such threads can't stop for a garbage collection, which is why the crowds have a process of their own.
- **One thread a core is too few.** A freeze of a quarter of all threads misses two threads over half the time. Fourteen more sleep for 20 ms, on any core.

Time counts as lost while any thread is overdue, since a query passes through many threads. So the witness reports more than a hypervisor's share.

## Benches

Dropping promise 2 from a stalled run would let any share of refusals through. So the test reads the record, counts each late or refused query that a stall overlapped as answered, and has the checker judge that again. The checker's own excuses for faults and overload still apply, and `bench` and `check` give the verdicts that they gave. The result gained `time_zero`, to place its queries beside the stalls.

## Limits

- On a host that never stops stalling, every query is overlapped, and no refusal is judged on real processes. The twins in the simulator still judge them.
- A stall of the disk, or a slower core, is not seen.
- A test that loses its first answer to a stall skips its rest, and so judges no second response in that run.
- The scenarios `calm`, `stock` and `rolling` keep the fixed pools that replaced a search, which took most of their tests' CPU.
