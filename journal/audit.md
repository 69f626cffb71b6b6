# An independent check of the promises

`test/audit` is a second checker, with its own rig, load and judge. It was written and run by models that wrote none of the product, and
read neither `lab/check` nor `lab/load`. It needs Linux, `ip`, `ss` and `strace`, and leave to make network namespaces.

    go run ./test/audit                        # a self-test, then 92 cases
    go run ./test/audit --cases disk --seed 2  # some cases
    go run ./test/audit faults.record          # records from bench or sim

## What is promised

| promise | under faults | checked as |
| --- | --- | --- |
| 1 | One response for an ID within 5 s, by any protocol or dispatcher, under any fault, and none on the wire after the end. A generated ID is refused whenever it comes back | `1.one-response` |
| 1 | An outcome within two deadlines. "Duplicate" means that another copy has the ID, and gets its response | `1.answered`, `1.accepted`, `1.no-response` |
| 1 | Every score is right and in order, for the inputs as sent, from the one version that the answer names | `1.right-scores`, `1.model-version` |
| 1 | From the manual: a query reaches the model and version that it names, a shopper stays with one version, and a rollout ends on the versions asked for | `1.model-version`, `one-version-a-shopper`, `weights` |
| 1 | A query that the model rejects gets the model's reason, and no other query fails for it | `1.rejected`, `1.bystander`, `1.accepted` |
| 1 | The library ends a query itself only for a fault that had just hit its dispatcher, for want of any dispatcher, or for a played or witnessed stall of half a deadline. Stalls may end 0.1% at most. No connection breaks otherwise | `1.local-outcome`, `library`, `1.connection` |
| 1 | It says `unavailable` only if the ID was sent twice, or a fault kept it from two registrars, and never of a generated ID | `1.unavailable` |
| 1 | A stock request that has waited out a partition on an open connection isn't accepted | `1.held-up` |
| 1 | A malformed or oversized query gets an error. Neither it nor a client that stops reading harms other queries | `1.malformed`, and every other clause |
| 2 | At or below the rating, 99% are in time in every 10 s, by queries and products, and for each class, client and size quartile | `2.queries`, `2.products`, `2.group` |
| 2 | A fault, a change of classes or strong noise excuses 10 s. Graceful restarts, long notices, new pools, budgets and witnessed stalls excuse nothing | the same |
| 2 | Load up to a fixed demand counts as within the rating, but for 20 s and a boot after a setback. A machine that it needs goes only if replaced, failed or cut, and one that still answers has not failed | the same, and `2.released` |
| 2 | A tenant within its share keeps its 99% in a flood, and has IDs of its own | `2.tenant`, `1.accepted` |
| 2 | Above the rating the excess is refused at once, and goodput stays at 97% | `2.shedding`, `2.goodput` |
| 2 | The rating follows lost or slowed capacity within 10 s, and is at least 80% of the healthy limit, less played delay, or 60% with huge queries | `2.over-rated`, `2.under-rated` |
| 2 | From the manual: generated IDs are served without registrars, machines that were slow come back, slow ones keep a rating, and one query crashes two servers at most | `in-time`, `cured`, `slow-is-not-dead`, `fatal-query` |
| 3 | A version has one content, through empty, old and damaged disks. Numbers only rise. Dispatchers use only saved versions, and never go back | `3.one-content`, `3.versions-rise`, `3.saved`, `3.no-older-use` |
| 3 | Damage is noticed. Controllers that lack a version that was used save nothing until they are restored | `3.damage`, `3.lost-versions` |
| 3 | Without a majority nothing is saved. An acknowledged change lasts, no earlier one undoes it, and one that was refused never appears | `3.majority`, `3.latest-change` |
| 3 | Controllers that all restart need no operator. No process ends unasked | `stuck`, `crash` |
| 4 | No version is over its budget, and no rent takes the ledger over it: not by a deposed leader, nor after a lost reply | `4.version`, `4.ledger`, `4.rented-twice` |
| 4 | A cut is met, and an orphan released, within 10 s while the cloud answers any controller that has a majority | `4.cut`, `4.orphan` |
| 4 | On a cloud with habits, minimum bills count, a cut is called pending until it is met, and only earlier requests land meanwhile | `4.cut`, `4.ledger` |

The self-test plants a violation of each of the judge's clauses in a clean run, beside near misses that must pass. `in-time`, `cured`, `slow-is-not-dead`, `fatal-query`, `3.damage`,
`one-version-a-shopper`, `weights`, `3.lost-versions`, `stuck` and `crash` are assertions of the cases. The cloud's rate limits, its spot price and the EC2 provider aren't checked.

## How it checks

Each case has a process, a network namespace and a witness of its own. It starts a cloud, three hosts, three registrars, 3 or 5 controllers and
1 to 8 dispatchers by their role commands, with 37 or 73 workers. Poisson load at 85% of the rating (about 860 queries a second on 37) goes in equal
shares through two Go clients, REST with JSON and binary tensors, and gRPC calls and streams. 3% of IDs or more are sent again by any of these,
from 0 to 4.7 s later. Stock clients probe readiness as a balancer would, and retry once if not accepted. The ledger is read from the cloud's file.
The deadline is 250 ms.

