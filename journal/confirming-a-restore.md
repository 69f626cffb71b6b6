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
A majority of the registrars or the operator ends that.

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

## What stays

A change is acknowledged once most controllers have it, and reaches the registrars just after. If most registrars were down then, and only they return, they confirm a restore without it.
Closing that would make a budget cut wait for the registrars, which promise 4 forbids. It is a change after the only backup, with no witness in reach.

An independent check played this, and the cloud billed $0.50 under a cut to $0.20. But a witness was in reach: the cut had marked the remaining machines with its version.

| option | verdict |
| --- | --- |
| Ask every registrar, and not a majority | Closes it, but one lost host then makes every restore wait for the operator |
| Accept no token until the cloud has been listed | A cloud's outage would become the callers' |
| **Reopen the wait if the cloud shows a version above all that the informants know** | Built. The listing comes before any renting, so such a cut is never overspent. It costs a wait after a restore whose registrars had missed only a launch |

What is left is a change that left no mark: a revocation, or a cut that released no machine or all of them.
