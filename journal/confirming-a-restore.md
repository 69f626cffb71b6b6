# Confirming a restore

*Model-written.*

## The problem

A restore asked each registrar once, and went on when each had "answered or failed to". A refused connection counted as "nothing to tell".
A tester took a backup at $1 an hour, cut the budget to $0.30, revoked a tenant, stopped every node, and started the restored controllers 20 s before the registrars.
The cloud billed $1.00, and the revoked token got predictions, until the registrars came up with folders that knew better.

[An earlier entry](bounds-of-money.md#a-restore-with-no-witness) had argued that a restore with no witness "could only refuse every token and rent nothing", and treated that as absurd.
That was the wrong guess. Refusing is right, since the operator who runs `restore` is there to end the wait with one command.

## The rule

A restore begins unconfirmed. It saves no [proof of the cloud's count](ledger.md), so the existing invariant lets it request nothing, and it publishes its tenants without their tokens.
The registrars or the operator end that. At first a majority of the registrars did, and now [it takes them all](#every-registrar).

| question | options | choice |
| --- | --- | --- |
| How long to wait | A longer timer; no timer | No timer. Any length only moves the 20 s |
| Who may confirm | Any informant; a majority of the registrars | The majority. One dispatcher or folder may have been cut off before the change, and can't know it. They still tell of cuts and revocations |
| Which registrars count | Any that answers; any with a keepsake; one whose keepsake is no older than the backup, and lists it as a voter | The last. A blank folder and a month-old one both answer. A registrar that was replaced has a true keepsake, and has heard nothing since |
| How to stop the renting | A new check at each place that orders, repeats or releases as spare; withhold the count's proof | Withhold the proof. Five places already ask for it, and the replicated state enforces it |
| Whether to replace machines that die meanwhile | Up to the bill at the restore; not at all | Not at all. The lost cut may have been below that bill, and still under way |
| The default tenant | Always wait; never; wait if the backup lists tenants | The last. The client token isn't in the backup, and a cluster with no tenants can't have revoked it. Always waiting would stop every such cluster for a case that needs a first tenant and a revocation after the only backup. [That was wrong](bugs/a-restore-admitted-a-revoked-client-token.md): it is just what the manual advises |

## A leader must not confirm itself

The restored leader leaves its own keepsake with each registrar, blank ones too. The next leader would read that back, and find a majority.

| option | verdict |
| --- | --- |
| Leave no keepsake during the wait | Simplest, but a cut that is made during the wait would then have no witness, and the old keepsakes would confirm a second restore without it |
| Leave one only with registrars that have confirmed | Needs a keepsake for each connection, and loses the blank ones as witnesses of later changes |
| **Save who has confirmed, and put that list in the keepsake** | Built. A registrar's keepsake is replaced only after the version that lists it has been saved. An unconfirmed keepsake counts only at a registrar that it lists |

## Old disks

Controllers that return together on old disks had the same gap: with the registrars stopped and the dispatchers restarted, they led with old tokens until a registrar came up and halted them.
They now wait too. But every power cut looks like that, and registrars without folders would then need the operator each time. So here any answer counts, and so does a majority of dispatchers that have kept running. At first [one was enough](bugs/a-stale-dispatcher-vouched-for-old-disks.md).
What is left is old disks beside registrars that know nothing, which no node can tell from a power cut.

## Costs

- After the loss of the registrars' folders, tenants get `unavailable` and no machine is replaced until `confirm-restore`.
- A registrar that turns up late restarts the leader's term for about half a second, as any late informant does. That happens at most once for each.
- A restore from a survivor's log whose last version had yet to reach most registrars waits for the operator, though nothing was lost.

## A majority that had missed the change

A change is acknowledged once most controllers have it, and reaches the registrars just after. If most registrars were down then, and only they return, they confirm a restore without it.
Closing that would make a budget cut wait for the registrars, which promise 4 forbids. It is a change after the only backup, with no witness in reach.

An independent check played this, and the cloud billed $0.50 under a cut to $0.20. But a witness was in reach: the cut had marked the remaining machines with its version.

| option | verdict |
| --- | --- |
| Ask every registrar, and not a majority | Closes it, but one lost host then makes every restore wait for the operator |
| Accept no token until the cloud has been listed | A cloud's outage would become the callers' |
| **Reopen the wait if the cloud shows a version above all that the informants know** | Built. The listing comes before any renting, so such a cut is never overspent. It costs a wait after a restore whose registrars had missed only a launch |

That left a change with no mark: a revocation, or a cut that released no machine or all of them.

## Every registrar

This is a question of quorums. A restore is sure to hear of a change only if W + R > N, where W registrars hold the change and R of the N answer.
We had taken both for majorities. But a cut must take effect with registrars down, so W can be 1, and R must be N. "One lost host makes every restore wait" was the wrong reason to refuse that: the wait costs one command, which the operator who has just run `restore` is there to give.

| option | verdict |
| --- | --- |
| A registrar that has restarted vouches for nothing until a leader has briefed it | One that was cut off misses changes too, and can't tell that from its leader's death, which every restore follows. So none could ever vouch |
| Acknowledge a cut only once most registrars hold it | An emergency cut would seem to fail in an outage, though it is saved and in force. A restore would lose it all the same |
| Ask every dispatcher too | A backup lists dispatchers that have long gone, and lacks new ones. Most restores would wait, and the one that knows might still go unasked |
| **Every registrar must confirm** | Built. `TestARevocationOutlivesRegistrarsThatMissedIt` fails with a majority, whether the two were down or cut off |

The wait for the client token, after a backup with no tenants, had the same gap, and now takes every registrar's answer too.
The wait after a restart of most controllers keeps its majority. A power cut that one host doesn't survive is common, and must need no operator.

**The cost:** a restore with one registrar dead, blank or renamed rents nothing and serves no tenant until `confirm-restore`.

**What stays** is W = 0: no registrar was in reach from the change until the controllers' disks were lost, no dispatcher that knew of it answers, and the cloud has no mark. Every node that the restore can reach is then just as it would be without the change. Only an operator's word at every restore would close that, and the operator may have forgotten the change too.

## A budget of unknown age

A budget that the operator set after a restore outranked whatever the restore heard later. But "after" meant its arrival. A request for a cut to $5 that arrived again in the wait replaced a later cut to $3, and so did an old file that was applied before a late dispatcher spoke.

| option | verdict |
| --- | --- |
| Refuse a cut with no ticket during the wait | A cut must never be refused. Nor does it help a file that comes after the confirmation |
| Keep the stamp of the word that it replaces | A lost cut to $7 would then outrank it, and a second restore would lose the $5 |
| **Mark it as undated, with the stamp of the last word that it is known to follow** | Built. Against any word after that stamp, from another epoch, the lower amount holds. The mark is in the limits, so it outlasts further restores |

Other changes have no "lower of the two". So during the wait, one with no ticket or base is refused unless it is a revocation, and a file may not change a price or let a revoked tenant in.

**The cost:** a raise by a file after a restore is taken back if a lost cut turns up later. A command or `--overwrite` sets it for good.
