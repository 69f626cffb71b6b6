# Independent checks of the code after 21d73ed4

Testers who wrote none of the code read it, and played it on real processes. Each fix then went to a new tester, and so did the fixes for that tester's finds.

## Records of requests under faults

| code | attempts | faults | result |
| --- | --- | --- | --- |
| `9803cb50`: Go, REST, gRPC, streams, proxies, top K, tenants, floods and rollouts | 2.96 million | 136 kills, 70 pauses, 56 cuts, 13 moves, a restore | No second response, wrong score, panic, older version or overspend |
| `9803cb50`: pipelines, checked against the prediction log | 35,000 | pauses, restarts and kills | No wrong answer, second response, or missing or doubled row |
| after the first fixes to the registrars | 749,000 | 80 kills, 16 pauses, 7 cuts, 4 moves | No second response, wrong score or panic |
| `d9298961` | 191,089 | 29 kills, 2 pauses, old folders, a move, a flood | The same |

The host was crowded, and most runs missed promise 2. Only one of those misses was traced, to a returning registrar. Also untraced: about 160 IDs that got only `unavailable` and `duplicate ID`, and 8 outcomes from the client's library with no recorded cause. No run had disk faults or steps of the clock.

## What reading found

Random faults found no wrong answer. Reading the code behind a promise found over 60 bugs, and each round of fixes made some of the next round's.

| part | finds in turn | of those, made by the fixes before |
| --- | --- | --- |
| pipelines, and which rows are merged | 13, 9, 8, 7 | 4, 3, 5 |
| restores, prices and the upgrade | 8, 9, 4 | 3, 4 |
| registrars | 5, 4, 3 | 2, 2 |

**Pipelines haven't settled.** The same tensors can be a ranking query or a model's own, and a pipeline must choose for each stage and version. Each rule that we tried was right for the model that it was written for, and wrong for the next tester's. [The attempts](bugs/one-version-changed-how-a-pipeline-read-requests.md) are listed. Having the operator declare a stage's form, and refusing any other, would end the guessing. We didn't build that.

## Leads that nobody played

- A model that reads by place and has `--features-input x` gets the caller's order once `x` is sent. A fallback whose only float input is its `score_input` may get `features` in its place.
- A late registrar may undo a rollout after the leader's own rollback, or after a `shadow`. A restore that the operator confirms leaves a proven version unable to stand in.
- A clock that is set back on a full disk may defeat a registrar's mark. A late `release-ids` may cover a proxy that has just paused. A registrar with no free descriptors may stop granting.
- A registrar takes any floor that a peer reports.
- A starved controller once took 90 s to stop, and a provisional rating once stayed at 3 a second on 26 machines for 50 s.
