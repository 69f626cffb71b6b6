# A test that draws wrong answers

## The problem

Each wrong answer of the last release needed a model, a declaration and a history that no one test had together. Three seeded tests had a part each: the codec's merging, the controller's settings, and a pipeline's stages. None went from a file to a caller's scores.

## The test

`TestEveryAnswerIsThatOfTheVersionWhichItNames` extends the clusters of `test/shadow`, which have a real controller, with real workers and probes, shared machines, restores and the Go client.

| a seed draws | from |
| --- | --- |
| six versions of each of two models | inputs and outputs declared or not, in any order; one output or two; a history; a shopper read once or in each row; rows that are independent, compared, or compared only for IDs that no probe has; a score too few |
| what is declared | `per_row` and `per_query`, true or else false where a probe can see that; in a URL, a shared URL or a file |
| flags | `--ranking-inputs` and `--scores-output`, and now and then a worker with others |
| 20 changes | files with canaries, arms and shadows; rollouts, rollbacks and retirements by command; restores from any earlier backup; killed workers |
| about 1,400 queries | own tensors and ranking queries, to a model, a version, `ranker` or one of two pipelines, with top K or not, by REST, gRPC and the Go client |

A score is a hash of the version, the output, the order of the inputs, the shopper, the history, its row and perhaps the other rows. An answer must equal direct calls to the versions that it names. An error must have a kind and a cause, and a query that every version takes is never `invalid`.
About two queries in three are answered, since many drawn versions can't take some form of query.

## What it finds without the fixes

Each row is one run of the 40 seeds that CI plays. Goroutines interleave freely, so the counts may vary.

| undone | seeds with a wrong answer |
| --- | --- |
| A1: `*` covers every input, and a single shopper is a row | 15 |
| A1: a disproof or a missing probe leaves the model's own tensors merged | 2 |
| A2: the controller's part of the fix, reverted | 3 |
| A2: only a command gives a new version the heaviest one's settings | 3 |
| A2: only a restore does so, for a version whose settings nothing tells it | 0. The workers here outlive every restore, and probably tell it |
| A4: no digest covers a worker's flags | 8 |

The first draws found no A2. They had 14 changes among four versions, and few histories began with a `per_row` to inherit. The counts above are after that was mended, with these faults in view.

It found [one new bug](bugs/top-k-changed-how-a-request-was-read.md), in code that was minutes old.

## Cost

A seed first took 15 to 60 s, nine tenths of it in the planner's rehearsals of each measured mix and curve. A slower curve changed nothing. The test now hides those measures from the leader, and 40 seeds take about 3 core-minutes.

## What it doesn't draw

Two sets of weights under one name, Triton's configurations, start commands, rented machines, lost dispatchers or registrars, parameters, request bytes, short answers, `score` and `score_input`. It doesn't check a shadow's figures, or which version a shopper gets.
