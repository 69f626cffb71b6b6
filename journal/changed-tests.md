# An independent reader's verdicts on changed tests

*Model-written.* The reader wrote none of these changes. The rule: when a fault test fails, fix the system. If the test is wrong, replace it with one as strict, and have someone else check it.

A verdict comes from reading unless it says **ran**. A *plant* is a fault that was put into a copy of the code, to see whether a test notices.

## 1. From f31c3cef to 21e2cbe9

Runs were at d4bc257e. Later edits of tests that are new since f31c3cef weren't judged. "Listed" says whether the author had declared the change.

| test or rig | listed | verdict | what would mend it |
| --- | --- | --- | --- |
| `TestABurstRentsAndReleasesNothing` | yes | **Against the rule.** It failed, and its clock was moved until it passed. The fault is real: the pool can grow to the budget. It isn't hidden, since the failing phase is a known issue with a test | Fix the forecast, and play many phases |
| Holds: `TestAHeldKeyHasNoOtherWinner…`, both `TestAConfirmedKey…`, the stock answers' tests, and the paused client of `TestAnIDIsHeldWhileItsQueryIsOpen` | as "same times" | **Weaker.** They wait minutes for a key that now lasts 90, so a duplicate shows no renewal. **Ran** a plant by which a renewal doesn't prolong a key: the registrars' tests of holds all passed. Two tests of the table failed, so that fault isn't hidden today | Expect a duplicate just short of `LongestMemory` after the last renewal. Run `TestAnAnswerOnItsWayIsHeld…` for longer than that |
| `TestACopyThatWaitsInABalancerAndThen…` | yes | **Weaker.** Every case now passes as a plain duplicate, whatever age the gateway gives the copy | Have the ID forgotten in the third case, and bring back `expectRefusedForItsAge` |
| `TestNoCopyWinsAfterAWaitUnseen…`, `TestNoCopyThatIsHeldUp…`, `TestNoKeyIsWonTwiceUnderFaults` | as "same times" | **Weaker.** No wait reaches a key's expiry any more. Their restarts still count. **Ran** the first with `Cover` left out of `Server.oldest`, and it passed | Add waits past the memory, with stock requests |
| `TestTheIDsOfAProxyThatRunsOrHasLeftComeFree` | yes | As strict, together with its sibling in virtual time. A proxy goes on renewing even a lapsed hold until it is released. **Ran** a planted leak: the ID was still not free 19 s after the restart, when the run was cut short. There was no run without the plant | |
| The script of a change that is saved after `versions` denied it, now `TestAChangeThatTheVersionsLackIsNeverSaved` | yes | **Sound, but narrower.** **Ran** a plant that voids no ticket, and it failed as it should. But the script held the change between a follower and the leader, and this holds it before any controller | Hold a follower's forwarded change. Deliver a ticket after a change of leader. Say that the list is final only once the command has ended |
| The script of a restore beside old registrars, and its two tests in `members` | yes | **As strict.** The new script drops only the wait for dispatchers to exit. **Ran** both variants: 50 of 50 IDs had two responses at 6f59a2f6, and none at f31c3cef or now. The two Go tests lack the way back | Send key 7 again, with its true age, after the second restore |
| `TestKnownIssueAPoolWithFarTooLittleMemory…`, seed 761 to 247 | no | Right: it keeps an open fault in view. **Ran** seeds 0 to 999, and only 247 fails | |
| `held_test.go`: copies in a TCP proxy or a pause, and the dated one | yes | As strict. A restart stands in for expiry, and the dated copy must still be refused for its date | |
| Limits that grew by 2 s: an ordinary restart, format 4, the log's bytes | yes | Looser by just the new wait, which a safety fix needs and the release declares. No fault is hidden | |
| The table's bounds, 32, 33 and 36 bytes a key to 36, 41 and 40 | yes | An entry grew by an eighth, which explains two. It gives 37 for the full table, not 41, and 41 is over `BytesPerKey` | Bound that one by `BytesPerKey` and a stated overhead |
| `MaxKeys` raised in four rigs | yes | Needed. But those floods say nothing of a table that is short of room | |
| `BenchmarkTable` lost its rates of 1 and 3 million. `BenchmarkRealSockets` fills a twelfth of a table | no | Narrower measurements. Old figures for those rates no longer apply | |
| Deleted tests of spaces, and of a stock key's own life | yes | Their features are gone. The table's model covers giving back one of two like keys | |
| `memory_test.go` | partly | Stricter with no fault. The "silent proxy" case went undeclared, but `TestAProxysIDIsKeptAndThenComesFree` covers it | |
| `TestAnIDIsJudgedByWhenItCanHaveBeenSent…`; the table's ticks | no; yes | They follow the new constants. As strict | |
| `TestAQueryGoesWholeIfItsVersions…` | yes | The reversal is right. `TestAMachineThatTakesQueriesWhole…` checks on real workers that such a machine gets no slice | |
| The controller's rig: `restoresCuts`, and unlisted versions | yes | Only the new schedule is excused, so older tests lose nothing. The excuse has no time limit of its own | End it at the first whole listing |
| `rentOnOldDisks`, the sleeping reserver, Keep-Alive, discovery's bound, strangers, busy connections, xDS weights, `--per-row`, format numbers, the stand-ins' model | yes | As strict, for the behaviour that is now declared | |
| Two sick machines; a restore while the cloud is down; the turnstile's bound | yes; yes; no | Stricter | |
| The chart's Secrets and bootstrap key, the list of known issues, released records, the registrar's memory limit, new hooks in rigs, `TestALostPacketOfAnAnswer…` run alone | no | As strict. Other files, such as the alerts' tests, only gained cases. `lab/check` had no file changed | |

## 2. The arguments that a case has no fix

These are from [the bounds of one response](bounds-of-one-response.md) and [what a restore keeps](restore-facts.md). None of the designs below was built.

| case | verdict | why |
| --- | --- | --- |
| 1. An undated copy after K | **Stands** | Finite memory can't tell it from a new request |
| 2. The same after a loss | **Stands only if every node that knew the ID has lost it** | A loss is defined by registrars alone. In the case's own test the gateway that answered lives on. It could keep its won keys and give them back before the registrars vote. Keys on disk would pass that test too. So the test shows a cost that was declined, not a bound |
| 3. An answer in a stopped host | **Stands past K, and if the disks are lost too** | Its test only restarts the registrars. Keys that are synced before the vote would close that, at a cost in latency |
| 4. A replaced registrar behind a total partition | **Doesn't stand as a bound** | A replacement looks like a restart only because a registrar stores no identity. With one small file, a restart votes as now. A process without it waits for all peers, or for the operator. That stops IDs only for a lost disk while another is down. Cloned disks and case 5 would remain |
| 5. A false word that nodes have stopped | **Stands** | Silence can't be told from death. It has no test |
| 6. A caller keeps our limits full | **Stands only if its queue can't be drained** | The limits are ours. Raise them for a moment, now and then: a caller that leaves the new room unused across a ping has no queue. That would serve a caller with a bounded number of calls, as far as memory allows |
| A request with no outcome; an instance that is denied and never listed | **Stand, as a dilemma** | Nothing tells the two histories apart. But promise 4 counts money until the outcome is known, so a timer is an assumption about the cloud. Holding it until the operator frees it would keep the promise, at a cost in capacity |
| A tag that no informant knows | **Didn't stand** | Counting an instance doesn't need adopting it, and its token names the cluster. Another tester showed that, and by 21e2cbe9 a restore counts them |
| A founding under `{id}` | **Is a choice, as it says** | A wait closes it. A quick start is preferred to promise 4. The wait could be the default, with a flag for the operator's word that no cluster came before |

## 3. Older changes