- The `model-` cases have 12 workers in front of the audit's own model servers. Each score depends on the version, and on every bit of an FP64 feature.
- In the `rollout` cases each simulated version has scores of its own, so an answer from two would be wrong. In `proxy`, no dispatcher's fault excuses a late answer.
  In `tenants`, each flooding query has the ID of another tenant's.
- The `bench-` cases have `larkspur bench` play a scenario, and judge its record. Only a record shows a reply that the Go client drops.
- The blips and `held-up-stock` really lose packets, by routing them into a dead end. A proxy wouldn't do: its own kernel would answer
  the dispatcher's keepalives, so that no partition could be seen.

| grade | meaning | passes |
| --- | --- | --- |
| violation | a promise was broken | no |
| void | the case shows nothing: a timing clause was missed only while the audit or a dispatcher waited for a core, or the case never reached the state that it tests. Run it again with a lower `--parallel` | no |
| edge | a stock client had no answer in time from a dispatcher that was frozen or cut off from it, or had one after a partition of under 2 s, which TCP's probes can't tell from an idle connection | yes, and is counted |

No second response passes, whatever the fault. Edges are still against the letter of promise 1.

Where the promises leave room, the judge reads them so:

- The 0.1% counts the outcomes that the library gave in stalls. Those of a played fault are counted apart, as one kill ends more in a run this short.
- After packets were lost, a connection counts as cut for as long again and 0.25 s, since TCP backs off. A lost way to the registrars may take 1 s to find again.
- A machine's recovery, and the end of a delay, may take 10 s to reach the rating. After a delay on workers, the time to recover includes a boot even if nothing was rented.
- A stock copy counts as sent once it has an open connection.
- The budget rules a demand out if the best pool that it buys, rated at the first pool's share of its limit, falls short.

It can't see that a disk was synced. All of it is on one host, and stock clients use no TLS.

## The first full run

[audit-rerun.md](audit-rerun.md), [audit-subsets.md](audit-subsets.md) and [audit-rollouts.md](audit-rollouts.md) have the later ones. [audit-probe.md](audit-probe.md) tries models whose rows depend on each other.

Seed 7741, eight cases at a time on a busy, shared 32-core machine, 7.4 minutes in two parts: 23 cases at `a9d2778`, and 45 at `9e29df9`.
**It failed: 13 violations in two cases, 3 void answers and 5,074 edges. No ID had a second response, no score was wrong, and promises 3 and 4 held.**

- `stutter-lasts`: a dispatcher that ran for 10 ms in every 100 gave its machines away, took them back 10 s later while it still stuttered, and
  kept them for 6 s. 70% were in time in that window, and 92% in a second run at `577a229`.
- `zone-killed`: the audit's own balancer sent queries to a dead gateway. With that mended, the case passed.
- The void answers came 502 to 514 ms after they were sent, against a limit of 500, just as a dispatcher was cut off.

In that second run, on a busier host, the first second of such a stutter also broke promise 1 in three cases: 35 late answers to stock clients, and 28 queries that the
Go client ended itself. Side by side on one host, `54b0cdd` had 169 such late answers and 53 such outcomes, and `ea6c255` 21 and none.

Eight cases ran again at `b9d3218`, on a starved host. `stutter-lasts` had every query in time where promised. The first seconds of a stutter still broke
promise 1, with 303 late answers and 198 local outcomes, and one client had 98.8% in `stutter-then-restart`. 414 more late answers were void, 30 of them in `dispatcher-alone`.

Earlier runs found these, which were then changed in the product:

| case | clause | what happened |
| --- | --- | --- |
| seven, without a fault | `1.connection` | Gateways closed idle REST connections after 1.25 s, under clients that were just reusing them |
| `dispatcher-alone` | `1.answered` | After a pause of 3 s, the backlog on new connections was worked on, and made 1,440 later answers late |
| `stutter-then-restart` | `2.queries` | No gateway was ready during a graceful restart, as the other had stalled some seconds before |

### The cases find what they are for

Six of them were also played against release `ea6c255`, with the rig fitted to its flags and files (seed 303).

| case | what `ea6c255` did |
| --- | --- |
| `blips` | 218 second responses |
| `held-up-stock` | 125 second responses, and 121 requests accepted after over 2 s behind a partition |
| `retried-change` | an earlier budget undid a later one |
| `too-many-old-disks` | it went on saving, and gave versions two contents |
| `zone-killed` | 3.5% in time where promised, under an unchanged rating |
| `generated-ids` | generated IDs weren't served without registrars |

The judge and the product's checker agreed on whether each of 17 records from `sim` passed. Four didn't.

## What earlier checks found

Up to release `ea6c255` the judge let two things pass: a second response after a Go client that could ask no one had ended the query, and a
miss while the host was starved. Each allowance had been added after a failure, and a later independent check judged the first to be a loosening.
Promise 1 now lets such a client say `unavailable`, so both are gone.

