# A new version's first queries, on servers that others share

**Problem.** A version passed its trial batches, and crashed its server on any real query. It was on two machines or more before it got one, so it took them all, and their other models with them.
With 12 machines in three cells, in virtual time, it reached all 12.

**Invariant.** Where versions share a server, one that has scored fewer than 10 queries runs on one machine at a time, and on none once a server has gone down under it. That time is its *debut*.

| option | outcome |
| --- | --- |
| load one copy, and no more until it has scored | reasoned. A model that gets no query would stay on one machine, and then need a load to meet its first burst or a kill |
| load every copy, and let only one serve | reasoned. The cell would admit by one machine's capacity. A model whose queries all need two machines would be refused for ever, and never proven |
| send the new version copies of the old one's queries | reasoned. A first version has none, and a new one may take other tensors |
| **every copy serves, and the gate holds the version's batches while another machine runs one** | built: `dispatch/debut.go`. No machine is special, so none needs replacing. Under load the second batch has 10 queries, so the debut lasts about two batches |

That is a rule for one cell, and a pool with one machine in each zone has three. So the leader's orders name one cell for the debut, and the others pass their queries there.

The first design told the other cells of the outcome only through the leader. That takes a summary and a round, up to half a second, in which one cell has all of the model's load. Dispatchers now tell each other, as they do of fatal queries.
Two new models were sent 80% of the limit from their first instant, in three cells. One had 307 of its first window's 117,174 queries refused, and the other none.

Nothing is saved. A new leader finds the proofs in its predecessor's orders. With no leader for 2 s, each cell holds its own debut, or a lost cell would leave the version unserved.
The cost is one comparison for each part of a real model's query, and 24 bytes for each version in a cell.

## Blame must be exact

A barred version serves nowhere for a minute, so a wrong verdict now costs more than a copy. In a new cluster every version is untested, and the worker blamed all that were busy.
It now runs one untested version at a time, notes who was busy at the first failed call, and starts no untested job until it knows whether the server lives.

## What real processes showed

With no canary, a rollout is *done* as soon as the weights have moved, which is before the first query. Nothing rolled it back, so the model had no version, and the retry a minute later took a second server.
A finished rollout is now rolled back if its version is barred. The old version is still loaded then, since it lingers for 3 s.

## A proven version that begins to crash

One crash can't be told from a kill, and two can't be told from a fatal query and its retry. Barring a proven model for either would turn it into an outage.
So a crash only takes the proof away (`dispatch/relapse.go`). The version runs on one machine of each cell until it has scored 10 more queries, and the third crash in that time bars it. Only a batch that was sent after the last crash counts, so one fault that takes many servers is one crash.

In virtual time, a version on 12 machines in three cells began to crash on every batch. The table has its crashes within a run of 15 s, for three seeds. These machines come straight back, where a real worker would give the version up at its second crash.

| load, as a share of the limit | before | each cell counts by itself | the cells tell each other of each crash: built |
| --- | --- | --- | --- |
| 80% | 81 to 84 | 13 to 15 | 14 to 15, on all 12 servers |
| 10% | 79 to 83 | 12 to 15 | 9 to 13, on 8 to 10 |
| 1% | 88 to 89 | 11 to 12 | 7 to 9, on 6 or 7 |
| 0.1% | 77 to 82 | 8 to 10 | 6 to 8, on 5 to 7 |

A cell tells the others its count, and they take the greater. Adding the counts up would bar a sound version when three cells lose a server at once.
One kill at 80% of the limit cost a sound version no query.

A sound version is caught in all of a bad neighbour's crashes. So two versions in a relapse never run on one machine at once, and a second or third crash counts only against the version whose call failed first.

## What is left

- "One server" can't be met for a busy version. At 80% it had reached 3 to 7 servers within 2 ms of its first crash. That is a known issue, and a process for each version prevents it.
- The leader doesn't hear of a proven version's bar, so it neither lowers the rating nor rolls back. It acts when a worker gives the version up.
- A worker that dies with its server bars nothing, since a reclaim looks the same.
