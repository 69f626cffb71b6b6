# A first use, from the manual alone

Those who write a manual can't see what it leaves out. So a model that hadn't seen the project was given only the README and `docs/`.
It trained three LightGBM rankers, wrote a server of 20 lines on Python's `http.server`, and took it from a first query to a cluster that is run from a file, with a second model on shared machines and a new version.
It then looked for the places of three small changes. All of it ran on loopback, on 3 cores of a busy host.

The first answer came after a little over 2 minutes by the host's clock, and the trial ended after 3.3. A model reads far faster than a person, so count the stops and not the minutes.
The new version reached only its canary. The same model then made the fixes, and [another repeated the trial](#a-second-trial).

## What stopped or misled it

| what happened | cost | what was done |
| --- | --- | --- |
| Applying `memory_gb` to the running cluster dropped its only worker. The dry run had promised a rating of 374, and the manual that old machines go on serving | every query failed until new workers were started | Dispatchers keep a worker of one listed version |
| The server left Nagle's algorithm on, and `profile` said nothing | a second profile, after 58 s for the first. A batch of one took 23 ms, and the plan had 4 machines | The worker acknowledges at once while it waits for a body. The same server now takes 0.85 ms |
| `profile` failed with a 404 for "the server's metadata". No page listed the routes that a server needs | one try | `GET /v2` is optional, and the manual lists the three routes |
| The guide ended before `apply`, shared machines and new versions | five more pages read | The guide has those steps, and CI runs them |
| The canary had no traffic, and said only that it takes a minute. Adding `canary: 0` to the file gave "this file was applied last" | the renewal never finished | The canary says that it needs 20 queries, and `apply` says what changes one that is under way |
| `apply` exited with 0 for a version that couldn't load | one more command | `apply --wait` |
| `{model}` without quotes gave "must be text" | one try | The error says to quote it |
| A few queries of one row left both machines `slow`, at 55% of their profile | half of the rating | Not fixed. It is a known issue |

Running the new guide then showed that `bench` left `{model}` unfilled for the server that it checks against. That is fixed.

Three smaller things were left. An export is named after its catalog. A new model's rollout is `done` before it has a machine. Of two models without machines, one said `overloaded` and the other `unavailable`.

The architecture page led straight to the place for a new metric. For a settings key it named only the reader, though `apply` needs three more places, and `insure_zone` is in 22 files. For a reason to refuse it led to the gateway's statuses, and not to `dispatch/cause.go`. It now has both.

## A second trial

A second model that hadn't seen the project started from the corrected manual, on loopback and 3 cores. It trained two versions of a LightGBM ranker named `homes`, with tensor names of its own, and wrote a server of 16 lines from the manual's three routes.
`profile`, `plan` and the first query worked at the first try, and the score equalled the direct call's. It then let larkspur start the servers, skipped the guide's second model, and renewed the version from the file, which took 2.6 s.
The trial took under 2 minutes by the host's clock. It didn't try a canary, shared machines or production, and the model already knew the Open Inference Protocol's JSON.

| what happened | cost | what was done |
| --- | --- | --- |
| `up` started the server as `ranker`, and ended with the server's error. `profile` had seen the name `homes`, but doesn't write it into the catalog. The guide gave the default as a fact, and not as a step | one try | The guide says which lines to add. It would be better for `profile` to write them, which wasn't built |
| The guide said that a version which doesn't load is rolled back. That holds on shared machines, which the skipped step turns on, or with a canary. With neither, `apply --wait` said only that it was waiting for machines to boot | the command was stopped after 8 minutes, in which 9 machines had failed. The old version went on answering | The guide and the page on rollouts state the rule. The leader still counts dying machines only for a canary |

Two smaller things were left. `plan` says that a pool of one machine "costs 1,613.5% more" than the least possible, which reads as a fault. `apply --wait`, ended by SIGTERM, says that no controller could answer.

The three small changes were the default of `profile --soak`, that sentence of `plan`, and the error for an input of the wrong shape. One search for their words found all three.
The architecture page's table leads to the first. It doesn't lead to `plan/explain` or to `tensor/signature.go`.

## The outage

Two changes were each right by their own tests. The leader lets a machine of one version serve in a pool that has begun to share, and was tested with stand-ins for the dispatchers. The dispatchers refused a worker of the wrong kind, and were tested in a cluster that had shared from its founding.
A test on real processes now goes from one to the other, and allows no failed query. The price is that a worker which lacks `--shared` by mistake is no longer told so. It serves its one version.

## Nagle's algorithm

A server that writes an answer's head and body apart holds the body until the head is acknowledged, and Linux waits 40 ms with that. The example's server turns the algorithm off, so no test met it.

| option | verdict |
| --- | --- |
| A warning in the manual, or from `profile` | It leaves the default wrong |
| `TCP_QUICKACK` whenever a read must wait | Every call to every server would pay a system call and a packet. It wasn't built |
| The same, only between an answer's head and the end of its body | Chosen. An answer that comes in one read pays two atomic stores. The quickest of 20 exchanges took 42 ms without it |

## Editing the manual

The manual had 60,039 words, against 56,548 before this release's features, and the edit left about 55,800. Deleting repeats gave the most: half of the glossary restated the architecture page or a term's own page, and the tutorial and the list of commands did likewise.
Next came tables of cases that one or two sentences could state as a rule. `wc` counts a table's bars as words, and those were 1,700 of the 4,200 saved. Without them the manual is about 800 words longer than that of 0.4.0.
The checker's clauses and the record's format hardly shrank, since someone who writes another checker needs each of their facts.
