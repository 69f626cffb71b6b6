# A dispatcher that runs a tenth of the time

**Problem.** The audit's `stutter` cases stop the serving dispatcher for 90 ms in every 100, at 700 queries a second with a 250 ms deadline.
Until it had given its machines away, some stock queries ended after two deadlines, and the Go client ended others itself. It looked like a
regression from `ea6c255`. All figures are from real processes on 32 shared cores, at a load average of 30 to 110, so they are rough.

## What it does with its 10 ms

I logged each turn of the loop, with its phases and its thread's CPU time.

- **It waits for a core.** On a calm host it takes 5 to 15 turns in each 10 ms, and nothing is late. On a crowded one it takes one turn,
  or none: a phase that lasted 199 ms had used 1.2 ms of CPU. So the loop stands still for 200 or 300 ms, where the audit played 90.
  The long phases that I saw went with the Go client's own outcomes. One overdue query makes it hang up, which ends all on that connection.
- **A stock query needs four turns** of the process that holds both gateway and cell: forward it, make the call, take the result, take the
  reply. While repeats are common, as here, the claim comes first and makes five. A Go client's query needs two, or three.
- **The gateway's CPU is not the cause**, which was my first guess. `BenchmarkThroughput` gave 4,750 gRPC queries for each CPU second on both
  versions over 40,000 queries. Shorter runs of any one protocol differed from each other by up to 80%.

## Causes

| cause | change |
| --- | --- |
| It ejected itself after nine reviews, where `ea6c255` took four. It waited six in case the others were about to stall too | A host that is worse than the others, and stalled in four of its last eight reviews, goes at once. That is `outlier`'s own rule |
| The starved dispatcher's gateway pings the standby late. The standby then reported 3% of stalls, which raised the bar from 4% to 10% | Gateways' pings count only in a review that has no others |
| The gateway gave up after 1.8 deadlines, as a client does. With a stall before the read and one before the write, that is 630 ms | It gives up after 1.2, just after the cell would have refused. It holds the ID, so it needs no hang-up |
| A deadline ran from when the request was read, however long it had waited in the socket or to be accepted | It runs from when the kernel got the connection's last bytes, if that is earlier. This is exact to 10 ms for HTTP/1.1, and helps little on a busy HTTP/2 connection |

## Results

Each run stutters for 3 s. Each cell has two rounds, and the three builds of a round ran one after another. The first round of `ea6c255`
probably met a spike in the host's load.

| | `ea6c255` | before | after |
| --- | --- | --- | --- |
| running 10 ms in 100, sums of four runs: ended after two deadlines | 5,684; 260 | 540; 192 | 475; 110 |
| ended by the Go client | 354; 215 | 189; 152 | 286; 70 |
| missed | 10,604; 1,431 | 3,267; 2,492 | 2,483; 1,318 |
| seconds until its gateway was out of use, median of eight | 1.25 | 1.65 | 1.1 |
| running 5 ms in 100, sums of three runs: ended after two deadlines | 3,338; 259 | 1,317; 795 | 769; 370 |

So `ea6c255` has the same fault under the same starvation. The regression that stands out from the noise is the slower ejection, and it is gone.
**Promise 1 still breaks while the loop gets no core for a deadline**, and nothing inside that process can mend it.

Step by step, at 3 ms in 100, the late queries of three runs were: 768 before; 924 with the quicker ejection; 1,357 with the earlier giving up
as well; and 109 and 112 with the kernel's time too. Later runs of much the same build gave 170 to 540. So the kernel's time seems to be what cuts lateness.
After a 3 s pause of the only dispatcher, later queries ended late in one of four runs before (863 of them), and in none of eight short runs after.
In one full `dispatcher-alone` on a swamped host 1,560 still did.

The simulator's `rough` and `shaky`, at a quarter scale for 30 s, give the same counts before and after.

## What failed

- Writing replies before the policy's calls, as well as after: no gain (477 late in seven runs, against 176 without).
- `sim peak --scale 0.4 --cores 4 --core-speed 0.7` starves every role, the load generators too. The library ends 30,000 to 44,000 queries in
  the first second. The limit on calls at most halves in a review, and reviews stretch to 130 or 230 ms, so it takes 0.7 s to reach its
  floor. A refusal needs a claim, which waits in the same queues. Letting a review cut to a quarter, or to a twentieth, left about 800 on
  one seed, but 46,000 and 30,000 on another. That is no cure, so the limit is as it was.

## A whole cluster on four cores

    taskset -c 20-23 larkspur bench peak --scale 0.4 --duration 12s

That is 1,501 workers, four dispatchers, three registrars and two load generators. Promise 1 broke in each of three runs: the Go client ended 697 to 8,198 queries,
and up to 401 ended after two deadlines. In two of them all of that was in the first 0.16 s.

A log of each late turn showed that the loops use almost no CPU in them. They wait 15 to 60 ms for a core. A query needs a turn of its dispatcher, one of two registrars, and another of its
dispatcher, so three such waits outlast the client's patience. One hang-up then ends all that is open on its connection, which is up to 3,000 queries.

| tried, with three clusters at once on four cores each | queries that the client ended, in each run |
| --- | --- |
| no change | 8,140; 1,806; 6,146; 720; 15,618; 12,553 |
| controllers at nice 15 | 2,869; 3,225; 5,933 |
| that, with dispatchers and generators at -10, and registrars at -15 | 1,770; 5,317; 0; 0; 474 |

Priority helps, and is no cure, since the serving roles also wait for each other. It was not built.

## A host that is slow, and stock callers

On separate hosts, a starved dispatcher ejected itself under the Go client, and under gRPC kept a tenth of the calls and lost most of them. The simulator showed three causes, with three dispatchers of two cores, at 90% of the rating.

| cause | change |
| --- | --- |
| A slow loop answers its pings in time, by refusing queries. It lowered its weight, and kept machines that the others needed | Once it has lost 2% of its queries with a full loop for a second, that counts as stalling. No dispatcher leaves unless the others of its zone have room. The registrars' survey carries how busy the median dispatcher is |
| Stock callers send no pings, so only the gateways' count. The starved one's come late, and the others reported 4% of stalls | A gateway's ping counts only as far as this loop was away |
| Once idle, the ejected host looked well, and its gateway turned ready again | A host that left for want of CPU stays not ready until it comes back. Nothing shows a cure without a load, so it tries after 40 to 320 s, or at once if it is needed |

These are the shares in time from 2 s after the fault on, in single runs of 12 s:

| one host of three | by | before | after |
| --- | --- | --- | --- |
| 5 times as slow | gRPC | 69 to 79% | 100% |
| 5 times as slow | the Go client | 87 to 90% | 100% |
| 12 times as slow | gRPC | 68 to 99% | 100% |
| 3 times as slow, while another stalls and has left | gRPC | 68 to 77% | 96 to 100% |
| frozen 45% of the time | gRPC | 100% | 100% |

The second in which it begins still loses 9 to 39%, and the next up to 19%. None of this was played on separate hosts again.

**It is all or nothing.** If the others would be over 75% busy with its load, the slow one keeps every machine, and only lowers its weight. Giving up just those that it can't feed wasn't built.
With the Go client, a host that was 12 times as slow left for its late pings before any review found it starved. It came back after 7 s, and 9% were lost for the last 2 s of the run.
