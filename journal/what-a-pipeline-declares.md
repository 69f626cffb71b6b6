# What a pipeline declares

## The problem

Four independent testers in turn found wrong answers in pipelines, and [each round's fixes made some of the next round's](record-checks-since-21d73ed4.md). The code inferred three things.

| it inferred | from | wrong for |
| --- | --- | --- |
| how many products there are | the first stage's answer, if any input's shape could be for that many | a stage that gives one score for the list, beside an input of one row |
| which inputs and outputs are rows | their length, unless the version said otherwise | a history that is as long as the list |
| whether a stage wants a ranking query or tensors | the names that were sent, and each version's signature | a model that reads by place, pads a single shopper, or sums one |

## The decision

The pipeline's definition says all three. With `per_row` it takes only the tensors that it lists, and converts nothing. Without, it takes only ranking queries, and every stage gets one.
`Pipeline.Products` gives the count before any call, and `readScores` checks each answer against it. A call with tensors always names the version that it was packed for.

A version that can't take that form is *unfit*. It is passed over, which counts against its canary, and otherwise the query gets the fallback or a `model error`. Controllers don't know a server's metadata, so only faults of the file itself are refused when it is saved.

Top K on a plain model has no definition, so it needs the version's own `per_row`, which its sender checks, and gives only the output that ranks. Neither pipelines nor top K had been released.

## Options

| option | outcome |
| --- | --- |
| A fifth rule for inferring | Not tried. The four before are in [the bug's file](bugs/one-version-changed-how-a-pipeline-read-requests.md) |
| Take each version's `per_row` | That declares independent rows, so a model that compares its rows could be no stage. A probe or an unnamed server also clears it, and two stages' versions may disagree |
| A form for each stage, so that one pipeline mixes them | It brings back the conversion in the dispatcher, and a second description of each tensor |
| A list of inputs on a stage whose server declares none | It would hold for every later version, as A2's inherited settings did. The server can declare them |
| Remove pipelines | Not needed |
| **One form and one list for the whole pipeline** | Chosen. `convert.go`, the gateway's choice of form, and the look-up of a version that has left are deleted |

## Cost

- A pipeline of real models with their own tensors needs `per_row`, and an input that it doesn't list is `invalid`, where it was ignored.
- A list across a later dimension, or flattened, can't be sent. Nor can one pipeline have a stage that declares no inputs and one that takes no ranking query.
- Top K on a plain model that goes whole needs a pipeline of one stage, and gives no second output.
- No version stands in for a call that is under way, since the call names its own. The fallback does.
