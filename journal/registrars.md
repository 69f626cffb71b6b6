# One response for each ID

**Problem.** An ID sent again within 5 s must get no second response, at any dispatcher, even after the first one has
crashed. Separately, the others should answer a dead dispatcher's share within 1 s.

| option | after a dispatcher dies | built |
| --- | --- | --- |
| hash homes that each keep their own IDs | Its heirs can't know what it answered, so they must say `unavailable` for the whole window: 5 s without 1/n of the traffic | no; it misses the 1 s goal by construction |
| homes that copy each ID to a buddy before answering | With two dispatchers, neither can tell a crash from a partition. Either both go on and answer twice, or both stop. It needs a third voter and agreed membership, which failover isn't supposed to wait for | no |
| **a majority of three registrars** | Nothing to hand over | yes |

The first two were rejected by argument alone: neither was built, and nothing here was measured of them. The first would by
arithmetic lose 12.5% of queries for 5 s with eight dispatchers. With registrars, the simulator loses 0.6% of one second in that case
(`peak` at scale 1, one of eight killed). Registrars cost a new role, and nothing is served without two of
them. In return dispatchers keep no state, and clients may send any query anywhere (`routing.md`).

## Rules, and the case behind each

- Keys are kept for 6 s, and a claim must be decided within 0.9 s of when the client sent the query. Otherwise a copy with a
  long deadline could sit in a frozen dispatcher until the other copy was forgotten.
- Grants that are read too late win nothing. A restarted registrar abstains for 6 s. Removing either rule made
  `TestNoKeyIsWonTwiceUnderFaults` fail, within 36 and 9 random schedules. With both, it passed 5,000.
- A claim that ends unknown gives its grants back, naming the tick of the grant, so a late give-back can't free another's key.
- Stock requests carry no time, so a gateway that finds it has stalled for 0.4 s accepts nothing more on the connections
  that were open then (`gateway.md`).

## Copies that split the votes

The audit sent 4,000 IDs to four dispatchers at once, and 26 got `duplicate ID` on every copy. Three claims had taken one registrar
each, and each read "held at a majority" as "won by another". Our property test checked only that no key is won twice, and our
race test had two dispatchers, which can't split three registrars.

| option | |
| --- | --- |
| a claim that holds a minority says `unavailable` | A fourth copy still says `duplicate ID` of no response, and the loser of an ordinary two-way race is told to try again |
| registrars say who holds a key | An entry has no bits to spare, so every query would pay for a wider table |
| **the copy with the first registrar asks again for 50 ms, and the others give back** | Costs nothing without a split |

