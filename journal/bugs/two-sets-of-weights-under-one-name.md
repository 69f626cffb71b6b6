# Two sets of weights answered under one version's name

**Found by** a reading of [an earlier fix](answers-named-another-version.md), which left both cases. They need a server that names no version.

| how it showed | cause | fix |
| --- | --- | --- |
| Two workers with one `--model-version` and different weights both answered under it | Nothing compared machines | Each worker brings its answers to up to four fixed requests, and the cells tell each other of them. While two of a version's differ by more than rounding, its machines answer as `(unknown)` |
| A reload that changed only the scores of real inputs kept the old name for good | The fixed request has made-up values | Where the operator has named the version, the worker also repeats eight recent callers' requests, in turn |

**Rounding.** Hashes were tried before, and undone, since equal weights round differently on two machines. The values are now compared, with 0.2% allowed on one type and 5% between types. Those figures are judged, and not measured. A value near 0 is measured against the output's usual size. With under four values that was first taken as 1, and an independent tester's click rates of 0.001 and 0.0025 passed for equal. It is now their largest, and at least 0.02. Integers count where a model gives no other numbers.

**Randomness.** Only outputs that come twice alike are compared. A repeated request counts as changed only once its new answer has come five times.

| option | why not |
| --- | --- |
| the first machine keeps the name | Two cells, or one that restarts, would each have their own first |
| put the values in the signature | Each machine that rounds in its own way would get a queue of its own |
| keep only the quickest caller's request | Tried. An independent tester's reload changed nine requests in ten, and not that one |
| stop splitting queries once a repeated request has changed | Tried. One update of a feature store then cost a healthy pool every query that must be split, for good. So an answer that names no version may hold parts from before and after a reload |
| let the leader compare | It would need a saved field, and a majority |
| repeat callers' requests under the default version too | Every model that reads a feature store would lose a name that confuses nothing |

**Cost.** Eight more calls at each join, and up to 2% more of a machine's time. A cell with such machines dials each other dispatcher every 3 s. A model that reads live data for real IDs now loses an operator's name.

**Tests.** `TestTwoSetsOfWeightsDoNotAnswerUnderOneName`, `TestAVersionIsNamedOnlyWhileItsMachinesInEveryCellAgree`, `TestFingerprintsTellOtherWeightsFromRounding`, `TestAReloadThatAFixedRequestDoesNotShowTakesTheNameAway`, `TestAnExampleShowsAReloadAndNoRandomness`.

**Left.** New weights that agree with the old on every request that is repeated answer each call just as a model would that always had them. `TestKnownIssueAReloadThatNoEarlierRequestShowsTakesTheNameAway`.
Nothing tells apart two machines that agree on the fixed requests. Cells that are cut off from each other can't compare.
Two more cases were fixed later: [peers that name their version](unnamed-weights-beside-named-peers.md), and [a reload before the first repeat](a-reload-passed-for-randomness.md).
