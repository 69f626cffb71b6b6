# The 91 weakened promises in the manual of 0.5.0

*Model-written.* Two independent readers listed each place where that manual promised less than the brief (E, L), or less than an earlier manual (W, X).
The verdicts come from one maintainer's reading of today's pages, tests and constants. Nothing was played for them, and nobody has checked them.

*Fixed* means that the stronger promise holds again. *Narrowed* means that a part is fixed, and the row says what is left. *No fix* has an argument, on the [page of promises](../docs/promises.md#where-the-promises-end) unless the row gives it.
*Words* means that only the statement had gone. *Not reached* means that the weaker promise stands, and that no fix was tried. The [contradictions](contradictions.md) have their own page.

## One response, and the right one

| | the weaker promise | verdict |
| --- | --- | --- |
| E1, E2, L1 | A second response after a stop of 2 minutes, a library's resend, or a restart of most registrars | Narrowed to 30 minutes, or a majority's lost folders. The rest has [no fix](bounds-of-one-response.md) |
| L2 | `members forget` rests on the operator's word | No fix |
| E4, W2, W11 | A stock client hears nothing from a frozen dispatcher, and a starved proxy is late | No fix. Late predictions for calls that queue behind a pause were [tried, and stay open](bugs/calls-queued-behind-a-pause.md) |
| E5 | The Go client says `unavailable` after its own pause, and needs a round trip under 300 ms | No fix for the first. The second wasn't reached |
| E6 | Undated IDs are `unavailable` after a minute at our limits | Narrowed to five minutes at 16 times those limits. The rest has no fix |
| E7 | Wrong scores under a false `per_row`, which the guide's example set | The example is fixed. The rest has no fix |
| E8 | The model never sees six parameters | Not reached |
| E9 | A reload keeps the old version's name | [Narrowed](bugs/two-sets-of-weights-under-one-name.md) to weights that no repeated request tells apart |
| E10 | Two sick machines make a good query `invalid`, and `FAILED_PRECONDITION` blames the request | The first is [narrowed](bugs/sick-witnesses.md). The second wasn't reached |
| E11 | Lists are cut for 0.25 s after an overload | Not reached |
| W1 | No page gave a gateway's bound of two deadlines | Words. It is promise 1, and the API's page has it again |
| W14 | No page said whether `invalid` spends an ID | Words. It spends none, as the API's page now says |
| W10 | The Go client's figures for failing over had gone | Not reached |

## In time

| | the weaker promise | verdict |
| --- | --- | --- |
| E12, W6, X6 | IDs need most registrars, which may be away for only 2 to 4 s, and take long to vote | No fix for the majority. One tenant no longer fills them. **A restart now takes longer,** up to 12 minutes at the peak, which is a cost of the [longer memory](half-an-hour-of-ids.md) |
| W13, X7 | More memory for dispatchers and registrars | A dispatcher's bounds now follow its limit. **A registrar needs far more,** for the same reason |
| E13, W4, W9 | Floods beyond the CPU, which isn't divided by model | [Narrowed](spending.md): what a peer spends has an owner. The rest is open |
| E14 | Whole queries are never shortened, and the checker allows 1% | No fix for whole queries, whose rows may depend on each other. The rest wasn't reached |
| E15, L6, X8 | Ratings hold only within a range | Not reached. Its ends are known issues with tests |
| L7 | Some classes are left out of the rating | No fix for a deadline that no pool meets. A small, urgent class is open (D8) |
| E16, L11 | The rating counts one call a batch, and assumes the Go client | The first is [narrowed](bugs/unshared-calls-rated-as-merged.md) to its first seconds, and to shared machines. The second wasn't reached |
| E17, L12 | Huge queries take a small pool's rating near 0, and nothing changes without controllers | [Narrowed](bugs/huge-queries-took-every-models-rating.md) to their own model. The second has no fix |
| E18 | A cut or `drain` doesn't wait for copies, `min_zones` rents nothing, and `rollback --now` refuses load | `drain` and `min_zones` are fixed. A cut can't wait, by promise 4, and `--now` asks not to |
| E19, L8 | A flood from many senders needs tenants, and insurance needs a request and money | No fix: senders without names can't be told from callers, and a spent budget buys nothing. The default for zones wasn't reached |
| E20, L13 | The figures are for the Go client and simulated machines, and some were old | `faults` and `reclaim` were measured again, and hold. `overload`, `many-models` and `market` are open. No real Triton was run |
| E21, L14 | The checker's allowances | Not reached |
| L9, W17 | The rating may dip in a move or a rollout | It doesn't under a fixed demand that is met (D10). No fix where machines fail, or the budget is short |
| L10, X5 | Nothing is rented on EC2 for 5 minutes after a majority's restart | No fix |
| L5 | `helm upgrade` lost the simulated machines | Fixed: they are Pods, which are replaced in waves |
| L15 | A restore released machines, and made dispatchers exit | [Narrowed](bugs/restore-stopped-what-served.md) to models that the backup lacks, and to old registrars that have stopped |
| W3 | A fatal query may cost more than two servers | Narrowed by [remembering it](bugs/fatal-query-sent-twice.md). The rest is open |
| W5 | An idle HTTP/1.1 connection was kept for 20 s, and not 2 minutes | [Narrowed](bugs/idle-http1-gets-408-early.md): 40 s |
| W12 | The bounds on ejection and hedges had gone | Words for ejection (`TestEjectionTakesNoMoreThanThePoolCanSpare`). Hedges for a silent machine weren't reached |
| W15, X9, X10 | The figures for priorities, stuck streams, brief floods and a command's patience had gone | Not reached |
| W16 | A gateway is ready when no dispatcher reaches the registrars | Kept: it still serves queries without IDs, and a balancer has nowhere better to go |
| X12, X14, X15 | What follows a cell's last machine, what a new leader keeps, and how busy a plan's dispatchers are | Words (`TestWaitingQueriesArePassedOnWhenTheLastMachineLeaves`, `TestTheReserveIsRentedKeptByTheNextLeaderAndGivenBack`, `TestANewLeaderMeetsABurstThatTheOldOneLearnt`). The old times weren't checked |

## Saved changes and the budget

| | the weaker promise | verdict |
| --- | --- | --- |
| E3, W18, L3, L4, L16, X1, X2, X16 | An upgrade is a full stop, the way back loses later changes, and old flags stop a node | Not reached. This release's upgrade is a full stop too |
| E22, L18, L24 | Lost versions go unnoticed, and a dispatcher's key halts the controllers | Narrowed, since [registrars are witnesses](bugs/old-disks-lost-versions-silently.md) and [a claim needs proof](bugs/dispatchers-key-halts-the-controllers.md). The rest has no fix |
| L17, L32 | A restore loses later changes, and one with no witness may evict its own pool | [Narrowed](restore-facts.md): it keeps facts from every witness. With none there is no fix |
| L19 | A change without a base can undo a later one | Narrowed by [tickets](bugs/change-saved-after-versions-denied-it.md). Requiring one would break released callers |
| L20 | With one of three controllers down and another restarted, nothing is saved | No fix, since the restarted one's disk may be old |
| L21, L22 | A leftover flag or a sync by Argo CD founded a cluster | Fixed ([flag](bugs/leftover-new-cluster-flag.md), [sync](bugs/each-sync-made-new-credentials.md)) |
| L23 | No steps for a restore on Kubernetes | Fixed |
| L25, X3 | Timers free EC2's money | [Narrowed](bugs/timers-freed-money.md). The rest has [no fix](bounds-of-money.md#ec2s-timers) |
| L26, L27, X4 | A new cluster neither counts nor ends a lost one's machines | It now [counts them](bugs/founding-beside-a-lost-id-tag.md), but for one case that is open. It ends none, since they may be a live cluster's |
| L28 | EC2's on-demand price isn't enforced, and nothing has run against AWS | Not reached |
| L29 | The budget covers only rented machines | Narrowed, since the chart rents Pods under it. Traffic and disks weren't reached |
| L30, X11 | A cut can be slow, or stay pending | [Narrowed](bugs/cut-beside-termination-protection.md). Disks that have just slowed are open |
| L31 | A missing demand spends the whole budget | Not reached. Released files rely on it |
| X13 | No page says that a leader hands over on SIGTERM, or saves a version when it loses the cloud | Not reached |

## Access

| | the weaker promise | verdict |
| --- | --- | --- |
| L33 | Callers got the operator's key | [Fixed](bugs/callers-get-the-operators-key.md) |
| W8 | Discovery needed no token | [Fixed](bugs/discovery-shows-the-cluster.md), but for a peer at a tenant's address. A kubelet's probes have no token |
| W7 | A cut-off dispatcher honours a replaced token | No fix: it must serve without controllers, by promise 3 |
| E23 | Local tunnels count as loopback, no certificate can be revoked singly, and a tenant's secret can be worked out | The last is [fixed](bugs/restore-loses-a-tenants-salt.md), since no secret is needed. The others weren't reached |
| L34 | Loopback needs no token, and metrics can't show promise 2 | Not reached |