| commit | seed | cases | violations | second responses that were let pass | edges |
| --- | --- | --- | --- | --- | --- |
| `6da534f` | 4177 | 36 | 0 | 97 | 3,557 |
| `9bdbdfe` | 52817 | 42 | 25 | 41 | 2,931 |
| `c715472` | 73309 | 42 | 85 | 47 | 3,692 |
| `ac5c238` | 73309 | 42 | 1 | 68 | 3,438 |
| `7ce854d` | 73309 | 42 | 0 | 72 | 4,019 |
| `75ecddb` | 73419 | 46 | 0 | 40 | 3,081 |
| `77fe3c6` | 60611 | 46 | 0 | 36 | 2,678 |
| the same with `LARKSPUR_DATAGRAMS=true` | 60611 | 18 | 0 | 35 | 2,370 |
| `682da0c` | 730519 | 46 | 4, from a mistake of the judge's | 38 | 3,028 |

The first check found these, and each was then changed in the product:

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

The third found that with 30% of IDs resent, copies took machine time (89% in time), and that a lone cell which kept stalling kept its machines (75%).
The fourth found three causes:

| cause | what happened | since |
| --- | --- | --- |
| `e5ead14` | While repeats were common, a dispatcher without machines passed a query on, and also queued it without rows. Two dispatchers crashed, and a client behind a standby had 8% in time. In virtual time it also gave wrong scores and leaked queries. It was found by reading, before the run | fixed in `ac5c238` |
| a mark that was outbid | An ID was predicted 4.2 s after a local outcome, and 3 s after that client first had a way again. A mark that finds the key held is dropped, and the holder may give the key back | `7ce854d` asks again every 50 ms. The docs admit the gap between asks, which the audit still calls a violation |
| a split vote | An ID won at two registrars while the third was cut off. Then that one healed, and another was cut. A second client lost its dispatcher, and its ask met one grant and one hold. With no verdict it responded, though it reached a majority | **open at `7ce854d`** |

The fifth:

| what it found, all under promise 2 | shown by | since |
| --- | --- | --- |
| A gateway's answer waited with a crowd of claims. 41% of refusals took over a quarter of a 60 ms deadline, against none before `e8e4eb7` | virtual time, at 4,000 queries a second after one burst | fixed in `e7c5f48` |
| A stuttering dispatcher gave its machines away, but its gateway still said that it was ready: 98.3% in the worst window | `stutter-lasts`, seed 11, at `d8fe1d7`, on six busy cores | fixed in `fb5aa12` |
| A dispatcher that had stalled turned machines away for over 10 s after it was well, even when their own was stopping or cut off: 92.7% and 70.9%. In virtual time the cut lost all load for 16 s | `stutter-then-restart` and `stutter-then-cut`, seed 12, at `96e837f` | fixed in `fb5aa12` |

### Starting workers in turn

`caba09e` changed the harness after `reclaim` failed on separate hosts. It leaves load, notices, kills, budget and checker as they were.
But the test isn't quite as strict, and machines no longer serve exactly `boot` after their rent:

- Of 50 on a 4-core host the last starts 1.5 s late. The delay has no bound: 900 on one 8-core host take 13.5 s.
- The ledger still has them booted on time. That is harder on the product under `2.under-rated`, and easier under `2.over-rated`.
- Dispatchers now meet at most 33 new machines a second from such a host. The whole wave took 1.3 to 2 s before, so the mean rate is
  about the same, but no real run tests a simultaneous one. The simulator does, and charges no CPU for it.
- The workers' hosts rose by a core-second and the dispatchers' by 0.2 to 0.3, which points to the harness. Pacing eases both, so a pass
  with it doesn't show that the dispatchers had no part.

### Changes to how the product is tested

| change | verdict |
| --- | --- |
| A machine's process starts during its boot | Stricter than starting them in turn. The machine and its credit begin when the ledger says |
| A worker's first dial waits up to 1 s | The product's own choice, and its own loss. But no run has a whole wave dial at once, except in a failover |
| A cell keeps to a few hosts | **Easier.** Figures with it can't be compared with earlier ones, and should stand beside those of `--scatter` |
| `first_back_s` | **Looser** than `recovery_s`, as it overlooks a relapse after 0.5 s. `recovery_s` is unchanged, and is the one to hold to a goal |
| Tests that were edited | None has a looser limit, and four have tighter ones. The checker and the scenarios are untouched |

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

At `682da0c`:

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
- It looked at the budget only 100 ms before and after a rent, and so missed one that was in force for 50 ms between.
- It found workers by the spec in their arguments, which a replacement lacks, so for a time none could be harmed.
- Three things were changed after a case had failed. The balancer now drops a gateway that has been dead for 2 s. A connection counts as cut until TCP has
  tried again. `model-slow` compares the rating with that just before the slowdown, since the audit's own server ran at 80% of its profile, and that server is a tenth quicker.
- Eleven cases in one session got one share of a busy host between them, and waited for a core for a third of the time. Each now has a session.
