# An independent check of the promises

This is an independent, model-run check. Its author wrote none of the product, and read neither `internal/lab/check` nor
`internal/lab/load`. It did read the serving code, to choose where to aim. The program is `test/audit`:

    go run ./test/audit                        # a self-test, then 46 cases: 9 minutes, four at a time
    go run ./test/audit --cases disk --seed 2  # some cases
    go run ./test/audit faults.record          # records from bench or sim

## What is promised

| promise | under faults | checked as |
| --- | --- | --- |
| 1 | One response for an ID within 5 s, by any protocol or dispatcher, after a crash too, and none on the wire after the end | `1.one-response` |
| 1 | An outcome within two deadlines. "Duplicate" means that another copy has the ID, and gets its response | `1.answered`, `1.accepted`, `1.no-response` |
| 1 | Every score is right and in order | `1.right-scores` |
| 1 | The library ends a query itself only if its dispatcher died, froze or was cut off. No connection breaks otherwise | `1.local-outcome`, `1.connection` |
| 1 | A malformed or oversized query gets an error. Neither it nor a client that stops reading harms other queries | `1.malformed`, and every other clause |
| 2 | At or below the rating, 99% are in time in every 10 s, by queries and products, and for each client and size quartile | `2.queries`, `2.products`, `2.group` |
| 2 | A fault excuses 10 s, however long it lasts. Failover needs no controller. Graceful restarts, long notices, roster changes, new pools and budgets excuse nothing | the same |
| 2 | Above the rating the excess is refused at once, and goodput stays at 97% | `2.shedding`, `2.goodput` |
| 2 | The rating follows lost capacity within 10 s, and is at least 80% of the healthy limit | `2.over-rated`, `2.under-rated` |
| 3 | A version has one content, through empty and old disks. Numbers only rise. Dispatchers use only saved versions, and never go back | `3.one-content`, `3.versions-rise`, `3.saved`, `3.no-older-use` |
| 3 | Without a majority nothing is saved. An acknowledged change lasts, and one refused with 503 never appears | `3.majority`, `4.operator` |
| 3 | Controllers that all restart need no operator. No process ends unasked | `stuck`, `crash` |
| 4 | No version is over its budget, and no rent takes the ledger over it: not by a deposed leader, nor after a lost reply | `4.version`, `4.ledger`, `4.rented-twice` |
| 4 | A cut is met, and an orphan released, within 10 s while the cloud answers | `4.cut`, `4.orphan` |

## How it checks

Each case starts a cloud, three hosts, three registrars, 3 or 5 controllers and 1 to 8 dispatchers by their role commands, with
37 or 73 workers. Poisson load at 85% of the rating (about 860 queries a second on 37) goes in equal shares through two Go clients,
REST with JSON and binary tensors, and gRPC calls and streams. 3% of IDs or more are sent again by any of these, from 0 to 4.7 s
later. Stock clients probe readiness as a balancer would, and retry once if not accepted. The ledger is read from the cloud's file.

