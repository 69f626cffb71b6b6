# A canary that gives NaN or infinity fails

## The problem

A version whose every score was NaN answered in time, so it passed its trials and its canary, and got all the shoppers. Nothing looked at a canary's values. Going back then put the good version through a canary, while the bad one kept 95% of the shoppers.

## Who looks at the values

| option | for | against |
| --- | --- | --- |
| The worker turns such an answer into an error | It needs no new count | Models mask products with minus infinity on purpose, and the caller is owed the model's own output |
| The worker's trial batch | It finds an all-NaN version before any shopper does | One made-up row says little, and has nothing to be compared with |
| The worker counts, and its result carries the count | It is off the dispatcher's loop | A worker sees parts of queries. Two versions that split differently would be compared in different units, unless each result had a flag for each part |
| **The dispatcher counts, as it hands a part to its query** | It has the query, its version and each column's datatype, so no message changes | It reads outputs that it otherwise only forwards |

The scan tests 8 bytes at a time, with one mask and one addition, for FP16, BF16, FP32 and FP64 alike. 400 FP32 scores take 113 ns, which is 14 GB a second (`BenchmarkFlawsOf400Scores`, on one core of a busy AMD EPYC).
It runs only for a real model that lists two versions or more. Its effect on a whole dispatcher wasn't measured.

## How the versions are compared

The first idea was to count such answers as failed queries. That rule allows 1 point more than the others and needs 20 failures, which suits lateness. It would pass a version that gives NaN to one shopper in 200, where the old one never did.

So flaws have a rule of their own, in `rollout/flaws.go`: twice the others' share, and three standard deviations. Against a version that never gives one, a canary of 5% fails at its third flawed answer.
One or two may be a caller's bad inputs that happened to reach the canary. They neither fail it nor let it pass: it is compared again, and passes after a clean trial.

One count for everything that isn't finite fails where the old version masks products. Every answer of both is then flawed, and a version with nothing but NaN looks the same. So NaN, infinity, minus infinity and "no finite value at all" are counted apart.

### More in each answer

Counting answers passed a canary with NaN in 10% of its scores, where the old version had it in 1% of every answer.

| what to compare | verdict |
| --- | --- |
| Flawed values over all values | The values of one answer aren't independent. One bad query of 1,000 products would count as 1,000 proofs, and roll a good version back |
| **Each answer's share of flawed values, summed over the answers** | Built. An answer adds from 0 to 1, so the sum's variance is at most its mean, and the rule for counts holds unchanged |

By that rule, 10% against 1% fails after about 30 answers, and 3% against 1% after about 1,800. Under twice the others' share passes, as it does for counts.

### A canary that has every shopper

With `--canary 1` the others stop answering, so their earlier answers are the only standard. A new leader had none, and nor had a model with no queries before. The canary was then "compared again" for ever, and kept every shopper.
With one earlier answer it was no better: that allows NaN in 75% of the answers, and no later answer could narrow it. The wrong guess was that waiting is the safe verdict. It is only while most shoppers are elsewhere.

| option | verdict |
| --- | --- |
| Give some shoppers back to get a standard | The old version's machines are being released, and a NaN version would keep the rest meanwhile |
| Roll back at the third flaw that the others haven't shown | Alone, it would roll back a version that masks products whenever the leader changes |
| **That, and save the others' counts with each change of the canary's weight** | Built. That version is saved anyway, so it costs no write |

What it still misses: finite nonsense.
What it costs: a caller who sends bad inputs only for one of the canary's shoppers can roll a good version back. So can masks that the old version had no chance to show before a canary of 100%, or over twice as many masks as before. `--canary 0` gets such a version out.

## Going back

A model remembers the versions that have had all its queries and weren't taken back, and a rollout of one of those skips its canary. The list of versions can't say that, since a version leaves it two rollouts later.
The canary is skipped even if the file gives one. A file's `canary` is written once, for new versions, and is still there on the day that someone goes back.
At first a command's `--canary` was ignored too, with no word. It is typed for that one rollout, as when an old version may no longer suit today's queries, so it now counts.
