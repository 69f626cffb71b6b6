# Each experiment draws its own shoppers

**Problem.** A hash put each shopper at one of 200 places, and the versions took runs of places in the order of their list. The newest version was last, so it always got the top places.
In three A/B tests of 10% in a row, the second got every shopper of the first (392 of 392 in the test), and a third arm took all the shoppers of the second while that still ran.
Every answer came from the version that it named, so no check noticed. But the tests' results were wrong: each measured what the last had left behind.

There was a second cause. `rollout --to 10` took the new arm's weight from all the others in proportion, so a running arm of 10% fell to 9%. No way of placing shoppers could have kept that arm whole.

## The invariants

| invariant | kept by | cost |
| --- | --- | --- |
| Only the control, and a version whose weight falls, loses a place | `shoppers.Split.At`, the one function that moves places | 4.6 µs for each set of weights that the leader tries, while a rollout moves |
| An arm's change is the control's, while the control has enough | `Model.aim` | one saved name for each model |
| The weights from before a rollout give the places from before it | both sets are saved | 100 hexadecimal digits for each version |
| Routers draw nothing. They look up what the leader saved | `config.Table` and `VersionFor`, over `shoppers.Place` and `shoppers.Held` | 50 digits in the routes for each version that shares a model, and 200 bytes in each router for such a model |

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Salt the hash with the newest version's name | Each new arm moves the shoppers of every running one |
| Weighted rendezvous hashing | It needs no state, and a rise in one weight moves shoppers only to that version. But it takes them from all the others, and the control's loss moves shoppers between arms too. A look-up costs a hash and a logarithm for each version. The load at a weight could no longer be measured before the weight moves |
| A chain of layers, each with its own salt, that takes a share of what the earlier ones left | Ending an early arm feeds its shoppers to the later ones. The load would have to be measured for each layer |
| Work the places out from the weights, the places from before and a seed, and save no more | When a rollout overtakes a rollback, the new arm's places shift as the old arm gives its own back, although its weight stands |
| **Save each version's places, and move as few as the weights need, in a random order** | |

Two details came from working through cases.

- **A random order alone leaves the groups fixed for ever.** An arm of one place would be an earlier arm over again once in 200 times. So a rollout that starts from a single version also changes the salt, since no shopper then has a place to keep.
  That discards the measured load at each place. The leader measures for about 3 s before it moves a weight, as it always did in a first rollout.
- **An arm that overtakes a rollback would get only the failed arm's shoppers,** since those are the places that are free. So they go back to the control first, and the new arm draws from all that the control has.

The control is saved, not inferred. "The heaviest" makes an arm of 55% pay for the next arm. "The oldest" makes an old version that returns as an arm pay for it.

The seed is a hash of the previous seed and the version's name. So a dry run draws as the command does, and the simulator's random numbers are left alone.

## The upgrade

A model that lists no places has them in runs, and its salt is 0, which is exactly what release 0.4.0 meant. The places are saved with the first move.
`TestTheWeightsThatTheLastReleaseSavedKeepTheirShoppers` compares 4,000 shoppers with digests that release's code gave, in the middle of a rollout of three versions and after its rollback.

## Speed

`go test ./internal/base/config -bench .`, three runs of each in turn on a busy host, with three versions in each model:

| | runs of places | saved places |
| --- | --- | --- |
| a look-up, 1 model | 26 to 30 ns | 16 to 18 ns |
| a look-up, 1,000 models | 34 to 37 ns | 21 to 29 ns |
| building the table for 1,000 models | 1.7 to 3.4 ms, 1.07 MB | 2.5 to 4.6 ms, 1.28 MB |

A look-up is now an index into an array, where it was a search of the weights.

## Weights that leave their goals and return

An independent record restored a three-armed test while only one arm had machines. The weights came back in two steps, and 47 of 120 shoppers ended in another arm. A canary of 0.4.0 that lost its machines in the upgrade was drawn anew too. Drawing depends on the way that the weights take, so a model now saves its places whenever the weights leave the operator's goals. The same weights give those places again. That replaced a special case for old formats.
