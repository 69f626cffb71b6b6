# Answers named a version whose weights hadn't scored them

**Found by** an independent tester, and by a reading of this journal.

| how it showed | cause |
| --- | --- |
| The catalog said `version: "7"`, and the server named none. Every answer said version 1, and `rollout ranker/1` then served version 7's weights as 1 | The cloud or the worker filled the command from the catalog, and the name came from a flag with a default of its own |
| A server that names no version reloaded its weights in place, and its answers kept the old name | The check of the weights ran only under `per_row`, and only kept two sets out of one answer |
| A worker that was started on new weights with no `--model-version` answered as version 1 beside version 2 | A default counted as knowledge |

**Fix.** One function, `nameVersion`, picks the version, and that one value fills the command and names the answers. The simulated cloud no longer fills commands.
It also says what the name rests on, which each result carries as a `wire.Naming`. An answer says `(unknown)`, which no rollout can use, once a fixed request's answer has changed, or if nobody named the version and the model has a second one.
The machine keeps serving, since a model that reads a feature store looks changed too, and keeping those out once emptied a pool.

**Cost.** Where a server names no version and wasn't made to load it, checks of one row take up to 2% of a machine's time. On a busy machine, or under a tight deadline, new weights keep the old name until the next check.

| option | why not |
| --- | --- |
| leave `model_version` out | Callers read that field, and the released manual says that it is there |
| never name the default of `1` | The released manual promises it, and with one version it confuses nothing |
| check after every batch | Tried, under `--model-version`. An independent tester's model of 35 ms, due in 60 ms, went from 45 of 45 answered to none |
| give the fixed request varied IDs | Tried. A server that crashes on unknown IDs never joined |
| check a random model's whole answer | Tried. One output with the call's time left nothing checked |

**Tests.** `TestTheVersionThatFillsACommandIsTheOneThatAnswersName`, `TestWeightsThatAreReloadedInPlaceNeverAnswerAsTheOperatorsVersion`, `TestAVersionThatNobodyNamedLosesItsNumberWithItsWeights`, `TestChecksOfTheNameMakeNoAnswerLateAndTakeLittleOfAMachine`, `TestTheCheckOfANameMakesUpNoIDAndIgnoresAnUnsteadyOutput`, `TestAVersionThatIsOnlyAssumedIsNotClaimedOnceTheModelHasAnother`.

**The guide's first example** had a server that always declared `per_row=*`, so a newcomer who put another model into it could get wrong scores. That now takes `--per-row`.

**What can't be fixed.** A worker sees only answers to finitely many requests. For any such set there are two models that agree on it and differ elsewhere. So no check can disprove every false `--model-version` or `per_row`, or see every reload.
A server can also load other weights between any two checks, and the old ones again. A server that names its version has none of this.

**Tried, and undone.** Two machines of a cell with one name, whose hashes of their weights differed, both answered as `(unknown)`. An independent tester showed that equal weights get different hashes where machines round differently, as a CPU and an accelerator do. Every query that named the version was then refused. The answers themselves are [now compared](two-sets-of-weights-under-one-name.md).
A server that restarted just after a change of some weights stayed out for good. It now rejoins as `(unknown)` if any row of the fixed answer is as before: `TestAServerThatRestartsSoonAfterAChangeOfSomeWeightsRejoins`.

**A catalog with neither `real` nor a server** is, byte for byte, one that the released manual says to simulate, and until a real worker joins the cluster has no other input. So only a break of that manual could keep simulated scores from it. Those answers name the simulated model, and come only from machines that the operator has asked to be simulated: those of `larkspur cloud`, of `up` without `--no-cloud`, or of `worker --simulate`.
To make `real` the default would leave every hand-written catalog of a simulation with no machine. That is the manual's own example, and about 48 of the 75 testers' scripts that write a catalog. No other key tells the two apart: `model`, `features` and `row_bytes` are all documented for simulations too.
