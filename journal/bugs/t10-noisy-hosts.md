# T10: the rating didn't hold on noisy hosts

- **Found by:** `sim NAME --scale 0.1` for `shaky`, `rough`, `bad-hosts` and `crowded`, and random fault schedules.
- **How it showed:** Windows had 96.5 to 98.3% in time at the rating, and above it 93.7 to 98.9% of the admitted queries were.

There were six causes. Figures are from `sim` at scale 0.1.

| cause | fix | cost |
| --- | --- | --- |
| One of two dispatchers that freezes for 200 ms loses over 1% of a window, whatever is spare | The planner gives a pool six cells, if it is large enough. Four were too few for `shaky` | `peak` at 0.1 costs 0.8% more, and has four more dispatchers |
| A dispatcher that starts has yet to reach the registrars. The reserve took that for a fault, and ignored the next 10 s | It counts only with queries offered | |
| It took the leader's own release of spare machines for a fault too | A loss counts only if the demand then lacks its reserve | |
| The reserve ignored every overloaded second | It takes the admitted queries of one in which over 0.5% of them are late, unless a dispatcher is 40% busy. No reserve cures a shortage of CPU | |
| Starved machines were put back to work when the load needed them | They stay out if their long trips carry over 0.5% of the cell, up to 15% of it, and the rating counts them as parked | more refusals until their replacements serve |
| Above the rating a cell still went for the most answers | While its answers are late, it turns what it scores beyond its part of the rating into margin. It also stops picking the queries that a stall held up to refuse, since those refusals aren't at once | `overload-noisy.yaml` answers 5% fewer |

- **Tests:** `TestTheRatingHoldsOnNoisyHosts`, `TestASmallPoolsAdmittedQueriesAreInTimeWhileSomeHostsStall`, `TestAReleaseOfSpareMachinesHidesNoMisses`, `TestTheReserveAnswersStallsInAClustersFirstSeconds` and `TestOnlyLateAnswersLowerTheRatingInAnOverload`.

## What failed

| try | what happened |
| --- | --- |
| a wider margin alone | `bad-hosts` stayed at 98.9% even at the widest. I had taken its misses for late answers, and half were late refusals |
| count the cell's part of the rating without the machines that it had ejected | it refused load under the rating: 98.3% |
| estimate what the cell scores from the share of queries refused | with two classes it overshot, to 84% of the rated products |
| admit every query that a stall held up | no clear gain |

## `crowded` is open

Its hosts are frozen a sixth of the time, and a query meets them four times. On the first pool, from 15 s on:

| margin, as a share of the usable time | admitted queries that were missed | answers, as a share of the limit |
| --- | --- | --- |
| a third | 4.4% | 86% |
| a half | 2.0% | 84% |
| 0.65 | 1.3% | 77% |

So at the lowest rating that the promise allows, this pool still misses over 1%. Accelerators lose too much by short batches, and the promise holds again long before other types could boot.
The test is `TestKnownIssueTheRatingHoldsOnNoisyHosts`. It also plays `shaky` and `rough` on only two cells, where a long freeze still breaks a window.

`rated-noisy.yaml` is like `crowded`. `overload-noisy.yaml` went from 97.3% of the admitted queries to 98.5% in its first window, and holds after that: `TestKnownIssueAnOverloadOnDistantHostsThatStallBreaksNoPromise`.