Only the last was built. A copy that learns of the split more than 25 ms after it asked says `unavailable`, because the asker may
have stopped. The prices were that a true duplicate which held the first registrar heard so 50 ms late, and that a duplicate waited for
every live registrar, until [refusals named their holder](#marks-that-met-another-copy). The audit's case then found none of 4,000.

## The client's own response

The client used to say deadline-exceeded first, and then send a mark, repeated 512 at a time through a random dispatcher. The audit
found second responses both when the mark was lost and when another client's copy had come first, and we had called the second kind
beyond any server. It wasn't: the client could have asked. The obstacle was that "held" didn't say by whom, and after a kill the
holder is usually the query's own dead dispatcher.

| option | | built |
| --- | --- | --- |
| acknowledged marks, after the response | Closes the lost mark, and not the copy that came first | as the fallback |
| claim every ID through two dispatchers | Every query pays for a second frame and claim | no |
| **registrars keep a 30-bit number for the copy, and the client wins the ID before it responds** | 4 more bytes in each query, claim and entry | yes |
| the same, and `unavailable` when no one answers | No second response at all, but promise 1 says that the library ends such a query as deadline-exceeded | written, and dropped before it was run |

- Only a claim that a client asked for may share a grant by number. If any two could, one ordinary duplicate in 2^30 would win:
  about one in two days at 300,000 queries a second with 2% resent.
- A shared grant can't be given back, or a frozen dispatcher would free it on waking.
- The client pings before it asks. A dispatcher that is cut from the registrars says `unavailable` at 1.6 deadlines, and a win before
  that would turn the retry into a duplicate.

The first version had no budget, and that was a bad mistake. In a real run of `peak` at scale 1 on a busy host, the dispatchers fell behind, every
query was asked about up to 16 times, and every unheard mark was sent again after each hang-up. One dispatcher got 820,000 to 950,000
frames a second where 38,000 is normal, and never recovered: 0.1% in time, against 57% for the build before. A client now earns one
claim for each query that it sends (`TestClaimsStayWithinTheirBudget`). A real run at scale 0.8 on 16 cores didn't bring the collapse
back even without the budget: 19% in time at 7265bf0, 34% at 183da60 and 39% with the budget, at 019ee17. So only the test shows the bound.

`TestTwoClientsGetOneResponseWhenADispatcherIsLost` failed on its first schedule before, and passed 1,000 after. On real processes, the
audit's `dispatcher-pause` had 20 second responses across clients before (seed 4177) and none after (seed 7311). `dispatcher-kill` had 4
and 2, and `lost-claims` 29 and 47: both have stretches in which no dispatcher reaches both clients and registrars.

## Replies after the client's own response

The client hung up only on a connection that had been silent, for fear of storms. Otherwise it trusted the dispatcher to withhold a
reply in the last eighth of a deadline, which a starved host defeats. Now it always hangs up. Three things keep that rare and cheap:
the dispatcher withholds nothing that could still arrive in time, a query that is sent late is given two fifths of a deadline, and the client
dials again at once. Without the first, storm seed 31 hung up on dispatchers that had just woken, and ended queries sent after the pause.

Real `bench`, every run, on a host that other work kept crowded. Under 72% were in time in all of them, before and after.

| build | `peak` at scale 0.25, two dispatchers, one killed and one paused: strays | no outcome in two deadlines | `peak` at 0.15 on 2 cores (invalid runs): strays | no outcome |
| --- | --- | --- | --- | --- |
| before, 7265bf0 | 261, 41, 48, 121 | 0, 0, 23, 0 | 513, 612, 157 | 20,954, 25,035, 1,809 |
| fcfc2ca | 0, 0 | 5,503, 0 | 0, 0 | 63,799, 23,953 |
| that, with the shorter waits of 51583a1 | 0, 0 | 0, 0 | | |
| 183da60, with other changes too | 0, 0, 0, 0 | 140, 4, 0, 0 | 0, 0 | 1,398, 27,176 |

In fcfc2ca, queries on a lost connection waited for their verdict until 1.8 deadlines, and one sent late was given four fifths of a
deadline. Either could take a starved client past two. They now get half and two fifths. The runs are too noisy to show that this was the cause.

Eleven of the audit's cases then passed at 183da60, four at a time, on seed 8420, with no known miss. A first try with 14 at a time stalled the audit's
own process for 20 to 40 s in each, and gave 174,226 violations, 1,816 of them second responses. In the two dozen that were read, a copy
had been held up for seconds, which a stock request can't show. Those under promises 3 and 4 weren't examined.

## Cost

On a 32-core AMD EPYC virtual machine that was busy with other work.

| | |
| --- | --- |
| three registrar processes, real `bench`, 30,000 queries a second, 8 dispatchers | 0.28 cores in all; 0.47 before `GOMAXPROCS=1` |
| one registrar's set at 1,000,000 keys a second (`BenchmarkKeySet`) | 70 to 82 ns a key, 219 MB |
| claimer and three registrars in virtual time (`BenchmarkClaim`), at 2,000 to 100,000 a second | 170 to 220 ns a query at best, and up to 430 in other runs |

Those rows are from before entries held a copy's number. In three alternating runs, that took the set from 61–69 ns a key to 69–80, and
from 263 MB to 395. The last row moved by less than its noise.

The aim for the last row was 150 ns, and it was missed. The profile is mostly cache and address-translation misses. Moving
the tables into huge pages took the set from 111–122 ns a key to 78–82, in alternating runs.

### The table that stalled them all

At 1,000,000 queries a second all three registrars went silent together. They see the same keys, so their open-addressed tables grew at the same
moment, onto pages that the hypervisor had yet to back. `BenchmarkStepToAMillion` offers a new set that rate for 20 s:

| design | furthest behind | heap | ns a key |
| --- | --- | --- | --- |
| 256 tables, each rebuilt when full | 349, 585 ms | 725 MB | 222, 155 |
| the same, sized beforehand from the rating | not built: the claim frame would need the rating, and an overload would still grow it | | |
| **a log in order of time, chained by hash** | 1.5, 2.7 ms | 125 MB | 163, 223 |

Grants expire in the log's order, so nothing is swept or moved. In the steady state, without the pacing, the tables were quicker: 75 ns against 117 and 181.
That is a tenth of a core at this rate, so they weren't kept. In real runs at that rate a registrar now takes 150 MB, where it took 960.

Places in the log wrap. My first version let a leftover link lead to the grant that held it, which then survived being given back.
The property test found that at once, when started near the wrap.

## What went wrong

- Claims waited up to 4 ms for a batch, on the guess that scoring would always hide it. With a quick model and one query
  after another, every interface took 4.06 ms. A lone claim now goes at once, and they take about 1.1 ms.
- A refusal waited up to 4 ms for its claim's batch, which is too long at a 20 ms deadline: `sim scenarios/extra/bursty-classes.yaml --rated 3`
  had 76% under `2.shedding`. A claim that is waited for now goes within 1/32 of its time, and three seeds pass.
- A rolling restart stopped the next registrar the moment the last one began to vote. Claimers hadn't heard yet, saw no majority
  until the next heartbeat, and a simulated run fell to 97.7% in time. A registrar now reports that it votes 0.3 s after it does.

## Copies that took machine time

The audit resent 30% of its IDs at 85% of the rating, and a tenth of the first copies were refused: a copy was scored while its claim was out.
Waiting for every verdict would cost each query 2 to 4 ms of its deadline. So a dispatcher or gateway waits only while over 2% of its
claims are duplicates. On 13 machines in virtual time, with half of the IDs resent, 6.6% of first copies were missed before, and under 0.5% after.

**The first version gave wrong scores.** A dispatcher with no machines both passed such a query on and queued it, without its rows. My test
and the random schedules had no standby under many repeats. An independent check found it, and the audit then crashed two dispatchers on it.

## Marks that met another copy

The same audit found a mark that met another copy's grant, was dropped as a duplicate, and left the ID free when that copy gave it back.

| option | a third copy 3 ms after the give-back | |
| --- | --- | --- |
| the client asks again every 50 ms | gets a second response | built, and removed |
| pin the other copy's grant | is a duplicate, but only until that older grant expires | not built |
| **the mark takes the key, as a new grant that can't be given back** | is a duplicate | a mark now always wins |

I had thought that a claim had no room for the flag. The bit that makes a grant shared was unused in claims.

Refusals now name the copy that holds the key, at 4 bytes each. One copy at a majority is a duplicate at once, so a frozen registrar no
longer turns duplicates into `unavailable`, and a client's claim can contest a real split like any other. When the registrars that
answer disagree, the client is told that there is another copy, and says `unavailable` where it used to give what could be a second response.
Gateways had all used copy number 0, which would now have made three racing copies look like one.