| change | hides a fault? | what would make it strict |
| --- | --- | --- |
| Shared schedules 15 and 22 marked as known | **Yes: a regression, though disclosed.** [Both kept promise 2 before, and do with two shelved patches](catching-up.md). All nine marked seeds are excused from every clause of promise 2, so they can get worse unseen | Fix or take back the change, and unmark both. Give each other seed its one clause and a floor |
| Six benches on real processes at 1 s | **It can. Not as strict.** Deadlines grew 5 to 17 times, and promise 1's limit with them. The simulator has no real loops, TLS or collector. A median misses the tail, and the overload has no such check. Leaving no query out is a gain | Keep both runs. Add the old one, at its own deadline, on an idle host before each release. Let a witnessed stall void a run, not excuse queries |
| A frozen gateway, in Go and Python | **Not the fault that they are for:** a call that goes to the frozen one still fails. But after the first second, survivors may take 2 s where they had 100 ms, and no time is checked | Time the later calls, and require 99% within the short deadline |
| 7d67e60e, the audit's `PastWindow` | **It can hide a late prediction, but no second response.** The old clause was wrong for requests that were still in the client. The new one counts bytes that are unanswered, not unread, and from 192 KiB of a window of 256. So it also excuses some that had arrived | Note when each request's last byte reaches the socket, and judge by that. The audit now does, by `Attempt.Written` |
| eeb70ff3, 0.25 to 0.35 | **No.** **Ran** it: one summary's ratio has a deviation of 0.10, and the sample that is judged is off by 0.26. Over 40 summaries it is 1.755 and 1.766, for a true 1.765. The test was wrong, and widening it was the wrong remedy | Add up 10 s of summaries, and allow 0.06 |
| The known issue of an early surge at full scale, deleted with its scenario | No: [its cause was found and fixed](short-answers.md#many-full-cells). But nothing plays that scenario now | Bring it back as an ordinary test at full scale |
| `TestANewConnectionsRequestIsAsOld…`; the silent HTTP/2 client; a socket's 24 hours; `askSlowly` without IDs | No sign of one. They follow the design. But the first now checks a mark, not a refusal, and the second no longer that a dead peer is dropped | Check both ends in virtual time |
| The audit's `versionsWithPools` | No. It is bounded in time, and the first pool is held to the last | |
| `TestTypeNamesAreBounded` deleted; a further refusal allowed under a smaller memory cap | No. Unlisted names are now pruned, and the old cap is judged as before | |
| b6cf4a6f, two sick machines | It did. The test is strict again | |
| 1eb29ba1, shedding; the bounds on rated bytes | They did, until d6ccda94 and 9daf404b.* | Take such bounds from measured capacity, not from the planner |
| d0b33871; 632ffaf9, 8eb469e3 | They allow real waits that the design added.* | Keep each tied to the stated wait |
| f5aaef81, one model's flood | Little: classes and size quartiles go unjudged meanwhile.* | Judge them over the models that are within their ratings |
| 81a4a9d8, 0d0eb378 | Open faults, but listed.* | Require 99% once they are fixed |
| c43099d0, 8d6f15d4, zoned seeds | No longer: none is skipped, and 24 has a test of its own | |
| f7786d00, ef025722; ce6f647d; 643a98ac and the four beside it | No: a withdrawn feature, a changed reading, and set-up.* | |

\* Judged from an earlier review's account, without reading these commits again.

## 4. From f8c4a6fb to 1265bb82

The last commit judged is 1265bb82. **Ran** marks what was run. The rest was only read. No stall was injected.

| test or rig | verdict | what would mend it |
| --- | --- | --- |
| Gateway: the tests of idle clients, whose deadline went from 2 s to 20 s | They became weaker, and a new test makes up for it. **Ran** with idle time charged to the deadline: six fail at f8c4a6fb, and none at cab0bcdf. The new `TheTimeThatAClientStandsStillIsNotTakenOffItsNextDeadline` fails with that fault, and passes without it. | |
| Gateway: `untilPremiseHolds` | Mended. It took a slow gateway for a slow host, and skipped. It now needs a measured stall, and fails after 20 plays. **Ran** with a half-closed connection left open and reset after 10 s: `AnIDIsHeldForACallerThatHasClosedItsHalf` fails at f8c4a6fb, was skipped at cab0bcdf, and fails again now. | |
| `tiny.Eventually`, from 10 s to a minute | Weaker. It was these tests' only bound on how soon a broken server leaves. **Ran** with the trial batch after 30 s: `ABrokenServerLeavesAndComesBack` fails at f8c4a6fb, and passes now. | Keep 10 s unless the host has stalled. |
| `calm.Replay` | As strict on a calm host. It never plays a failure again. After eight stalled plays it skips, which CI shows as a pass. | Fail after the eighth. |
| `calm.Try`, `fetch`, `askOn`, `served`, and their uses in client, route, stock and e2e | As strict on a calm host. They repeat only after a measured stall. They repeat no prediction and no held copy, so they hide no second response or wrong answer. A stall can void a case. On a host that always stalls, only Go's timeout ends them. | Limit the tries. |
| Workers: `pastStalls` | As strict on a calm host. After any stall it resends refusals for the rest of the cluster's life. It never resends a wrong score. | Count only recent stalls. |
| Workers: the two tests of a draining server | Weaker after a stall. A resent query passes, since only one server drains. | Send once, under `calm.Replay`. |
| `ASharedMachineMeasuresEachVersionsSpeed` | Slightly weaker. It no longer orders the two costs. `AVersionsCost` has exact figures. | Demand the order on a calm host. |
| `RacingCopiesGetOneResponse` | Mended: it checks each status, and not their sum. Two responses always fail it. It allows four 409s only after a stall. | |
| `long.Unraced`, and three tests moved out of `-short` | All still run in CI. The two long tests of held copies have many goroutines, and lose the race detector. | Run those two under it now and then. |
| The copy behind a TLS handshake | As strict. **Ran** with the connection's age dropped: it fails with a second prediction. | |
| httploop's tests in virtual time | As strict. **Ran** with pings always believed, and never believed: five tests fail. `AnAnswerToAPingThatWasNeverSentProvesNothing` passes without the check for such pings, as it did at f8c4a6fb. | Have that test check `Written` too. |
| Admin: retries, slow disks and the stuck leader | Mended in 619126bb. The 20 s bound and the real command are back. The other tests' client still waits a minute for an election on any host. **Ran** before the mend, with no wait for an election: the same one test fails as at f8c4a6fb. | |
| e2e `TheIDsOfAProxyThatRunsOrHasLeftComeFree` | Slightly weaker: it waits out 503s with no stall. A second 200 still fails it. It gained a restart with folders. | Demand the first 409 at once on a calm host. |
| Longer waits and scaled times in netloop, httploop, ec2, machine, client, gateway and workers | Sound, but for the first three rows. I found no other in which the time was the subject. | |
| `onEC2`: a minute for the first pool, not 10 s | It is set-up. But it is in virtual time, so it follows a slower product, and not a slow host. | Bound the first pool's time in one test. |
| pods `ASlowAPIServerStillSettlesALaunch` | Sound. It now repeats the launch, as the controller does. **Ran** without the fix: it fails. | |
| Other known issues that became tests | Sound. Several were rewritten for their fix. What is left has narrower known issues. The caller with full streams passes with 5 calls open, and is a known issue at 16 times its old load. No test has the old load. | Add the old load as a test. |
| The bootstrap's list of servers, the calls to an undeclared ranker, and steering without a key | Reversed or changed on purpose, with the product. Each asserts the new rule. | |
| `restoresCuts`, the stray founder, the restore's resent key, the zone's summaries | Stricter. The last now judges the sum of 40 summaries. | |
| mocktriton, mockmodel, tiny's addresses, registrars' folders in the rigs, Kubernetes tests that run alone | Sound. No check was dropped. | |
| `.ci/run` | As strict. Every step and package still runs. Only order and parallelism changed. | |
| `limit_qps` in f8c4a6fb | Sound. It allows one part in 10^14 of one recomputed figure. The other fields stay exact. **Ran**: it passes. | |
| rated-noisy, lost-zone-noisy, schedule 990494, `ABurstRentsAndReleasesNothing` | Their files are as at f31c3cef, and so is the checker. **Ran** at cab0bcdf: all pass. The margins are thin: 0.859 for 0.85, and 0.638 for 0.63. | |
| Shared seed 1 | It is excused from nothing again. Three more seeds lost their excuse, and six have a narrower one. **Ran** at cab0bcdf: it passes. | |
| The product's diff, skimmed | I saw no code that recognises a scenario, seed or script. Four general rules came with the cases that they fix: the factor 8 in `delay.go`, `late/2` in `wary.go`, `maxBadLuck` and `farShares`. I can't rule out that they are fitted. | Try them on fresh seeds. |

The workers' tests and `calm.Replay` were then mended as the table asks. The reader didn't see those mends.
Nor did it see that the two tests of a fatal query now also play again if they fail after a stall in their set-up. One had failed in four cases at once while its cores were withheld.

## 5. From 1265bb82 to 6c557e0b

The last commit judged is 6c557e0b. **Ran** marks what was run. The rest was only read, as were all Kubernetes tests.

| test or rig | verdict | what would mend it |
| --- | --- | --- |
| `CallsThatQueueBehindAPausedGatewayGetNoLatePrediction`, and its known issue | Both were deleted, though the bug wasn't fixed. **Ran** at 2c85b136: it failed five times of five, with 594 to 4,523 late predictions. Both are back, and the attempt was withdrawn. | |
| `AProxyThatWakesEndsNewQueriesInTime`, now a test of order | The bug is fixed. **Ran** the old test: five passes of five. The new one is weaker, since it bounds no time. It allows 1,500 stale answers first. **Ran**: mostly under 100, 1,938 without the fix, and once 1,361 under stalls. It now plays again after a stall. | Demand two deadlines on a calm host. Count only stalls after the waking. |
| `TwoSetsOfWeightsDoNotAnswerUnderOneName` | Mended. It had let one set keep the name under `per_row`, where the old test let none. **Ran** with the old bound: it passes. | |
| `TheLoadOfASlowModelMakesNoNeighbourLate`, now a test of order | It lost its 150 ms bound, but hides no fault. **Ran**: the old test passes three times of three, and the new one fails without the fix. The deleted row's "1.5% afterwards" wasn't measured again. | Measure that. |
| `AQueryEndsAsEveryMachineEndsItWhereverTheMachinesAre` | Looser by just the fix's cost: seven queries a cell may take more calls. Outcomes are judged as before. **Ran** with a hundred times that ration: it fails. | |
| `AReloadThatAFixedRequestDoesNotShowTakesTheNameAway` | Looser: it waits for the next check. A narrower known issue keeps the bound on the first answer. | |
| `ManyCellsDoNotAllDialEachOtherAsOneGetsItsMachinesBack` | As strict on dials. **Ran** with relays not kept open: it fails with 90 links. | |
| `APoolWithFarTooLittleMemoryComesToRest` | Its seed changed, to one that still shows the bug. **Ran**: it fails, as expected. | |
| Shared seeds 6, 20, 31 and 36 | Stricter: they lost their excuses. **Ran**: all pass. | |
| Other known issues that became tests | Their workloads and bounds are the same, or stricter. **Ran** eight of them: they pass. A fatal query may still crash a supervised server twice, which the README no longer says. | |
| Deleted rows that had no test | Each has a test now, or a narrower row. **Ran** those of the half-closed stream and the body that can't fit. The row on a new leader and a lost zone was only partly fixed, and the rest is listed again. | |
| The benchmark tests' servers, which now name their version | Changed with the product. **Ran** the old set-up: all four cases are refused. The changelog has that break. | |
| Calls to an undeclared model, `apply`'s exit status, a drain that waits, the chart's blind rendering, namesakes' folders | Reversed or changed on purpose, with the product. Each asserts the new rule. | |
| Kubernetes: `pods` leaves out the apply Jobs' | Slightly weaker: the check after the uninstall's first step misses them. The check after its second step doesn't. The stand-in still judges every role's exit. | Use the whole list there. |
| The checker: other models in a flood, and versions of over 32 bits | Stricter, and more exact. No clause was dropped. | |
| `calm.Replay`, the workers' 10 s bounds, the draining servers, the order of two costs | Mended as the last table asked. | |
| The two tests of a fatal query, and `UnreadUnaryAnswersCountUntilTheyAreDropped` | As strict on a calm host. The first two play a failure again after any stall, even a third crash. | |
| `.ci/run`, and the controller's tests that left `-short` | As strict. All still run in CI. The new test of a surge at full scale doesn't. | |
| New tests in real time | **Ran** with every core withheld for up to 3 or 4 s at a time: those of the workers, xDS, admin and the proxy passed 4 to 75 times each, with no failure. | |
| New arguments in `bounds-of-one-response.md` | Two were choices, and not bounds, as it now says. A fresh snapshot of a volume still makes a second majority, and now has a row and a test. I couldn't break the others. | Try those two fixes. |
| The product's diff, searched for constants and names | I saw no hard-coded result, and no code that recognises a scenario, seed or script. Constants in `stake.go`, `wary.go` and `provision.go` came with the cases that they fix. I can't rule out that they are fitted. | Try them on fresh seeds. |

## 6. The fixes after ad381864

Each table is by another reader, who wrote none of the changes in it. A *script* is a reproduction of an earlier bug on real processes.

### Models' inputs and the names of versions

| test | verdict |
| --- | --- |
| the four codec tests of the probe's arrangements, and the three of rankers that declare nothing | Right to replace: they required the guesses. The replacements missed merging and cutting under `per_row`, and canaries, which now have tests |
| `TestShoppersShareNoCallToAModelThatDeclaresNothing` | Weaker than its name: it checks only the signature, and stock queries did share calls. `TestPerRowCutsAndMergesOnlyTheProductsOfAStockRankingQuery` checks the calls' results |
| both `TestFingerprints...`, the two of disputes between cells, and the two of examples | Rightly deleted with their code. They tested the comparisons, and no promise |
| `TestTwoSetsOfWeightsDoNotAnswerUnderOneName`, `TestAReloadThatAFixedRequestDoesNotShowTakesTheNameAway`, and the known issue's test | Their set-ups still exist, and would fail. Each needs an untrue or outdated `--model-version`, which is now taken at its word. That is a loss, not a fix, so promises.md must list it |
| `TestOtherWeightsDoNotTakeTheNameOfAServerThatNamesItsVersion` | Had lost its `per_row` case. Restored |
| `TestAVersionThatNobodyNamedIsNeverClaimed`, `TestAReloadThatNoEarlierRequestShowsAnswersUnderNoName` | Stricter than those that they replace |
| the two `...StaysOut` tests | As strict: without a name there is none to protect |
| the tests that now read raw outputs, and `padder` and `negatives` | As strict. Typed answers are still covered |
| lab/reference's acceptance of `(unknown)` | Right. It still compares every score, and any other name |
| the script `k7_weights_change_unnoticed --per-row` | Its demand for "version 1" is one that the right fix forbids. Its replacements covered only workers with no version at all, and missed rented ones, whose answers did mix. With `TestAVersionThatWasOnlyOrderedKeepsAQueryToOneMachine` they are as strict |
| the two remaining probe decisions | Neither chooses which inputs a caller's query has, nor their order. A declared `shopper [-1]` gets the declared names and values either way, and the trials' fallback changed no query in these runs |

### Configurations and loads

| test | verdict |
| --- | --- |
| `TestAVersionServesWhileTheNextLoadsAndLeavesNoMemoryBehind` | Weaker in one of its three cases, and rightly: with numbered versions, the machine that reads a new version's file must pause the old one, so a pool of one can't answer throughout. It still allows no unanswered query on a later machine. On real processes, pools of two and three machines lost none |
| `sharedBox` | As strict. It answers reports as the leader does, and its check of every score is unchanged |
| `TestTritonsOwnVersionPoliciesAreRead`, `TestNoVersionIsGivenAURLAtWhichAnotherAnswers` | As strict. Only their calls changed |
| the script `shared_old_machines_get_new_memory`, the script `shared_relayed_cell_loads_nothing` | Their set-up times out as they are. Both pass unchanged when the founding controller is given `--first-cluster` |
| the new tests of a refused configuration, of unloaded steps, of a blocking load and of a load's retry | Each fails when its fix is undone. So does each of the six tests of digests that this check added or extended, and the one of a hung load |

### Failing servers

| test | verdict |
| --- | --- |
| `ATenantsRareBadQueriesCostItNoGoodOnesInAPoolOfTwo` | Weakened without need, and restored. The product was fixed: the worst of 24 seeds went from 0.9875 to 0.9965 |
| The audit's `1.rejected` | Too loose, since any fault in a run excused every unconfirmed rejection. Now one is excused only where a refusal of that query already was: in a fault's 10 s, or in a stall. The self-test plants both cases |
| `OneOfTwoServersThatDrainsCostsNoQuery`, now of three | Right. In a pool of two, an unannounced drain and a crash behind a proxy give the same evidence, and a fatal query must never reach the last server. The cost is in the README |
| `AQueryThatADrainingServerTurnsAwayGoesToTheLastServer` | Its set-up is impossible for the same reason, but it shouldn't have gone with no successor. `AQueryThatADrainingServerTurnsAwayGoesToAnotherWhileTwoAreLeft` plays it on three real workers |
| `ADrainIsNoCrashThoughEachTextHasAnIDOfItsOwn` | Rightly deleted, with the comparison of texts that it tested |
| `AFatalQueryBehindAProxyThatTellsOfTheReset...`, `AContentsStandingFades...` | As strict. The first is one case of a wider test, and the second follows from the rule above |
| `ABadQueryIsInvalidInTime...`, `BadTensorsGetTheirCause...`, the three tests that first score good queries, and the two former known issues | Judged from their descriptions only. They follow from the rule that an unconfirmed rejection is a model error |

### Registrars

| test | verdict |
| --- | --- |
| registrar `users_test.go`, deleted | Two of its four tests checked things that still hold: no copy from before the word wins, and a restart ends no wait. Both are back, with the word. The other two asked for service on a dispatcher's return, which a right fix removed |
| `TestKnownIssueAReplacedMajorityServesOnBehindATotalPartition` | Fixed, and covered |
| Tests that play the leader's part in a founding, or give the word after most folders are lost | As strict. `TestADiskOnlyAddsKeys` gains the word as one more random action |
| Four tests that use up the room for anchors, and `TestACopyOnANewConnectionJustAfterAPausePastTheMemoryGetsNoResponse` | As strict. They need a key to expire, and their checks are the same |
| `TestAProxysIDIsKeptAndThenComesFree`, and the split test of a paused gateway | Stricter |
| The members' tests of restores and of the word | As strict. They add the named wait, and drop only the case in which a dispatcher's name ended it |
| The audit's cases, and e2e `TestTheIDsOfAProxyThatRunsOrHasLeftComeFree` | As strict. The word is true in each, and the audit's sleeps are the same |
| The script of IDs that wait after registrars change hosts | Rightly replaced. Folders that move after a crash can't be told from snapshots. The script now sees IDs 6 s after the word, and its replacement checks the named wait within 10 s, no win before the word, and a win after it |
| The script of a restore on new hosts | Rightly replaced. A refused connection looks like a firewall. Its replacement checks the wait through two restores, and that no copy from before the word wins. On real processes, a restore beside blank registrars named the wait in 1 s, and served 6 s after the word |

### Restores

| test | verdict |
| --- | --- |
| The `controller` and `admin` rigs confirm their restores | Needed, since they have no registrars. Their checks are unchanged, and other tests play the wait |
| `TestKnownIssueARevocationOutlivesItsOnlyWitness`, now `TestSilenceConfirmsNoRestore` | As strict about what callers see. It fails without either half of the fix |
| `TestAnEarlierReleasesOnlyLogGivesNoUnsavedRaise` | It checks less: that the raise can't be spent, and not that it is gone. The old check can't be met, since the log is the same either way |
| `TestARestoreWithNoInformantShowsItsCutBeforeTheListing` | It checks the status in place of each version, which is what the known issue named. It fails without the fix |
| The founding's tests of a claim | The claim is gone, and the three histories remain. They fail if a founding doesn't wait |
| `--first-cluster` in the rigs | Needed. A new test covers the wait |
| Cuts in place of raises in two `admin` tests, and the audit's base version | Needed, and as strict |
| `test/mixed` | Stricter |
| the script `first_version_answers_as_version_1 --ec2`, `rollback_rents_dropped_type`, `shared_old_machines_get_new_memory`, `shared_relayed_cell_loads_nothing`, `other_models_rent_in_dark_zone` in its three forms | These seven time out in set-up. They found on EC2 with the default lag of 5 minutes and no word, and allow 90 s, so any fix that waits one lag stops them. All seven pass with `--first-cluster`. No script of the older lists is stopped, since those rigs set a lag of seconds |
| the script `restart_with_long_log` | It raises the budget by HTTP just after cutting it, with no base or ticket, which is the very request that must be refused. So its set-up is impossible. No other script is stopped by that rule |
| the script `restore_on_new_hosts` | Stopped by the registrars' wait, and not by this one. With `members forget` added it passes, with no `confirm-restore` |

### Files and rollouts

| test | verdict |
| --- | --- |
| The known issue of a catalog that isn't marked real | Sound. Its replacements use the real commands. **Ran** with the fix undone: all three fail, and so does `TestTheExportOfARealClusterFoundsARealOne` |
| `LARKSPUR_SIMULATE=true` for `e2e` and `test/audit`; `simulate=true` for the chart's tests | Sound. Only the set-up changed, and the tests of the request turn the variable off |
| `TestAnEmptyKeyDoesNotSpendTheWholeBudget` | Stricter |
| `TestLogsAndBackupsOfFormats6And7OpenWhole`, `TestARolloutOutlastsItsLeaders` | Sound. They keep every case, and follow the latest format |
| The new tests of NaN and of going back | **Ran** with the fixes undone: they fail. None covered the dispatcher's call, so one was added |
| The new test of `diff` | Replaced. It required a break of documented behaviour, and checked no exit code |
| 25 of the 29 earlier reproductions of pool bugs | Their set-up is impossible: they simulate without a request, or rent at once in a founding. **Ran** with only `LARKSPUR_SIMULATE` and `--first-cluster` added: all 25 pass |

### The gateway in virtual time, and CPU time in the simulator

| test | verdict |
| --- | --- |
| The gateway's tests that moved to virtual time | Intact. None lost an assertion, or had a limit or a sleep relaxed. Those that excused a stalled host no longer do. What they showed of Linux's own sockets is tested again, by order alone |
| `byGoClient` | It now sends by the Go client's router. It only makes first attempts and probes for the tests of copies, so they are as strict |
| `ASlowBodyIsAnswered...`, `NoCopyGets...` and the like, with a cluster for each case | As strict |
| `lab/sim`'s cases on `flatPricedHosts` | The prices are the old ones, with the 85% folded into the speed. No limit, seed or load changed |
| `TestNoSecondIsLostOnceHostsThatAreShortOfCPUHaveRecovered` | Unchanged, and its 16 seeds pass. It has none of the oversleep that the fitted table adds, as before. With it, two seeds miss 99% by 0.2 points in their first judged second |
| `TestKnownIssueAGoClientsFloodBreaksNoPromiseOnSlowCores` | Its set-up changed: it has the fitted prices, because it passed on the old ones though nothing was fixed. Its scenario, seed and assertion are the same. The issue stays open |
| `e2e`'s five calls of `sim` with `--free-cpu` | They keep their old set-up. So they don't show that their promises hold with CPU charged, which is now the default |

## 7. The fixes after 7b7934f4

Each table is by a reader who wrote none of the changes in it.

### A version's configuration, and canaries

| test | verdict |
| --- | --- |
| `TestATypeWithAnotherBackendTakesNoChangedFile` | Stricter than the two tests that it replaces, apart from the deleted `own_config`. Tests of the same rule in `configs` fail if settings aren't compared |
| `TestNoRunOfRefusalsTurnsTheCheckOff` | Rightly replaces a test that asserted the bug. **Ran** with the fix undone: it fails |
| The tests of configurations in `holdings`, `dispatch`, `worker`, `modelclient` and `oipbackend` | As strict or stricter. Only the forms of digests and scopes changed. **Ran** without the start command, the gRPC table, the repeated read or the retry after `accept-config`: a test fails each time |
| `TestFlawsAreFoundAnywhereInEveryFloatingType`, `TestASplitQueryCountsOnceForEachFlawOfItsOutputs` | Stricter. They keep every check, and add the counts |

### Registrars and restores

| test | verdict |
| --- | --- |
| The three promoted tests of registrars, and the promoted test of a missed revocation | Each has its old case, and more |
| The three tests of anchors that asserted the bugs, and the one of the bound | Rightly replaced. Keeping IDs beyond the bound is now tested only for proxies, by the same code |
| The tests of holds, without `leaveNoRoomForAnchors` | As strict. The call only let keys expire, which the Go client's now do anyway |
| Two cases of `TestRestartsOrderlyMovesAndReplacedMinoritiesNeedNoWord`, which now have a leader | Weaker, by the recorded cost of a right fix |
| `TestOldFilesAndAbandonedClustersAreDeleted` | As strict. It still sees the file go |
| The tests of restores that start three registrars | Needed by the new rule, and one now also checks that two don't confirm |
| `TestAnyOrderOfWitnessesKeepsJustTheLatestWords` | Only a literal gained field names |

### The host's gate

| test | verdict |
| --- | --- |
| `debt`'s tests of random shares and of a burst | Deleted without need, since the gate's book has the same rule. Their successors had only two parties, and no weight of 0. Restored in `hostgate` with the same seeds and limits. **Ran:** they pass |
| `TestAStarvedProcessShedsThoughItLooksIdle` | Its set-up is impossible, since only a deleted constant limited its loop, but it had no successor. `TestAStarvedProcessShedsWhatItHasNoCPUFor` has its limits, for a loop that is preempted while it works. **Ran** with the same time lost between turns, where the loop looks idle: the gate sheds 43% where 61% is needed, and turns grow to 600 ms. That was only a model, and wasn't tried on real processes |
| `TestLagWithCPUToSpareIsNotShed` | Its successor has the same loads and stalls, but plays a model of a loop, and not the gateway's forwarder |
| `TestTheBacklogTakesABurstAndKeepsAStandingQueueShort`, `TestOnlyAFloodersBurstsGetLessRoom`, `TestAQueryLeavesTheBacklogHoweverItEnds`, and `debt`'s test of a party that the loop is behind with | Rightly deleted with their code. `hostgate` tests bursts and standing queues, but no longer their exact room |
| `TestTheTenantOverItsShareOfCPUIsShed` | Its tolerance first went from 0.01 to 0.05. It then failed after another change, and was rewritten to charge for refusals, as a real loop does. It is now as strict as at first: the flooder's time is judged within 3%, and the other tenant loses nothing |
| `TestPatientQueriesTakeOnlyATurnsWorkOfAFrontInATurn` | As strict. It now sleeps on a real clock, but needs only a least time, so a stall can't fail it |
| `TestABurstOfLongQueriesHoldsUpNoShortOne`, `TestAStandingQueueShedsWhatHasWaitedTooLong`, and the tests that use `FillBacklog` or `OweForRefusals` | As strict. Only their set-ups changed |

### The fair queue

| test | verdict |
| --- | --- |
| `TestAccountsGetTheirWeightedMaxMinShares`, now in `fair` | As strict. It has the same seeds and tolerance, and half the time to settle |
| `TestASmallCellKeepsAMarginWhileItLends` | Deleted without need, and restored. **Ran:** it passes without the rule that it was written for |
| Two known issues of shared models | Promoted, with the same scenario and clauses |
| No test flooded a small pool whose hosts stall | **Ran** 20 machines with stalls of 19 ms a second, on 12 seeds. At 7b7934f4 all kept every promise, and now three break `2.tenant`. The cell lends more: 60% of the products are in time, against 57%. With CPU charged, two of four seeds break a promise, with or without the deleted margin. It is now a known issue |

### Ratings and the checker

| test | verdict |
| --- | --- |
| `TestAPoolThatOnlyJustHoldsItsFloorIsRatedAtIt`, now a known issue | Right, since only a lifted rating passed it. Its scenario and assertion are the same |
| `knownSharingSeeds`, with seeds 15, 22 and 24 | Weaker, for the same reason, and only for `2.under-rated`. The list speaks of 50 seeds, but only 1 and 13 to 26 were played for it |
| `TestJitterAndTheReserveLowerARatingWithNoFloor` | Its lower bound fell from 80% of the limit to 70%, since the old one was the floor itself. It gains an upper bound |
| The checker's `2.under-rated` | Looser: a dispatcher's limit is divided by the factor of a `slow_host`. That is right, since no true rating could meet the old limit, and a slowed machine already didn't count. The self-test plants a rating on each side of the new bound. No other clause changed |
| `TestDispatcherSpeed` | Rightly replaced. Its cases of misses and of cheap refusals have no input any longer. So no test says that a flood leaves the rating alone. **Ran** a flood of 2.5 times one dispatcher's CPU by gRPC: after 5 s the rating was 0.6 of what it carries |
| The tests in `plan`, `explain`, `settings` and `controller` that take their figures from the plan's `Relay` | As strict. They took them from the planner's formula before, too |

### The rest

| test | verdict |
| --- | --- |
| `TestNoIDIsWonTwiceUnderReplacementsPartitionsAndRestores` | As strict about second wins, with one more fault. Its operator gives the word that the leader names, which is true, since every earlier dispatcher has been killed. **Ran** with only `forget`: 2 of 16 seeds wait for `release-ids`, and no ID is won twice. The new fault changes what each seed draws |
| `bench`'s comparison with a real model | Looser on purpose: it allows the rounding that direct calls show. An exact FP32 model is still held to every bit, but an exact 16-bit one may be off by two steps. Its test plants shifted scores and a changed last bit |
| `profile`'s tests, and `--slots=1` in `e2e` and the examples | As strict. They name the old defaults, and keep their limits and seeds |
| The tests that follow the ingress stage, the cell's new packages and `query_time` | As strict. Only calls, fields and packages changed |
| `TestTheIDsOfAProxyThatRunsOrHasLeftComeFree` | As strict. It now waits until its pause has taken effect |
| `TestARestoreFromBeforeAVersionsFirstLoadKeepsItsConfiguration`, which is new | It could kill the controller before the registrar had the digest. It now waits for that |

## 8. From 21d73ed4 to 6e37dd3c

| test | change | as strict? |
| --- | --- | --- |
| sim `TestOneTenantsLargerQueriesGetNoOtherTenantsRefused` | flood 4/s became 5/s; the old case is a known issue | **Weaker.** A workload changed after a failure. At 4/s 21d73ed4 keeps every promise, and the later code breaks `2.tenant` (bulk, 18 of 19), with a rating of 159 for 125. New `TestLargerQueriesWithinATenantsShareCostAnotherTenantNothing` guards the other tenant at 4/s |
| plan `TestAMinorModelOnTwoMachinesIsRatedByItsOwnWindows` | factor 1.5 became 1.1; sole model bounded to 100-125 | **Weaker** for the minor model: 110 may pass, and it is rated 133. `minor < 125` would restore it. Stricter for the sole one |
| registrar `TestTheTableMatchesAMap` | two tiers; the oracle asks `old.Age` | Slightly weaker: it can't see a false fingerprint. A forgotten key is still caught |
| registrar `TestAFullTablePasses…` | exact tier may fall short by a key a shard; after `exactTicks` it checks `recalls`, not the vote; 14 bytes a key | Slightly looser on the count, stricter on bytes; yes for "forgets nothing" |
| registrar `TestBusyRegistrarsCoverEveryWaitInARow`, `TestAKeyFromTheDiskKeepsItsAge` | `Used` for `Duplicate` | Yes: both refuse the repeat |
| registrar `TestNoCopyWinsAsItsKeyExpires` | runs `lingers` longer | Stricter that no copy wins; the key may be free that much later |
| registrar `TestATableHasEveryKeyForAsLongAsItSays` | either tier, in both directions | Yes |
| registrar `TestMemoryFollowsTheLoad` | same 40 bytes; counts the old set too | Yes |
| registrar `busy`, `fakeDisk`, `FuzzBlocks`, `TestDamageCosts…`, quota, reserver rig, keyfolder `expect`; members' rigs | signatures, more seeds, timed keys off by default | Yes |
| `BenchmarkLoading` (moved), `BenchmarkTable`, `BenchmarkStepToAMillion` | rewritten | assert nothing |
| kubernetes `TestAMistakeInTheValuesIsNamed` | 11051Mi | Yes |
| `TestWeakHostsServeWhatTheyCan`, `TestManyModelsKeepPromise2OnSlowerCores`, `TestASlowSecondServerOfARealModelLowersNoRating` | known issues became plain, same bodies | Stricter |
| controller `TestAnyMixOfFilesAndCommands…` | a helper; same seeds, same bound of 2,000, one more assertion | Stricter |
| settings `everySetting`, `TestEverySettingHasEveryKey` | a pipeline; `top_k` is exempt | Yes, but the exemption also covers a pipeline's `top_k`, which the file has anyway. Later draws shift |
| store `classes_test`, telemetry `models_test`, profile `worker_test`, gateway `forwarder_test`, hostgate `shares_test`, sim `playOnSlowCores`, client `Example` | a field or a signature | Yes |
| netloop crew, wire, place, plan layout and local, dispatch bench, gateway delivery and wayback, route home, oipbackend configreads, bench pack, sim full_loop | only additions | Yes |
| lab/check (12 files) | pipelines' limits | Yes: unchanged without a pipeline. With one, the length check moves to the load generator, which doesn't check that K stays at or above the top K |

Both weaker tests were then put right. The first has its workload of 4 a second again, and passes, since the higher rating now applies only to one or two machines. The second has the floor of 125.

## 9. From b226347a on: tests for a starved host

Tests in real time had failed on a host that withheld 30 to 47% of its CPU. A reader who wrote none of the changes judged each by its diff. **Ran** marks a planted bug or a run.

In sum: what moved to virtual time is as strict or stricter. **What stays on real processes is weaker,** since it no longer judges time, and rests on a twin in virtual time. The third table lists what has no twin.

### As strict, or stricter

| test | verdict |
| --- | --- |
| `oipbackend`: the tests with a cluster or a scripted server, now in virtual time | Stricter: the same assertions, and no resend or replay after a stall. They lose real threads and sockets, which only the new `TestOnRealSocketsEachCallerGetsItsOwnAnswer` has. **Ran** both forms with coverage: 83.2 and 81.7% of the worker and dispatcher. The worker's lines that only the old form reached are those of a stall or a socket's error. **Ran** with no query ever suspected, and with suspects failed at the first crash: tests of fatal queries fail each time |
| Its `neighbour_test.go`, `TestASharedMachineMeasuresEachVersionsSpeed`, `TestVersionsStayPaused…`, `TestAServerThatFailsAtRandom…` | As strict or stricter. The mock counts the same calls, and two excuses are gone |
| `pipeline`: `TestEveryAnswerEquals…`, `TestWhatACallerCanAsk…`, the two on classes | As strict |
| `gateway`: `TestGRPC`, `TestEveryProtocolRoutes…`, `TestMessagesOfEverySize…`, `TestCompressedMessagesKeep…`, `TestPredictionsThatCannotBeEncoded…`, `TestExplanationsWait…`, `TestLargeJSONAnswers…` | As strict or stricter |
| `TestAStopWaitsForASlowReader` | As strict, though its comment said that it needed real sockets. **Ran** with a stop that doesn't wait, and with one that hands over last: it fails each time |
| `netloop` `TestBadPeersAreDisconnected` | Stricter |
| `httploop`'s four, and `modelclient` `TestAServerThatAnswersEarly…` | As strict. The server's limits grow with the faults |
| The two `TestAProxyThatWakes…` | As strict about order, with no second play. They now cover one thread, and requests that the proxy answers itself |
| e2e's tests of tenants, members, tracing, `up`, sharing, model settings and IDs in a kernel | As strict about values and second responses. Deadlines are 10 s, and an `unavailable` ID is sent up to six times. Overload and expiry are no longer excused |
| `TestARealModelThatTurnsSlow…` | Slightly weaker: it halves the higher of two ratings, so a starved host can supply some of the fall |
| `observe` `TestACorrectionGainsOnTheCatalog…` | Stricter: the slack of 5% is gone |
| `gateway` `TestANewChannelsFirstCallIsAnswered` | As strict about each first call. Ten channels are open at once, for a hundred |
| The upgrade test | Stricter: used IDs must stay used after going back |
| kubernetes: the budget's test, two evictions, `TestItKeepsUpWith4000Pods`, longer waits | As strict. Both holds are doubled, and the count of calls leaves out watches |
| `settings` `TestMistakesInAModelsOwnKeysAreNamed`, less one case | Right, since a version may now have other features. Two new tests cover that |
| `everySetting`, `store`'s classes, `first_models_test.go`, `registrar`'s benchmarks, the mocks, `tiny` and `bubble` | Only fields, signatures and sockets. `bubble.TestProcesses` lets goroutines be left, as real time did, and a failure inside it still fails the test |
| sim `TestOneTenantsLargerQueriesGetNoOtherTenantsRefused`, against 21d73ed4 | The same scenario, rate and assertions. **Ran:** it passes. At 3 a second it is a known issue |
| plan `TestAMinorModelOnTwoMachinesIsRatedByItsOwnWindows`, against 21d73ed4 | As strict. The factor fell from 1.5 to 1.1, but both ratings now have bounds, 125 to 136 and 100 to 125, where only one had 70 to 136. A planner that ignored `Minor` can't pass. **Ran:** it passes |

### Weaker on real processes, with the old assertions in a twin

| test | what real processes no longer judge | twin |
| --- | --- | --- |
| `playTwice`: `PromisesHoldThroughFaults`, `AReclaimWithNotice…`, `OverloadIsRefused…`, `AZoneIsLost…`, `StockCallersAskForSeveralModels`, `StockClientsAreJudged…`, `ARollingRestart…` | Promise 2, `1.answered`, `1.local-outcome`, `1.unavailable`, `4.cut`, `4.orphan`, the median, and the exact rollouts. They need predictions for 15 to 80%, and up to 0.45 may cross zones, for 0.2. So a query that never ends, or a cut that is never met, passes there | Each one's `/sim`, with every clause. It doesn't run the real event loop or sockets |
| `PromisesHoldThroughFaultsFromOutside` | The same | `…TheSameFaultsInTheSimulator`. It lacked the median, which is **added** |
| `EachMachineIsAProcess…`, `AHostOutlivesItsBench…`, the install's bench | The same, and 70% of predictions for all | `sim calm.yaml`. It asked for 99%, and **now asks for all** |
| `AFrozenDispatcherCostsXDSCallers…` | The second, and that the frozen one had a share | The same name in virtual time, with two dispatchers for three |
| stock `test_failover`'s `Proxy` | Two deadlines for each query, and no refusal after 3 s | The named twins had no proxy. **Added** `TestAProxyEndsEveryQueryWithinTwoDeadlines…`, with the old bounds. **Ran** with a proxy that gives up 100 ms late: it fails |
| kubernetes: the tests under load | 99% within 500 ms, with no resend. Now 99% must be answered at a deadline of 20 s, late or not, with 400 open at most. A query gets four tries if registrars are slow, no dispatcher can be reached or its deadline is exceeded, so an outage of up to about 3 s can pass. The last two causes were added after failures on a starved host. They gain a check that no Pod stops before its replacement starts | `TestTheChartsWorkloadIsInTime…`. It has no Service, probes or evictions of Kubernetes' own, no rotation of certificates, no scale-down and no model server |
| `examples/shared/demo.py` | A renewal may see 10% refused, for none | `RealModelsShareRentedMachines…` |

### Weaker, with no twin

| test | what nothing judges now |
| --- | --- |
| stock `test_failover`'s `HAProxy` and `GRPCBalancing` | How soon they leave a lost dispatcher. It was 3 s, and is 5 minutes. They still must leave it, with right scores |
| stock `test_xds` | How soon grpcio leaves one. The twins use grpc-go and a model of it |
| `TestABenchChecksARealModelAgainstDirectCalls` | That a bench of a real model keeps every promise, and gets a prediction for every query. It needs 70%, each checked |
| `TestTheWitnessSeesAHostFreeze` | That every local outcome is witnessed. Most must be |
| The tutorial, the guide and the examples | Their deadlines on a real cluster, which are now 5 or 10 s |
| `TestRentedPodsServeAModelOfYourOwn` | That no Pod of the old version is left as soon as the first ones are replaced. It waits for that |
| kubernetes' stand-in kubelet | It holds SIGTERM back until a container has started, as a real one doesn't. So no test of the chart stops a Pod that early |
| CI's `schedules` | **A reduction:** seeds 4 to 40 of each kind, where it played 4 to 100. No seed was dropped for failing, as far as the history shows |

The old form of the tests of fatal queries failed in that run for coverage, on an overloaded host: one query took both of two servers, and good queries failed beside another. Virtual time has no such stalls, so the move hides that. Both are now [known issues, with tests in virtual time](bugs/fatal-query-after-a-stall.md).

### The stand-in kubelet's last change

A whole run of CI failed because a sidecar exited with 2. Its pod had been deleted just after its start, so the likely cause is a SIGTERM that came before `main`. Another reader judged the change, by reading only. The cause is well supported but inferred, and the check is **slightly looser:** a container with no startup probe now passes if it is asked to stop, and exits with 2 in silence within 10 s of its start. Unasked exits and panics still fail.

## 10. From 9803cb50 to bcab3ab9: a witness of stalls, and fixes

A reader who wrote none of the changes judged each by its diff. Tests in real time are compared with 21d73ed4, under [this rule](../docs/testing.md#tests-in-real-time). **Ran** marks a planted bug or a run. No test of `e2e`, `stock` or `kubernetes` was run.

In sum: on a quiet host, nearly every check that section 9 lists as lost is back, with its old limit. After a stall, more is set aside than the rule allows. The fixes weakened no test beyond their recorded costs.

### Section 9's weaker tests

| entry | restored? |
| --- | --- |
| `playTwice`'s seven tests, and `PromisesHoldThroughFaultsFromOutside` | Yes: every clause, the median, 0.2 across zones and the exact rollouts. But see the last table |
| `EachMachineIsAProcess…`, `AHostOutlivesItsBench…`, `TestABenchChecksARealModel…` | Yes. No query may be missed |
| The install's bench, the tutorial, the guide, the examples, `examples/shared/demo.py` | Only if the host never stalls during the whole script |
| The frozen dispatcher under xDS, in Go and Python | Yes: the second, and that it had a share |
| `test_failover`'s `Proxy`, `HAProxy` and `GRPCBalancing` | Yes: two or three deadlines, and 3 s |
| kubernetes: the tests under load | Yes: 99% within 500 ms, with no resend |
| `TestTheWitnessSeesAHostFreeze`, `TestARealModelThatTurnsSlow…` | Yes |
| e2e's deadlines of 10 s and its resent IDs; the two `TestAProxyThatWakes…` | Yes |
| CI's `schedules` | Yes: seeds 4 to 100 |
| `TestRentedPodsServeAModelOfYourOwn` | **No** |
| The stand-in kubelet's late SIGTERM, and its pardon for a silent exit with 2 | **No** |

### As strict

| test | verdict |
| --- | --- |
| `e2e` as a whole | Stricter in two ways: a panic in any log fails the test, and no refused query is sent again. `calm`, `stock` and `rolling` have fixed pools, so they no longer try the search |
| The helpers of `gateway`, `admin` and `client`, and `route`'s socket test | As strict on a quiet host. They skip after a stall, where they sent again |
| `httploop` | The server's limits grow with the faults. Its other changes are set-up |
| `TestStreamGoesOnAfter…` | The same assertions, in virtual time |
| `TestARegistrarTellsARestoreOfAShadow`, deleted | Its successor's cases with a stale dispatcher need the registrar's word. The known issue beside it is now a plain case |
| `TestARestoreFromBeforeALaterRolloutRollsItBack`, `TestAVersionKeepsItsOwnSettings…` | Each asserted the bug, and now asserts its absence. The rating's floor and the 3 minutes stay |
| `TestWhichVersionsAreTakenBack` | Stricter. Only new cases skip the check of `Revives` |
| `TestMistakesInAModelsSettingsAreNamed`, `TestAStuckDisk…`, `TestADispatchersKeyHalts…`, `TestAStuckController…`, the audit's operator | They follow a new syntax, field or step, with the same limits |
| `TestSnapshotsHoldEverything`, admin's `restoresWhole` (not declared) | They leave out only the new field `served`, which a restore adds. Two new tests cover it |
| The rigs of `ration` and `tiny`, `store`'s classes, released formats, `word_test.go`, and all others | Only fields, layout or more cases |

### The cost of a right answer

| test | cost |
| --- | --- |
| `TestAFileBringsNothingBack…`, `TestTheOperatorCanRepeatLostChanges…` | A restore's wait refuses more changes. It now takes a file's cut, as undated. **Ran** with an undated cut outranking a lower one: `TestAnOldFileUndoesNoCutThatARestoreHearsOfLater` fails |
| `TestARestoreFromBeforeARolloutKeepsEveryModelRated` and `…KeepsTheOperatorsWorkers` | With no informant, a version may be a shadow, so they assert that it is kept apart, and no longer a rating. The other informants are judged as before |
| `TestNoVersionScoresTheInputsThatWereChosenForAnother` | Only a proven version stands in. It gains a check that the other had shoppers |
| Ten tests of `oipbackend`, `codec` and `route` | Their models name their inputs, or give `ranking_inputs`. The assertions are the same, and new cases cover the old declarations |
| `TestAnOutputThatIsGivenOnlyOnRequest…`, `TestEveryProbeAndTrialHas…` (not declared) | The same |
| `TestOnlyADeclarationThatNoProbeDisproves…` (not declared) | Under `per_row=*`, three models that the probe can't see into no longer have their shopper divided. It asserts just that |

### Weaker, and how

| test | how | what would mend it |
| --- | --- | --- |
| `lab/calm/timed`: the examples, the tutorial and the install's bench | **It can play a failure again.** A stall before the script has exited discards its result, though it had found a wrong answer. **Ran** a script that printed one and took 3 s to exit with 1, on a busy host: it passed six times of six | Have scripts leave a mark at a wrong answer, before they clean up, and fail on that mark |
| Their second run | It has no witness. The shared demo may have 10% refused, and the tutorial resends without limit. The install's bench may lose 30%, and ignores every violation, of money too | Fail the bench on any violation that isn't about time. Bound the resends |
| e2e's `judgesTime` | **It sets time aside with no stall,** if the run is invalid. At 21d73ed4 that failed. A slow Go client makes the generator lag, and so excuses the median, `4.cut` and `4.orphan` | Fail an invalid run unless the witness saw a stall |
| e2e's `isAboutTime` | **Money:** after 150 ms of stalls, a cut that is never saved or met passes, and so does an orphan that is never released | Always judge `4.cut` and `4.orphan`, or allow them only the time that was lost |
| `TestStockCallersAskForSeveralModels`, `TestAZoneIsLost…`, `TestAReclaimWithNotice…` | **Versions:** after a stall, nothing checks the rollouts, which versions scored, the share across zones or the replacement | Keep floors, such as 0.45 across zones and one rollout |
| kubernetes: the budget's test | **Money:** the judge's hold is 2 s short of 4 s at 21d73ed4, and 4 s short of 8 s now, on any host | Judge with a hold of 6 s |
| kubernetes: `TestRentedPodsServe…`, the stand-in kubelet | As in section 9, on any host | Check the Pods at once unless the host stalled. Pardon the exit only after a stall |
| kubernetes' `keepsAnswering`, and stock's `test_failover` and `test_xds` | 50 ms of stalls in all, over 3.5 to 6 s or more, excuse a miss, though none overlapped it. In kubernetes, any error is spared, even a 401 or a 500 | Count only the worst half second. Spare only refusals and timeouts |
| Waits that grew with no witness | kubernetes' 1 or 2 minutes are 5 or 6. Stock's 30 s are 300. Its readiness may take 20 s, where it was checked at once. `test_too_slow` has a deadline of 2 s, for 0.2 | Use the old limits, with stalls not counted |
| `lab/stock`'s `rideOutACut` | After a stall, the caller needn't leave at all. It used to play again | Wait for it to leave, as the xDS test does |
| The witness | A thread that waits 25 ms for a core counts as a stall, even behind the test's own processes. **Ran** 4, 16 and 48 of those on one core: 0, 0 and 171 ms of the worst second. The host was busy, so that shows little | Count such waits only while others crowd the cores |

### What was mended after this check

These follow the table above. Nobody has checked them again.

- `timed` fails on a wrong answer that a script has reported, whatever the host does. The install's bench always judges promises 3 and 4, and the tutorial sends a query four times at most.
- `e2e` fails an invalid run unless the witness saw a stall, and always judges `4.cut` and `4.orphan`. The zones' tests keep the floors of one rollout and 0.45.
- The budget's judge has a hold of 6 s. A miss is excused only by 50 ms within half a second, and in kubernetes only if it is a refusal, a time-out or a lost connection.
- `rideOutACut` waits for the caller to leave.

Still weaker than at 21d73ed4: `TestRentedPodsServe…`, the stand-in kubelet, the waits that grew, the examples' second run after a stall, and a reclaim's replacement after a stall.

## With the changes for floods, digests, witnesses and the one wait

These tests changed after `ce96a12a`. An independent tester checked each group, and what they found weaker follows the list.

### Pipelines

- `pipeline`, `predlog/logfile`, `test/shadow`, `settings`: pipelines with own tensors now list `per_row`. Assertions stay.
- `TestEveryAnswerEqualsWhatDirectCallsGive`: top K on the plain `listwise` model is now refused (asserted in "a mistake is named"), and the case goes through its pipeline of one stage. The text for inputs of unequal length is new.
- `TestAnOutputOfTheWholeQueryIsNeverCutToTheBestRows` lost its plain top K case: top K gives no second output now (refusal asserted in "a mistake is named").
- `TestAStageThatReadsByPlaceGetsNoRankingQueryUnconverted` and `TestAStageGetsItsRankingQueryWhateverIsSentOrNamedForOthers` tested the conversion for each stage, which is deleted. `TestEachStageOfARankingQueryGetsTheInputsThatItsWorkersMake` and `TestAVersionThatDoesNotFitItsPipelineIsNeverCalled` replace them.
- `TestAStageGetsTheTensorsThatItDeclaresAsTheyWereSent` lost "a list across": such a list can't be declared.
- `gateway.TestACanaryThatTakesOtherInputsChangesHowNoRequestToItsPipelineIsRead` is removed: the gateway no longer looks at versions. `test/shadow.TestACanaryThatDoesNotFitItsPipelineIsRolledBackUnseenByCallers` covers the canary.
- `tensor/leftout_test.go` follows the mark's new content, and also checks the inputs' order.
- Three `TestKnownIssue…` became ordinary tests (the rows above).

### Digests

- dispatch `TestAMachineWithAnotherConfigurationSharesNoQueryAndNamesNoVersion` and the known issue became `TestAConfigurationThatNobodyAcceptedAnswersNoCaller`: the same four times of the save, and now no batch at all for the other digest. Stricter.
- e2e `TestAnEditedStartCommandAnswersInNoVersionsNameUntilItIsAccepted` (now `...GetsNoQueriesUntil...`) and `TestARestoreFromBeforeAVersionsFirstLoadKeepsItsConfiguration`: no answer, in place of `(unknown)`.
- oipbackend `TestServersThatNameNoVersionShareAQueryOnlyIfTheirWeightsAreEqual` asks eight at once, since the veto makes its queries whole and one machine took them all. The same assertions.
- `TestADigestOfAServerThatStatesNoConfigurationCoversItsTensors`: its model gets an empty codec.
- Known issues that became tests, with a change: AOTInductor compares `Details`, not `Settings`; dynamic batching moved to oipbackend, since it depends on `per_row`; the retired versions' test expects a refusal, not the old digest; the start command's test gives the model an earlier version with the old command (a command that no version had is still taken); the edit that is put back has statistics on, and edits once; the slow index is slow from the start. The last two keep a known issue for the original set-up.
- controller `TestKnownIssueARestoreThatNobodyInformsKeepsAVersionsConfiguration` is now `TestARestoreThatNobodyInformsTakesNoChangedConfiguration`, otherwise unchanged.

### Registrars' identities

- registrar: clusters with disks now have a leader by default (`c.led`), since replacements and restarts beside a dead peer need one. Tests about having none, and TestFoldersOfTheLastReleaseAreRestarts, turn it off.
- TestAKeyFromTheDiskKeepsItsAge became TestAKeyFromTheDiskAgesInAnOutageOnlyIfAPeerHasTimedThat: same two cases with a peer that stays up, plus one in which all stop and the key is kept.
- TestOnlyAFolderThatProvesItselfShortensTheCopy: three cases with stepped clocks now expect 2 gaps in place of 0; their checks on the key are unchanged.
- TestAFolderOfAnEarlierReleaseOpensWithEveryID: its 25 minutes pass while the registrar runs, in place of by a set clock.
- TestEveryKeyInASoundBlockIsLoaded: never damages the very last block, from which ages now count.
- members TestARestoreRecordsNoSecondStartOfACopiedFolder: after confirm-restore it expects a named wait and `forget`, in place of a win (that win was the bug). It absorbs the known issue AConfirmedRestoreLetsNoCopy….
- Tests of release-ids build the word from uptimes; TestAWordThatComesLate… also sets the clocks back.
- Known issues that became ordinary tests: OldFolders… (now also with the leader on the old side), …ClocksAheadKeepTheirIdentities, …ClocksHoursAhead… (as TestNoStepOfTheClocksCostsRegistrarsTheirIDs), OneOfTwoHedgedCopies…, AProxyThatStopsInGoodOrder….
- keyfolder TestTheListOfOutletsIsOverwrittenInPlaceAndChecked: a damaged list reads as one byte, so that the registrar can tell it from none.

### Registrars' folders

- `keyfolder.TestOldFilesAndAbandonedClustersAreDeleted`: a gap between two files now ages them by a minute at most (for I4), so one file dated 4 hours back no longer expires. It now has 63 files that are 5 hours apart, and checks that exactly the two beyond the limit go.
- `registrar` helpers only: `table.bytes` counts a shard's capacity and pointers; `busy` reads `len(slots)`; `fakeDisk` has an `arrange` hook. No limit changed.

### Folders that were not read

- TestEveryKeyInASoundBlockIsLoaded damages the last block again. Its lower bound on ages counts from the last sound block.
- TestAFolderOfAnEarlierReleaseOpensWithEveryID opens the folder after an outage of 25 minutes again. It expects `duplicate ID`, since an untimed outage ages no key.

### The one wait

- `TestAPowerCutNeedsNoOperatorThoughTheRegistrarsComeLastAndBlank` asserted the bug (blank answers end the wait). Now `…ComeLastAndOneIsLost` and `TestAPowerCutThatLeavesTheRegistrarsBlankEndsWithTheOperatorsWord`.
- `TestARestoreWithholdsAClientTokenUntilTheRegistrarsHaveAnswered` is now `…UntilItIsConfirmed`: its "lost" case needs the word.
- `TestAClusterWithNoTenantsServesThroughARestoreBesideARunningDispatcher` is now the opposite, `TestARunningDispatcherConfirmsNoClientToken`: a recorded cost.
- Former known issues: `RegistrarsThatAllMissed…` sends by `Command`, as the admin API does; `AFolderThatAnEarlierRelease…` marks its snapshot as format 7, as 0.6.0 did; `ARaiseInOnlyOneLog…` has the word before and after the roll call, and a tenant's return too; `AFlagThatWasLeftInPlace…` has a registrar (the old body stays as the known issue above).
- `TestControllersThatMayBeOnOldDisksGiveNoVersionItsFirstConfiguration`: set-up only (new signature).
- Lab: `sim`'s registrars keep their keepsakes over a restart with `disk: kept`. The played operator gives `confirm-restore` once it has restarted most controllers and blanked most registrars (`TestEveryControllerAndRegistrarRestarts`).

### Restores, which nobody else has checked

- controller/configs_return_test.go:128 sets `Restoration.RegistrarsRan = true` in place of `Members.Unidentified = false`, to get the same state (a cluster with registrars). Assertions unchanged.
- store/classes_test.go classes two new saved fields.

### Full cells, which nobody else has checked

- lab/sim `TestKnownIssueADispatcherOfLargeListsAnswersMostOfItsLimitPastIt` is now `TestADispatcherOfLargeListsAnswersNoFewerPastItsLimit`, with the same scenario and a stricter bar (1.0, was 0.7).
- lab/sim `TestKnownIssueSharedModelsThatLoseAZone…` is an ordinary test, otherwise unchanged (18 s).
- registrar/excess_test.go: its fake loop's `InTurns` is renamed `Worked`. No assertion changed.
- ration/ration_test.go: the rig also counts the rations that are told.

### Top K, which nobody else has checked

- `TestWhatACallerCanAskOfAPipeline`: top K by a BYTES output is refused from the metadata, before any call, so the expected text has the declared shape `[-1]`, not the answer's `[300]`. Still `invalid`.
- `TestACanaryPassesOnlyIfItsShoppersAreAnswered`: one case added.
- lab/tiny: the option `Halved`; its leader saves a digest under the machine's own version if that is listed, and not always under the first.

### Floods and the rest

- `TestALoopGivesItsWritesAwayOnlyWhileItIsShortOfTime` has steps of 500 ms, 500 ms and 2 s, for 100 ms, 200 ms and 1 s, since the rule changed. It has two new cases.
- `TestNoFaultAllowsASecondResponse` also counts refusals that share a frame. `TestPackedMachinesServeUnderTheirOwnNames` and `BenchmarkKeptBackQuery` follow new signatures.
- The gateway's tests' relay delays each read by itself. `TestACanaryThatDoesNotFitItsPipelineIsRolledBackUnseenByCallers` expects the new cause. Nobody else has checked these two.
- The script for W13 counts an answer as `(unknown)` as wrong, which the rule for servers that name no version allows. `TestUnnamedServersWithNewWeightsClaimNoVersionAndShareNoQuery` takes its place.

### Found weaker, and not mended

- `TestAConfigurationThatNobodyAcceptedAnswersNoCaller` no longer checks mixing once both digests are accepted, and passes if its callers get no outcome. The two e2e tests that expect no answer accept any error.
- `ARaiseInOnlyOneLog…` asks for at most $3, where it asked for exactly that. `RegistrarsThatAllMissed…` returns before its restore, since its command now fails.
- The played operator counts restarts cumulatively, so it can confirm a state needlessly.
- The loop's test above is looser on time.
