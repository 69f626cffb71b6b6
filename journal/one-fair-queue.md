# One fair queue for a cell

## The problem

Four things divided a cell's machine time: `share.Pool` among tenants, the same among senders, `share.Rating` with a ramp in `flow` for short answers, and yielding among shared models.
Each had an estimator of its own, and all but the senders' measured load against the rating. So a wrong rating became refusals. With a rating of a tenth of the capacity, two tenants that the cell had room for were answered 26% and 12% of the time.
A right rating wasted time too. Two machines are rated at about 65% of their limit, and a mild flood beside a calm tenant left 53% of all queries in time, where they could answer 97%.

## The design

Package `fair` keeps nested accounts: version, tenant, sender. Admitted work is debt, and debts are paid by weight at the capacity that the cell has measured. One score, from the debt and the length of the real queue, says who is cut and who is refused. Its package comment has the law.
It costs about 80 ns a query on a busy host, and allocates nothing.

The policy still decides whether the work ahead leaves a query time. It is told only the query's standing, and whether its tenant's lists are being cut.
A queue for each account inside the policy, with waiting queries pushed out, was not built. A query that has waited can't be refused at once, and in a small cell most of the work is running and not waiting.

## Results

All figures are single simulated runs, against `7b7934f4`. They were taken while the design was settling, so a later rule may have moved them a little.

| run | before | after |
| --- | --- | --- |
| 30 random floods by a tenant, on 2 to 80 machines, and six other overloads: products scored in time | 70.9% | 79.6% |
| `overload --scale 0.02`: queries in time; products | 77.1%; 75.5% | 77.4%; 75.5% |
| one sender floods with lists of 5,000: the others' worst 10 s | 98.3% | 98.5% |
| a surge to 1.2 times the rating with short answers, on a pool of $20 an hour: answered in full | 73.7% | 91.8% |
| 20 shared models at 1.45 times their rating, least 0.6: answered | 97.8%, breaking two clauses | 99.5%, breaking none |
| 8 shared models at 1.2 times, least 0.6: answered; in full | 98.7%; 79.8% | 99.7%; 75.2%. Both break `2.shorten-first` |
| `mild-flood`: in time | 94.0%, breaking two clauses | 96.9%, breaking none |
| a flood of one of twelve shared models: in time | 97.8% | 98.3%, but **a quiet model had 98.6% of its products**, where all had 99% |
| four clients overload a small pool 1.6 times: queries in time; products | 85.8%; 83.0% | **83.8%**; 83.1% |

Of the first 80 random schedules from seed 9000001 that have one fault at a time, 14 broke promise 2 before, and 10 of those broke `2.shorten-first`. Only 5 of those 10 were played again, and 2 now break nothing.
Three broke a clause that they hadn't: one had 94.7% of its products in a window, in another a model had 96.3%, and the third was rated just under 80%. The build had other changes too, so the cause isn't known. The 66 that passed weren't played again, so there is no new rate.

## What each rule gains

| rule | without it |
| --- | --- |
| A debt is never paid more slowly than its share of the capacity | A calm tenant had 95.8 to 98.8% in four small pools. Nearly every query that it lost was judged as over its share |
| The surcharge on a full queue, for those well in debt | Light senders had 80.6% beside a flood, against 98.4% |
| A burst is at least 14 times the variance | With 6, a calm shared model had 98.7% |
| The harm to calm tenants marks the leader | On two machines a calm tenant had 96.5 to 98.2% of its products, against 98.6% or more |
| A tenant stays over its share for 100 ms after a refusal | Beside queries that each fill the cell, the calm tenant had 98.7%, against 99.5% |
| The lull | A tenant had 98.7% in the window after its own flood |
| Less evidence, and no lending, while most shared versions are overloaded | 20 models at 1.45 times their rating had 92.1% answered. The small ones were never seen to be in debt, so they were refused with whole lists |
| Cuts begin at a score of 1.8, and not 1 | The same products were scored, but 24% of the answers were whole, against 55% |
| Lists go to their least for 250 ms after a refusal | `2.shorten-first` had 98.0 and 98.6% in two runs, against 98.7% and over 99% |
| Senders are refused only during a flood | Four slots missed 70 queries after 25 overloads, where 25 are allowed |
| Senders' rare, huge queries go first | `overload` had 75.4 to 76.2% of its queries in time, with the same products |
| Light senders are favored | They had 74 to 96% beside a flood |
| Senders aren't refused while machines are parked | Weak hosts answered 50 to 59%, where 60% is required |
| An urgent query of the leader always borrows | A flood with deadlines of 8 ms missed 1.4 to 7% of what was admitted |

## What failed, or was guessed wrong

- **Slowing the ideal server when the real queue is long.** It is the obvious way to find the true capacity, and it puts calm tenants in debt. Only those already in debt may pay for a long queue.
- **Charging the leader 20 to 60 times the work that calm tenants lose.** It changed nothing, since they were losing to their own false debts.
- **Telling a general overload from crowding alone.** A shared cell at its rating is as crowded as one that is held in an overload. Smoothing the load over 300 ms cured the overloads, and took calm models from 97.8 to between 84 and 96%. The median version's demand tells the two apart.
- **The weighted max-min level of the versions, in place of that median.** One flood among twelve models brought the level down as far as a general overload does.
- **Refusing senders only for 100 ms after the policy had refused.** The two took turns, and `overload` broke `2.shedding`.
- **A tighter limit of crowding once the cuts are exhausted.** `2.shorten-first` fell to 95%.
- **Charging a tenant 30 times the work that it misses.** It isn't needed beside the rule for urgent queries, and a miss shouldn't tighten admission.
- **Counting every query of a sender three times.** `overload` had 78.0% of its queries in time, but where sizes are 10 and 40, the larger bore nearly all refusals.
- **Refusing a sender on its debt alone.** A real server that was far faster than its profile had a lone sender refused while it stood idle. A real queue must form first.
- **The first detector of floods forgot them at every tick,** so a third of a flood was admitted blindly. Tuning hid that for six settings, and the package's own test of senders found it.

## Counts

| | before | after |
| --- | --- | --- |
| rules that divide a cell's machine time | 4 | 1 |
| places in admission that read the rating | 4 | 0 |
| places where the cell refuses for want of machine time | 3: the share, a standing queue, the policy | the same 3 |
| cases in `flow`'s `hasRoom` | 10 | 10 |
| constants in `share`, `fair` and `flow`, by `tools/countconsts` | 147 | 126 |
| their lines | 3,615 | 3,388 |

The count of constants fell by only a seventh. The first law had a dozen, and each further one was needed by an existing test. [ablations.md](ablations.md) has the mechanisms that were switched off, and `one-fair-queue-before.patch` brings the earlier design back.

## What is left

- Priorities are still shed at the gateway, by a loop of their own. The accounts can nest one level deeper, but a query's priority doesn't reach the cell.
- `flow` keeps two rules of its own for a wait that is too long: `wasHeldUp` and `isStale`. The first was tried with the host's sixth of the deadline, but a policy may not import the host's gate. The second judges the head of the queue, and not the query.
- Wariness reads the rating, to know how much goodput it may turn into margin. It never goes under 80% of the measured capacity.
- `share.Fits` stays. It bounds memory and connections, which are held and not served.
