# Sharing a pool among tenants

## The problem

The policy has one queue, and refuses whoever comes when it is full. So a flood from one team takes the others down with it, and then changes the plan for all of them.
In `tenants`, with no rule, `web` had 33% in time in its worst 10 s, and the leader rented 19% more and later released it.

## The options

All sit in front of the policy, so that it needs no notion of tenants. A queue for each tenant inside the policy was not built: a query can wait only about 15 ms, so the decision is to admit or refuse, and order gains little.

| rule | admits a query if |
| --- | --- |
| quota | its tenant's token bucket, which fills at its share of the rating and holds 36 ms, has tokens |
| quota, and lend by the queue | the same, or else the policy's queue is under half full |
| **ideal fair server** (`internal/serve/share`) | its tenant's backlog is short, in a simulated server that runs at the rating and serves backlogs by weight |

The first two were this, in place of `Pool.Admits`:

```go
a.tokens = min(rate*a.Share*0.036, a.tokens+rate*a.Share*elapsed)
if a.tokens > 0 {
	a.tokens -= work
	return true
}
return lend && pressure < 0.5
```

Each row is one run of `larkspur sim FILE --scale 0.03 --seed 7`. The shares are those of the worst 10 s, for a tenant that stays within its share.

| rule | `tenants`: `web` in time | `bulk`'s part of the spare | $ a billion | `extra/tenant-floods`: `app` in time | products in time |
| --- | --- | --- | --- | --- | --- |
| none | 33% | 166% | 534 | not finished | |
| quota | 100% | 0 | 458 | 100% | 181 million |
| quota, and lend by the queue | 58% | 125% | 462 | 61% | 210 million |
| **ideal fair server** | 100% | 104% | 449 | 99.99% | 204 million |

A quota wastes what is spare. Lending by the queue keeps that queue standing, and the policy answers a standing queue by shortening it, which refuses everyone.
The ideal server lends only up to the rating, so the policy sees what it would see at rated load. It also divides what is lent by weight, and not by who sends most.
It costs 7 ns a query, and allocates nothing (`go test ./internal/serve/share -bench .`).

## What each part gains

| without | run | result | with it |
| --- | --- | --- | --- |
| leaving floods out of the plan | `tenants`, as above | rents 19% more, releases it, and costs $492 a billion | $449 |
| leaving urgent queries out of the plan | 200,000 a second with 8 ms deadlines, at scale 0.1 | the rating falls to 0, and `web` to 71% | 100% |
| batches of the usual length for long deadlines (`Query.Slack`) | `bulk`'s flood with the stalls of `rough`, at scale 0.1 | `web` has 98.0% | 99.4% |
| a higher price for short deadlines | 400,000 a second with 12 ms deadlines, at scale 0.03 | `web` has 99.92% | 100% |

On quiet hosts `Slack` gains nothing. The price has a cost too: during such a flood fewer products are scored, 87% of the rating against 91%.

[Mild floods](bugs/t05-mild-floods.md) has the later changes to the rule, which replace what this entry says of bursts.

## What failed

- **One depth for all times.** A backlog of 80 bursts, drained more slowly whenever the real queue was over half full, refused 0.6% of a load at exactly the rating on 37 machines, where the policy alone refused none.
  A depth four times larger cured that, but on 15 machines it is half a second of work, and the start of a flood cost `web` 1 to 6%. So an account now loses its burst once it is clearly over its share while the pool is short.
- **Shedding senders whenever the cell refuses.** The rule's own refusals kept it on after an overload, and the next 10 s had 97.8% in time. It now also needs more load than the cell can score.
  In an overload from even clients it still costs up to 0.7% of the goodput.
- **A gateway's CPU by count of queries.** It shed the tenant with many small queries for another's large ones. A body's bytes now count.
- **Leaving out every tenant that is over its share.** With equal weights, the main tenant is over its share all day, and the plan would follow the others' mix. Only refusals mark a flood.

## What is left

- On 8 machines, where a query of 10,000 products takes the whole cell for a deadline, a flood of them costs `web` 3%.
- A flood with deadlines of 12 ms or less misses many of its own queries after they are admitted, which breaks `2.shedding`. The other tenants lose nothing.
- A flood of tiny queries is within its share, so the rated mix follows it, and the rating in queries a second rises while it lasts. The rating in products, and the pool, stay the same.

## Weight 0 while time is spare

The checker first took any flood of more queries than the rating for an overload. Once it compared machine time, a tenant of weight 0 was seen to lose queries
at 89 to 95% of the rating. Its backlog drains only while no other stands, and it had no burst with which to outwait the others' busy spells. It now has one
until the pool is short. For patient queries that is capped at the depth of a whole share, since they stand in the real queue.

Simulator, a rating of 6,019 queries a second, with 4,800 from other tenants, one run each. Those had 100% in time throughout.

| the flood of weight 0 | in time before | after |
| --- | --- | --- |
| 15,000 a second of 10 products, due in 60 ms | 98.2% | 100% |
| 150 a second of 1,000 products, due in 2 s | 95.9% | 100% |
| 250 a second of those | 85.5% | 100% |
| 330 a second, which is just over the rating | 76.0% | 98.4% |
