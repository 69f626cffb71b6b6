# One response for each ID

**Problem.** An ID sent again within 5 s must get no second response, at any dispatcher, even after the first one has
crashed. Separately, the others should answer a dead dispatcher's share within 1 s.

| option | after a dispatcher dies | built |
| --- | --- | --- |
| hash homes that each keep their own IDs | Its heirs can't know what it answered, so they must say `unavailable` for the whole window: 5 s without 1/n of the traffic | no; it misses the 1 s goal by construction |
| homes that copy each ID to a buddy before answering | With two dispatchers, neither can tell a crash from a partition. Either both go on and answer twice, or both stop. It needs a third voter and agreed membership, which failover isn't supposed to wait for | no |
| **a majority of three registrars** | Nothing to hand over | yes |

The first two were rejected by argument, not measured. Registrars cost a new role, and nothing is served without two of
them. In return dispatchers keep no state, and clients may send any query anywhere (`routing.md`).

## Rules, and the case behind each

- Keys are kept for 6 s, and a claim must be decided within 0.9 s of when the client sent the query. Otherwise a copy with a
  long deadline could sit in a frozen dispatcher until the other copy was forgotten.
- Grants that are read too late win nothing. A restarted registrar abstains for 6 s. Removing either rule made
  `TestNoKeyIsWonTwiceUnderFaults` fail, within 36 and 9 random schedules. With both, it passed 5,000.
- A claim that ends unknown gives its grants back, naming the tick of the grant, so a late give-back can't free another's key.
- Stock requests carry no time, so a gateway that finds it has stalled for 0.4 s accepts nothing for 0.25 s.

## Cost

On a 32-core AMD EPYC virtual machine that was busy with other work.

| | |
| --- | --- |
| three registrar processes, real `bench`, 30,000 queries a second, 8 dispatchers | 0.28 cores in all; 0.47 before `GOMAXPROCS=1` |
| one registrar's set at 1,000,000 keys a second (`BenchmarkKeySet`) | 70 to 82 ns a key, 219 MB |
| claimer and three registrars in virtual time (`BenchmarkClaim`), at 2,000 to 100,000 a second | 170 to 220 ns a query at best, and up to 430 in other runs |

The aim for the last row was 150 ns, and it was missed. The profile is mostly cache and address-translation misses. Moving
the tables into huge pages took the set from 111–122 ns a key to 78–82, in alternating runs.

## What went wrong

- Claims waited up to 4 ms for a batch, on the guess that scoring would always hide it. With a quick model and one query
  after another, every interface took 4.06 ms. A lone claim now goes at once, and they take about 1.1 ms.
- A rolling restart stopped the next registrar the moment the last one began to vote. Claimers hadn't heard yet, saw no majority
  until the next heartbeat, and a simulated run fell to 97.7% in time. A registrar now reports that it votes 0.3 s after it does.
