# When a rejection makes a query invalid

**Problem.** `invalid` tells a caller that its query is at fault, so a wrong one is a wrong answer. Two tests of known issues showed good queries that got it:

- Every machine of a version was sick, and answered from a cache. Each passed its control, which was rows that it had scored, or scored another caller's repeated query.
- Two machines rejected the same few good queries. A third was asked only within a ration, which bad queries used up, and only with time to spare.

Both came from one habit: when the evidence ran out, the verdict was `invalid`.

**The rule.** A query is `invalid` only if three machines have rejected it, or all that its version is known to have, and one of them has since scored a control that no cache can have.
Anything else is a `model error`, which has the model's reason too, and claims nothing. `dispatch/verdict.go` has the rule, and `oipbackend/control.go` makes the control.

Neither half is enough. A sick pool has three machines that agree, and two machines that are sick for a few queries pass any control.

## A control that no cache can have

| option | outcome |
| --- | --- |
| a later query of another caller, as before | It may be a cache hit. To know that it is new, a dispatcher would have to remember every row of every query, and an idle cluster could confirm nothing |
| a random shopper or product | Reasoned. An ID outside an embedding table is just what trips a CUDA assert, so each bad query could break a server |
| the shopper of one scored query with the products of another | Reasoned. Nothing shows that the pair is new, and with one shopper it never is |
| the same rows in another order, or repeated | Reasoned. That defeats a cache of responses, and not one of rows |
| the trial batch with changed values, where nothing has been scored | Reasoned. A dispatcher that restarts during an outage would blame every query, if the trial's one product still works |
| **scored rows, with every float moved away from zero by under 1/2048 of itself, and under 1/8** | Built. A cache of scores must have every input in its key. A float that is used as an index still rounds and truncates to the same one |

The worker makes the change, on the request that it is about to send. Only it knows whether the model gets a ranking query's features at all, and in what type.

## What it costs

- A model with no float input never gives `invalid`. Its bad queries are model errors, which count as misses.
- A bad query takes three calls and a control, where it took two and seldom a control.
- The first bad query in a cell that has scored nothing is a model error.

The control's cost shows in the tests of tenants, on two machines that take 35 ms to reject a query, with a deadline of 250 ms. Each figure is the worst and the mean of 24 seeds, in virtual time.
The first column is a tenant with one bad query in 200. The second is a bystander, while another tenant turns to sending only bad ones.

| how the control is scheduled | the tenant's own queries answered | the bystander's in time |
| --- | --- | --- |
| before: seldom needed | 0.989, 0.997 | 0.999, 1.000 |
| in the tenant's share of the slots, and billed to it | 0.983, 0.993 | passed its four seeds |
| the same, not billed | 0.985, 0.994 | passed its four seeds |
| beside the second try, outside that share, within a ration | 0.989, 0.995 | 0.972 in one of four seeds |
| beside the second try, only for a sender whose queries had been sound | 0.989, 0.995 | 0.957, 0.997 |
| **after the last rejection, outside the share, on the witness that is free first** | 0.988, 0.996 | 1.000, 1.000 |

The last row counts a bad query as answered if it got the model's reason as a model error, which adds about 0.001. The other new rows count only `invalid`.

**The first test then failed on one seed, at 0.9888, and was briefly changed to count those model errors.** That hid the cause. Most of the tenant's losses were good queries, refused just after the bad one ended.
Its next 16 queries paid for the 200 ms that had been wasted, and each then looked risky enough for a batch of its own. Now as many queries pay as had been sound before it, up to 64 (`retry/sender.go`). The total is the same.

| over 24 seeds, counting only `invalid` | the tenant's own queries answered | the bystander's in time |
| --- | --- | --- |
| 16 queries pay | 0.9875, 0.9952 | 1.000, 1.000 |
| **up to 64 pay** | 0.9965, 0.9981 | 1.000, 1.000 |

**A wrong guess.** Running the control beside the second try looked free, since it shortens the verdict by a batch. But a tenant that has just turned bad then holds both machines at once, and the bystander pays.
After the last rejection the tenant's slot has just come free, so the control needs no limit of its own.

## Knowing that all have been asked

With fewer than three witnesses, the version must be known to have no other machine. That is the test that a lone machine already had: no other was seen in the last minute, and every dispatcher is in reach.
A new test paused the well machine of three, in two cells, and a good query was still invalid. The first cell had passed it on, and the second took that to mean that the first had asked all of its own. A cell now says if it hasn't (`wire.StrikeRejectedBySome`).

## What went, and what stayed

The dispatcher no longer follows each machine's latest scored and failed batches, waits for a later batch in place of a control, or lets a control's rows expire.

The rationed hearing of up to five machines stayed. Any fixed number of witnesses can be sick for the same few queries, and the hearing is what shows up three of five.
If every machine that is asked rejects a query while it scores new rows, nothing tells that from a model which doesn't know the query's product. The query is then `invalid` by the model's own account.