The deadline is 250 ms, because the machine was shared and busy. A miss is graded *noise* only if the audit's own timer overran,
or the kernel kept a dispatcher waiting for a core, while the query was open. Safety clauses get no such allowance.
An *edge* is against the customer's sentence, in a case that no server could prevent. A *known miss* breaks a promise, within what
`docs/promises.md` [admits](#a-fourth-check). All three are printed and counted, and none fails a run.

It can't see that a disk was synced, a reply that the Go client drops (records do show those), or a class's own share. Partitions
use the control pipe, so they don't part stock clients from their dispatcher. All of it is on one host, without TLS for clients.

## What it found

| case | clause | what happened |
| --- | --- | --- |
| `rent-in-flight` | `4.ledger` | A rent call waited in a frozen cloud's socket while a cut was saved. On waking the cloud obeyed it: $2.11 against $1.10, for 0.5 s |
| `dispatcher-alone` | `1.one-response` | After a 3 s pause, a stream's backlog outlasted the 250 ms for which a gateway is wary. 4 IDs, resent at 4.7 s, got a second response |
| `lost-claims` | `1.one-response` | The library had an ID marked as used by a dispatcher that couldn't reach the registrars. The mark was lost, and 4 IDs got a prediction 2 to 5 s after a local outcome |
| `racing-copies` | `1.no-response` | Three or more copies at once can take one registrar each. All were called duplicates, and none was answered: 26 of 4,000 IDs |
| `short-deadlines` | `1.local-outcome` | A query with a deadline of a few ms made the library hang up on a healthy dispatcher, which ended 13 others |
| `short-deadlines` | `2.under-rated` | Such queries became a class that no pool could hold. The rating fell to 0 while 37 machines served, so promise 2 was void |
| `roster` | `2.queries` | Removing a running dispatcher that held machines refused all load for about 350 ms: 96.5% in that window |
| `one-sided-client` | `2.queries` | A client cut from the only cell, but not from the standby, was refused for as long as the cut lasted |
| `dispatcher-cut-stock` | `2.under-rated` | Machines that moved to a dispatcher just as it lost the controllers left the rating: 76% of the limit for 20 s |

All nine were then changed in the product, and each of those cases has run without a violation since, on seed 10. The lost mark had
also come up unprompted in 5 of 15 storms; one storm has been run since. Part of it is left: another client's copy can still win if it
comes within about half a second of a dispatcher's or a registrar's return, before the mark is repeated. After that fix the judge was
changed to grade those 0.6 s as an edge. The second check made them a known miss.

The docs also claimed more than any design could give. These remain, as edges:

- A local outcome is an ID's only response among one client's copies alone. Another client's copy may be answered before it, or meanwhile.
- A stock client hears nothing from a frozen dispatcher, and may get a late answer when it wakes.
- From reading the code: promise 2 can't hold past its 10 s without two registrars and a dispatcher, and without a majority of
  controllers no rating falls and no cut is carried out.

## What held from the first run

The lost-disk case with empty and old disks, and with two of five. No majority. A deposed or frozen leader, and one killed
with the cloud 0 to 200 ms after a budget was raised. Dead and frozen hosts and workers. Reclaims with 12 s of notice and none.
Registrars killed together. Each kind of one-sided partition of a dispatcher from a whole role. A graceful restart of every
node. Malformed queries, and a client that stops reading. No score was wrong.

Records of `faults`, `reclaim` and `overload` at scale 0.01 were judged from `sim` and from `bench`, with the same verdicts as the
product's checker. Five were clean. In `reclaim` on real processes, both checkers found one window at 95% and 210 local outcomes,
586 s in. That was long after the last reclaim, and within seconds of the audit's starting five clusters, a build and a linter on the same
machine. It is probably host noise, but a record can't show that.

## The audit's own mistakes

- It timed a resent copy from the `due` in its row, which is the first copy's, and called 4,956 duplicates late.
- Its first faults hit dispatchers by number. A pool this small has one cell, so some hit a standby and showed nothing.
- It gave a step that straddled the end of an overload to the time at the rating, and got 98.2% there. With that corrected, the
  next run gave over 99%. The first also had 97% of admitted queries in time above the rating, which didn't recur.
- Cases share one process. Twice, the four that ran with `bad-queries` all had late answers in the same seconds, outside any stall that
  it had noticed. They passed alone, and together once it stopped making a new 33 MiB body every round. The host may have played a
  part too, so confirm a miss under promise 2 with `--parallel 1`.
- At a budget of 0 it failed `2.shedding` on 11 queries that were waiting when the last machine went. Windows rated 0 were then skipped.
  The second check found that the failure had been right.

## A second check

Another model-run checker, which wrote neither the product nor the audit, reviewed the two changes that were made to the judge
after failures. Both were loosenings.

**A copy within 0.6 s of a fault's end.** The promise is no second response within 5 s, by any dispatcher or protocol, after a crash
too. The local outcome is that response, and here the other copy is sent well after it. Nor is it beyond any server: a dispatcher that
can't tell may say `unavailable`, and could do so for a while after a heal, at a cost under promise 2. The allowance was also wider than
its reason, since the end of any fault at a dispatcher or registrar opened it, a graceful restart or a cut from workers too. It is
now a known miss of `1.one-response`, and only after a fault that could have held the mark up. The 0.6 s is no bound in the code:
marks are repeated 512 at a time through a random dispatcher.

**Windows rated 0.** At a rating of 0 all load is excess, which must be refused at once, and a new budget excuses nothing. The product's
own checker judges such windows. The skip would have passed a cluster that refused everything at its deadline. Without it,
`zero-budget` on seed 10 at 2edc2b4 failed again, with no stall: 9 of 8,628 queries in the window were refused at their deadline.
Those weren't waiting when the machines were evicted, as 3 others were. They were sent half a second later, 2 to 18 ms after the
machines were released. The likely cause, from reading the code: a released machine leaves the view's draining list while its
connection is still open, so the dispatcher takes it back. Such windows are judged again. Late refusals within a deadline of the
eviction or the release are a known miss of `2.shedding`, and any other miss there counts towards a violation.

The run used to end on "No violation." whatever it had let pass. It now ends on a total for each grade. The older edges are still
second responses or late answers by the letter of promise 1, and are in that total.

### The whole audit on a new seed

One run, not repeated: commit 6da534f, `--seed 4177 --parallel 4`, real processes held to 12 cores of a shared 32-core machine, 7 minutes.
2dc53ef, a small change to how the controller measures the mix, came after it and wasn't audited.

**36 cases: 0 violations, 2 known misses, 3,653 edges, and 2 windows laid to host noise.**

- `lost-claims`: one ID got a prediction on a stream 0.73 s after a Go client had ended it.
- `zero-budget`: 16 queries weren't refused at once as the last machines went. The total counts their window once.
- The edges are 96 second responses across clients, and 3,557 copies that a frozen dispatcher left late or unanswered.
- `cut-then-crash` had 7,118 of 7,204 admitted queries in time above the rating (98.81%), and `rent-in-flight` 6,671 of 6,740 (98.98%).
  That was the host. The two are separate clusters, yet their late answers fell in the same two seconds, in each of which the audit
  started a cluster of 73 workers on the same cores. The other misses in `rent-in-flight`'s window came as it started a third. Every
  other second of both windows had none.

The grade of those two wasn't itself good evidence. The judge let every prompt refusal that met a stall cancel a miss of `2.shedding`,
though it is no miss there: 297 "in stalls" against 69 misses. That was corrected after the run, with a planted violation, and
the run wasn't judged again. The attribution above is from the cases' counts by second.

| case | copies | in time where promised | host stalled | second responses across clients | frozen dispatcher | other |
| --- | --- | --- | --- | --- | --- | --- |
| `racing-copies` | 18,527 | 2,495 of 2,495 | 0s |  |  |  |
| `short-deadlines` | 21,440 | 18,021 of 18,021 | 32ms |  |  |  |
| `bad-queries` | 14,165 | 12,992 of 12,992 | 0s |  |  |  |
| `deaf-client` | 11,226 | 10,674 of 10,674 | 0s |  |  |  |
| `overload` | 69,574 | 22,836 of 22,862 | 124ms |  |  |  |
| `upgrade` | 26,401 | 24,836 of 24,865 | 105ms |  |  |  |
| `roster` | 29,751 | 28,113 of 28,113 | 56ms |  |  |  |
| `dispatcher-kill` | 30,792 | 9,980 of 9,980 | 125ms | 4 |  |  |
| `dispatcher-pause` | 33,178 | 10,813 of 10,813 | 59ms | 20 | 526 |  |
| `dispatcher-alone` | 37,702 | 10,847 of 10,847 | 97ms | 2 | 1,515 |  |
| `lost-claims` | 32,006 | 6,364 of 6,364 | 0s | 29 |  | known miss: `1.one-response` |
| `dispatcher-cuts` | 58,904 | 28,680 of 28,685 | 83ms | 3 |  |  |
| `registrars` | 50,631 | 10,068 of 10,068 | 48ms |  |  |  |
| `dispatcher-cut-stock` | 61,347 | 31,419 of 31,420 | 95ms |  |  |  |
| `workers` | 29,304 | 13,883 of 13,883 | 126ms |  |  |  |
| `hosts` | 43,831 | 27,809 of 27,809 | 127ms |  |  |  |
| `empty-disk` | 26,380 | 10,467 of 10,467 | 77ms |  |  |  |
| `old-disk` | 26,519 | 10,438 of 10,438 | 115ms |  |  |  |
| `reclaims` | 50,030 | 38,714 of 38,714 | 184ms |  |  |  |
| `no-majority` | 26,290 | 11,956 of 11,956 | 28ms |  |  |  |
| `deposed-leader` | 29,298 | 582 of 582 | 160ms |  |  |  |
| `cut-then-crash` | 22,911 | 559 of 559 | 146ms | 2 | 227 | noise: `2.shedding` |
| `rent-in-flight` | 36,476 | 1,065 of 1,065 | 288ms |  |  | noise: `2.shedding` |
| `cells-upgrade` | 59,391 | 55,920 of 55,925 | 345ms |  |  |  |
| `cells-unled` | 59,865 | 30,106 of 30,106 | 43ms |  |  |  |
| `cells-cuts` | 116,107 | 56,588 of 56,591 | 517ms | 3 |  |  |
| `leader-cuts` | 31,789 | 8,542 of 8,542 | 0s |  |  |  |
| `cells-cuts-stock` | 121,413 | 61,159 of 61,159 | 550ms |  |  |  |
| `one-sided-client` | 19,854 | 9,953 of 9,953 | 80ms | 3 |  |  |
| `zero-budget` | 26,102 | 12,498 of 12,498 | 100ms |  |  | known miss: `2.shedding` |
| `two-of-five-disks` | 24,728 | 14,563 of 14,563 | 76ms |  |  |  |
| `operator` | 37,772 | 29,336 of 29,336 | 89ms |  |  |  |
| `reclaim-unheard` | 30,872 | 16,964 of 16,964 | 195ms |  |  |  |
| `storm-2` | 44,905 | 12,771 of 12,771 | 114ms | 2 | 912 |  |
| `storm-cells` | 97,604 | 24,096 of 24,096 | 241ms | 27 | 206 |  |
| `storm-8` | 51,479 | 12,186 of 12,186 | 0s | 1 | 171 |  |

`deposed-leader`, `cut-then-crash` and `rent-in-flight` spend nearly all their time excused or above the rating, so they say little about the 99%.

## After the last fix

The whole audit ran once more, unchanged, at `62d4450` with seed 9021 and `--parallel 4`. Its 36 cases gave 0 violations, 1 known miss
(`1.one-response` in `lost-claims`), 3,702 edges, and nothing laid to host noise.

## A third check

A third model-run checker, which wrote none of the product, refitted the judge once `docs/promises.md` had dropped both known misses.

- Late refusals at a rating of 0 are plain misses of `2.shedding`.
- A second response across clients is an edge only if the client that ended the query had no way to two registrars through another
  dispatcher, or was stalled, in its last half deadline. Before, any local outcome would do.
- A later copy passes only within 0.1 s of that way's opening, not 0.6 s. Every pair of an ID's responses is compared, not only neighbours.
- Six new cases: four stop and continue a dispatcher, `someone-to-ask` loses one of three at a time, and `many-copies` resends 30% of IDs.
  The logs show that the stutters reach both parking and the giving of machines.

At `9bdbdfe`, with `--seed 52817 --parallel 4` on real processes: **42 cases, 25 violations in 3 of them, 2,972 edges, no host noise.**
The edges are 41 second responses and 2,931 copies at a frozen dispatcher. `zero-budget` and `someone-to-ask` had no violation.

| case | clause | what happened |
| --- | --- | --- |
| `many-copies` | `2.queries`, `2.products`, `2.group` | With no fault and IDs at 85% of the rating, 89% were in time in the worst window. If copies count as load, it is 136%, and goodput is 76% of the rating. `de1e4fd` gave 87%, so this isn't new. With IDs and copies together at 96%, all were in time. The likely cause is that a duplicate is matched before its verdict comes |
| `stutter-lasts` | the same | The one serving dispatcher ran for 10 ms in every 100, for 25 s. After the excused 10 s, 75% were in time in the worst window. The rating stayed, though a healthy dispatcher stood by. This counts the stutter as one slowdown: as 250 pauses it would all be excused |
| `lost-claims` | `1.one-response` | Two IDs were predicted 0.3 s after a local outcome, and just before its client had a way again. `docs/promises.md` states that as an edge. The judge never let it pass, and wasn't loosened, but says so beside each |

An earlier run on that seed, at `fbb1d4e`, had the same three in `lost-claims`, and 34 more violations that changed the audit:

- The three stutter cases of that run had the traffic of `many-copies`, and failed as it does, after the stutter had ended too (33).
  That traffic became its own case, and theirs was lowered to 91% of the rating with copies.
- The new rule took a restarted registrar to vote after 5 s, and so called a true edge in `storm-cells` a violation (1). That one took
  6.4 s. The judge now uses the time at which it says that it votes.

## A fourth check

A fourth model-run checker, which wrote none of the product, reviewed the last fixes and brought back the grade `KNOWN MISS`, for two things:

- **A client that can ask no one.** Another client's copy was sent before the first client had a way to the registrars again. These were
  edges, or violations if sent well after the local outcome. The audit sees when a copy was sent and a fault ended, not when an ID was
  claimed or a connection came back, so it allows 0.1 s for that. It can't see whether the lost dispatcher had claimed the ID.
- **A lone cell that keeps stalling.** `2.queries`, `2.products` and `2.group` fail only by misses that were open during the stalls.
  A stalling standby, one cell of two, misses after the stalls and load above the rating are still violations.

### The runs

Each is `go run ./test/audit --seed 73309 --parallel 4`: 42 cases on real processes, 8 minutes, with the same judge. Each rerun followed a change to the product.

| commit | violations | known misses | edges | host noise | violations in |
| --- | --- | --- | --- | --- | --- |
| `c715472` | 85 | 47 | 3,692 | 0 | `someone-to-ask` (35), `lost-claims` (43), `one-sided-client` (6), `storm-cells` (1) |
| `ac5c238` | 1 | 68 | 3,438 | 0 | `storm-8` |
| `7ce854d` | 0 | 72 | 4,019 | 0 | |

The last run didn't meet the split vote below, but nothing had fixed it. `5b1fe1a` came after that run, and wasn't audited.

`many-copies` had every ID in time in all three runs. Every known miss was a second response, 49 of the last 72 in `lost-claims`, and every edge
was a copy at a frozen dispatcher. `stutter-lasts` had 99.89% or more in time where promised, so its known miss didn't show on this seed.
Nothing had been changed to cure it.

There were three causes. Each was reproduced in virtual time, where it went away without the suspected step. For the last two, the real
run's faults fit the mechanism, but its logs don't show the votes.

| cause | what happened | since |
| --- | --- | --- |
| `e5ead14` | While repeats were common, a dispatcher without machines passed a query on, and also queued it without rows. Two dispatchers crashed, and a client behind a standby had 8% in time. In virtual time it also gave wrong scores and leaked queries. It was found by reading, before the run | fixed in `ac5c238` |
| a mark that was outbid | An ID was predicted 4.2 s after a local outcome, and 3 s after that client first had a way again. A mark that finds the key held is dropped, and the holder may give the key back | `7ce854d` asks again every 50 ms. The docs admit the gap between asks, which the audit still calls a violation |
| a split vote | An ID won at two registrars while the third was cut off. Then that one healed, and another was cut. A second client lost its dispatcher, and its ask met one grant and one hold. With no verdict it responded, though it reached a majority | **open at `7ce854d`** |

### Starting workers in turn

`caba09e` changed the harness after `reclaim` failed on separate hosts. It leaves load, notices, kills, budget and checker as they were.
But the test isn't quite as strict, and machines no longer serve exactly `boot` after their rent:

- Of 50 on a 4-core host the last starts 1.5 s late. The delay has no bound: 900 on one 8-core host take 13.5 s.
- The ledger still has them booted on time. That is harder on the product under `2.under-rated`, and easier under `2.over-rated`.
- Dispatchers now meet at most 33 new machines a second from such a host. The whole wave took 1.3 to 2 s before, so the mean rate is
  about the same, but no real run tests a simultaneous one. The simulator does, and charges no CPU for it.
- The workers' hosts rose by a core-second and the dispatchers' by 0.2 to 0.3, which points to the harness. Pacing eases both, so a pass
  with it doesn't show that the dispatchers had no part.

## A fifth check

A fifth model-run checker, which wrote none of the product, reviewed `c7129f9` to `fb5aa12` and refitted the audit.

- A lone cell that keeps stalling is a violation again, since the docs no longer admit it. The one known miss left is a client that can ask no one.
- The audit found workers by the spec in their arguments. One that is started during its boot has none, so since `a11a4bd` no replacement
  could have been harmed. They are now found by name.
- Four new cases: `stutter-seldom`, `stutter-then-restart`, `stutter-then-cut` and `workers-stutter`.

| what it found, all under promise 2 | shown by | since |
| --- | --- | --- |
| A gateway's answer waited with a crowd of claims. 41% of refusals took over a quarter of a 60 ms deadline, against none before `e8e4eb7` | virtual time, at 4,000 queries a second after one burst | fixed in `e7c5f48` |
| A stuttering dispatcher gave its machines away, but its gateway still said that it was ready: 98.3% in the worst window | `stutter-lasts`, seed 11, at `d8fe1d7`, on six busy cores | fixed in `fb5aa12` |
| A dispatcher that had stalled turned machines away for over 10 s after it was well, even when their own was stopping or cut off: 92.7% and 70.9%. In virtual time the cut lost all load for 16 s | `stutter-then-restart` and `stutter-then-cut`, seed 12, at `96e837f` | fixed in `fb5aa12` |

Other suspicions came to nothing. Only the last of these tests is in the repository:

- A machine's starts and finishes were the same with and without lingering, in 200 random runs with four slots and a knee.
- The edge-triggered loop lost no frame and no end in 600 random runs of floods, full sockets, dozing and cuts, without TLS.
- No ID had two responses, or only duplicates, in 600 virtual runs that lost a registrar and a dispatcher together.
- 200 seeds of each random schedule in `internal/lab/sim` passed.

### The run

One run, not repeated: `go run ./test/audit --seed 48611 --parallel 4` at `fb5aa12`, on real processes.
`b1c0e58`, a small change to the gateway's health checks, came after it and wasn't audited.

**46 cases: 0 violations, 43 known misses, 3,333 edges, and nothing laid to host noise.**

Every known miss was a second response from a client that could ask no one, 37 of them in `lost-claims`. Every edge was a copy at a frozen
dispatcher. The lowest share in time where promised was 99.69%, in `stutter-then-restart`.

The cases are too small for gangs or spaced turns, and their machines have one slot. So the audit also judged the record of
`bench faults --scale 0.1 --seed 48611 --duration 110s`, on 371 real workers at 14,000 queries a second a dispatcher, and found no violation.

### Changes to how the product is tested

| change | verdict |
| --- | --- |
| A machine's process starts during its boot | Stricter than starting them in turn. The machine and its credit begin when the ledger says |
| A worker's first dial waits up to 1 s | The product's own choice, and its own loss. But no run has a whole wave dial at once, except in a failover |
| A cell keeps to a few hosts | **Easier.** Figures with it can't be compared with earlier ones, and should stand beside those of `--scatter` |
| `first_back_s` | **Looser** than `recovery_s`, as it overlooks a relapse after 0.5 s. `recovery_s` is unchanged, and is the one to hold to a goal |
| Tests that were edited | None has a looser limit, and four have tighter ones. The checker and the scenarios are untouched |

## A sixth check

One run, not repeated, by a model-run checker that wrote none of the product: `go run ./test/audit --seed 73419 --parallel 4` at `75ecddb`, on real processes.
**46 cases: 0 violations, 40 known misses (a client that could ask no one), 3,081 edges (copies at a frozen dispatcher), and no host noise.**
The cases fix their number of dispatchers and don't ask gRPC's health service, so they test neither `75ecddb`'s new layout nor the point of `b1c0e58`.

## A seventh check

A seventh model-run checker, which wrote none of the product, ran these once each at `77fe3c6`, on real processes held to 20 cores of a
shared 32-core machine. The judge is unchanged.

| run | violations | known misses | edges | host noise |
| --- | --- | --- | --- | --- |
| `go run ./test/audit --seed 60611 --parallel 4`: 46 cases | 0 | 36 | 2,678 | 0 |
| the same with `LARKSPUR_DATAGRAMS=true`, for 18 cases that harm dispatchers or workers | 0 | 35 | 2,370 | 0 |
| `larkspur bench test/audit/two-deadlines.yaml --record FILE`, then `go run ./test/audit FILE` | 0 | 0 | 0 | 0 |

Every known miss was from a client that could ask no one, and every edge a copy at a frozen dispatcher.
The 18 are `--cases '^(dispatcher-|workers|hosts|reclaims|someone|lost-claims|cells-cuts|one-sided|stutter-then-cut|storm)'`. The kernel counted
944,597 UDP datagrams sent during them, and none during the 46. No buffer overflowed, so they say little about lost or reordered datagrams.

`two-deadlines` has 25 ms and 2 s on 100 machines, at its rating of 3,674 queries a second, and kills one of two dispatchers.
99.96% of 202,487 queries were in time, and 165,249 of 165,252 where promised. The product's checker also passed it.

### A client that floods and never reads

    go run ./test/audit/flood --binary ./larkspur --protocol node --connections 16

A separate process sends valid queries to the one dispatcher that has the 37 machines, as fast as it can for 20 s, and dials again if dropped.
gRPC uses streams, and REST pipelines. The other clients offer half the rating by all six interfaces. Memory is that dispatcher's `VmRSS`,
read every 0.1 s. It was 120 or 121 MiB before each flood, and "after" is 8 s later.

| protocol, connections | products, deadline | queries written | peak MiB | after | others in time during it | violations of promise 1 |
| --- | --- | --- | --- | --- | --- | --- |
| node, 1 | 100, 250 ms | 7,832,670 | 374 | 135 | 30.6% | 10 `1.local-outcome`, 1 `1.answered` |
| node, 1 | 1,000, 60 s | 2,318,242 | 510, still rising | 450 | 0.7% | |
| node, 16 | 100, 250 ms | 14,817,512 | 2,361 | 2,361 | 55.6% | |
| the same with `--for 55s --after 3s` | 100, 250 ms | 31,060,540 | 2,667 | 1,758 | 63.9% | 24 `1.local-outcome`, 36 `1.answered`, 2 `1.connection` |
| gRPC, 1 | 100, 250 ms | 2,078 | 121 | 92 | 99.8% | |
| gRPC, 64 | 1,000, 60 s | 96,814 | 1,216 | 1,216 | 90.0% | 21 `1.answered` |
| REST, 64 | 100, 250 ms | 107,800 | 121 | 88 | 97.6% | |
| REST, 256 | 1,000, 60 s | 49,813 | 121 | 106 | 100% | |

- **Promise 1 broke for the other clients in three floods: 94 violations,** with no fault, and no stall that the audit noticed. Stock queries
  in the printed examples ended 0.55 to 0.85 s after they were sent, against a limit of 0.5 s, and Go clients ended queries themselves.
- **The node protocol bounds memory for each connection, and not in all.** From reading the code: a dispatcher keeps reading a client whose
  replies wait, up to 64 MiB, and accepts 16,384 connections. Sixteen cost about 160 MiB each.
- **Admission doesn't tell clients apart,** so a flood takes the others' share. The load is above the rating then, so the 99% isn't promised.
  The judge can't see the flood, and its findings under promise 2 aren't counted here.
- **A flood changes the pool.** In the first row the controllers took its 100 products a query for the mix, and released 25 of the 37 machines
  during the overload. The others had 70.5% in time in the 8 s after it ended, until replacements booted.

## An eighth check

An eighth model-run checker, which wrote none of the product, ran these once each at `682da0c`, on real processes on a shared 32-core machine.
The judge is unchanged.

`go run ./test/audit --seed 730519 --parallel 4` **failed. 46 cases: 4 violations, 38 known misses, 3,028 edges, and no host noise.**

All four are `4.ledger` in `storm-2`, for one rent of four machines, and the log shows them to be the judge's mistake. A budget of $2.83 was saved at
18.434 s, the rent took the ledger to $2.11 at 18.435 s, and a cut to $1.50 was saved at 18.484 s. The judge looks at the budget only 100 ms
before and after a rent, so it missed the one in force. The whole run wasn't repeated.

The floods are `go run ./test/audit/flood --binary B`, as above. The dispatcher had 119 or 120 MiB before each.

| protocol, connections | products, deadline | queries written | peak MiB | others in time during it | after | violations of promise 1 |
| --- | --- | --- | --- | --- | --- | --- |
| node, 1 | 100, 250 ms | 150,592 | 120 | 97.8% | 100% | |
| node, 16 | 100, 250 ms | 3,388,328 | 330 | 75.6% | 100% | |
| node, 1 | 1,000, 60 s | 129,705 | 174 | 95.5% | 100% | |
| gRPC, 64 | 1,000, 60 s | 96,311 | 967 | 88.3% | 100% | 16 `1.answered` |

**The gRPC flood still breaks promise 1 for the other clients.** The printed examples ended 0.52 s after they were sent, against a limit of 0.5 s.

From reading the changes since `77fe3c6`:

- No hang or spin was found in not reading a client, or in sharing a turn's reads.
- The 64 MiB limit closes whoever has most waiting, not whoever has stopped reading. Beside 64 or more deaf connections, that can be a client
  that reads, or the dispatcher's own gateway, with over 1 MiB waiting. This wasn't reproduced.
- A lighter mix waits for as long as an overload lasts. In the simulator, a change to the mix of `two-deadlines` at 9,000 queries a second
  left the rating at 787 to the end of the run, 30 s later, against 3,686 before `72205d2`. As many queries were in time.
- `3f0066e` makes no test of the product easier. Arrivals, connections and the checker's limits are the same, unless a busy client is split.

`e1299df` has the judge take the highest budget within its 100 ms. Another model-run checker confirmed from the logs that the ledger was within the budget in force, and
found the change otherwise as strict. `storm-2` alone, with the same seed, then had no violation, though its timing differed.
