# Searching for panics with real messages in any order

**Problem.** Two panics of the dispatcher were known, and a third had come once under random faults, with no trace. Both known ones needed only valid messages at an unusual moment.
The tests that we had sent damaged frames, or valid ones in the usual order.

## Options

| option | verdict |
| --- | --- |
| Send each kind of frame with a made-up body to a role that has just started | We had that. It missed the early debut, since an empty list of debuts runs no code |
| Record a run, and replay its frames to one role in a shuffled order | Not built. A role's answers change what its peers send next, so most of a replay would be dropped at the first unknown batch or tag |
| Catch panics in the event loop, and close the connection | Rejected. The role would go on with half-changed state, which can give wrong answers |
| **Run a whole cluster, and disturb what each node receives** | Chosen: `test/anyorder` |

Each seed runs controllers, registrars, dispatchers with their gateways, workers, the cloud, a Go client and a stock caller. It plays 60 events: edits, restarts, pauses, partitions, floods, and model servers that slow down, fail, or lose a version.
A node that has just started, and a new connection, have one message in eight disturbed. There are two modes:

- **Delays only.** A connection is held up or broken, and keeps its order. TCP can do that, so scores and single responses are checked too.
- **Any order.** Messages are also shuffled, lost, and replaced by ones that another node got at another time. A few of each kind are kept for that, so rare kinds come as often as common ones.

## Results

| code | runs | panics |
| --- | --- | --- |
| before the two fixes | 48 | 2: one of each known panic, with no hint of either in the test |
| after them, with only Go clients | 800 | 0 |
| after them, with gateways, models' own tensors, old disks and changes of members | 2,000 | 0 |

80 runs of the second row's kind covered 89% of the statements of `dispatch`, 92% of `flow`, 82% of `worker`, and 79% each of `registrar` and `controller`.

**No third panic was found.** It may have been one of the two, since both need only the faults that were being played. Or it was in the comparison of weights between cells, which was deleted at the same time. We can't show either.
The search doesn't reach the worker's client for model servers, registrars' folders, the proxy, or a restore. Those have seeded tests of their own.

## What failed

- **The first runs scored nothing.** The workers said that they were real, and the catalog didn't, so the leader released them all. The test now fails if no query is scored.
- **One seed never ended.** While a confined tenant's part waits for a slot, the policy for shared machines asks to be called again at once. A real dispatcher's turns are paced, so that is only a poll. The test's dispatchers had no pace, and virtual time stood still. They have the real one now.
- **"Wrong scores" in 13 runs of 500 were the test's.** It repeated an ID with another `least_scored` on a gRPC stream, whose caller can tell answers apart only by their IDs. Repeats are now exact copies.
- **The planner's rehearsals take 80% of a run's CPU.** CI therefore plays 12 seeds in each mode. For the last two rows above, we replaced the rehearsal by a constant share of the limit, through `go test -overlay`.
