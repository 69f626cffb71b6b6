# Queries that the model rejects

**Problem.** A call holds several queries, and a model fails a call as a whole. The dispatcher tried each query once more, merged with
others again, and then refused it as deadline-exceeded. Three failures in a row also rested the machine. In virtual time, on 74 machines at
5,000 queries a second (about 85% of their capacity), one bad query in 1,000, 100 and 20 cost 0.46%, 4.5% and 28% of the good ones.

## Who looks for the bad query

| option | outcome |
| --- | --- |
| the worker bisects the call in its slot | Reasoned, not built. Each half that succeeds costs a call's fixed time, one after another, and an accelerator's is a large part of the deadline |
| parts go back to the policy, marked "don't merge" | Reasoned, not built. Every policy, baselines included, would need the rule |
| **the dispatcher splits the call, and sends the pieces at once to the machines that end first** | built: `dispatch/isolate.go` |

Good queries that missed, of about 19,000, by how many ways a rejected call is split. The model holds a slot for 5 ms before it
rejects. These are from `TestOnlyTheQueriesThatTheModelRejectsFail` with those constants changed, before hedging and the limit on calls existed.

| ways | 1 bad in 100 | 1 bad in 20 | extra misses at 7,500 a second, an overload, with 1 in 20 rejected at once |
| --- | --- | --- | --- |
| 2 | 5 | 140 | 3.2 points |
| **4** | 0 | 9 | 4.2 points |
| every query alone | 0 | 10 | 7.3 points |

With rejections that come at once, none missed at 5,000 a second in any of the three. Four ways has the latency of the widest split at little more
than the cost of the narrowest. These calls bypass the policy, so a flood of bad queries lowers a cell's capacity by making its calls small.

## Whose fault it is

The first plan was to go by the status: 4xx is the query's, 5xx the machine's. It fails both ways. A Python server turns an exception that
an input causes into a 500, or closes the connection, and a server may answer 400 to every call while it is broken. So the worker runs
a control: a trial call of the same size, between two attempts at the query alone. That costs a rejected query one call's time. Against the
mock servers, a call of 10 ms gave its `invalid` after 16 to 27 ms.

A server that fails at random can still fail a good query three times around a good trial. So once it has failed a call and then scored
it, its 500s make no query invalid for a minute. The very first random failures can still be misread.

## Joining and leaving

Asking `/ready` isn't enough: a server with a lost device says yes. Trial calls at the start warm a cold server before the dispatcher can
learn a wrong speed from it, and show a limit on size that the catalog doesn't know of. With two of three servers broken under load, all 3,000
queries were answered, and the rating fell from 4,481 to 1,431.
