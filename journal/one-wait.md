# One wait, closed by default

*Model-written.*

## The problem

A restore and a restart of most controllers each had a wait, and the client token had a third. They ended on different evidence: every registrar's keepsake, any answer from most registrars, any answer from all, or dispatchers that had kept running.
A tester got past them in five ways on real processes, each with a bill of $1.00 under a cut to $0.30, or a revoked token that was served. [The earlier entry](confirming-a-restore.md) has how they grew.

All five had one cause. A change could be confirmed with no witness outside the log, so no set of answers proved anything, and each wait settled for a guess.

## The rule

Let W of the N registrars hold a change when its command succeeds, and let R vouch for a state. The state has missed nothing if W + R > N, and no voucher has lost its memory.

- **W is a majority.** The change is still saved and in force at once. Only the answer waits.
- **R is a majority after a restart, and N after a restore.** A restore also keeps rollbacks, shadows and earlier releases' cuts, whose W is 1.
- **A voucher shows a keepsake** of its own. A majority's must be no older than the last version which the log knows a majority to have synced.
- **Nothing else counts,** and the wait covers every token.

| question | options | choice |
| --- | --- | --- |
| Which commands wait | All; those whose draft tightens; those about a limit, for the last version that tightened one | The last. With all, `members forget` would fail just when it is needed. With the second, a repeat, a resent change or a file that changes nothing would succeed with no witness. So would a raise from an unwitnessed $3 to $5, which a restore turns into the backup's $10 |
| Which budgets count as cuts | Those below the state's; all | All. We built the first. But a raise from a restored $3 to $5 is a cut of the lost $10, which another backup still has |
| How old a keepsake may be | Any age; as new as the state; as new as what a majority is known to have synced | The last. Any age lets old folders vouch for newer disks. As new as the state needs the operator after a power cut that takes the registrars a moment before the leader. At first a restore held every registrar to that, and the schedule below found that one which was down at the backup then needed the operator |
| Dispatchers that kept running | All of them; most; none | None. A partition can hide a change from all of them, and W doesn't count them |
| A restart during the wait | Keep its witnesses; ask again | Ask again. The disks may be from the middle of an earlier wait, whose one witness has since been among the two that synced a revocation |
| What the caller gets without W | 200 with a warning; 504; a code of its own | 424, with the result. A script reads no warning. After 504 it would send the change again, and a replaced token would be lost |
| A raise that only the restored log of an earlier release shows | Keep it at the word; drop it | Drop it. It may have been confirmed, but a restore may always lose a raise, and never a cut |

Gone are the wait for any answer, the count of dispatchers, and the leader's second way to end a wait.

## The schedule

`TestNoDisasterUndoesAConfirmedCutOrRevocation` runs every role in virtual time. It draws budgets, tokens, revocations, files, rollouts and rollbacks, holds some up and retries others, and cuts off any registrars and dispatchers.
Then the controllers restart, get old disks or are restored, beside registrars that are late, blank or old. Its operator knows only what commands have answered. CI's 24 seeds take about 45 s of CPU.

| the code | seeds that fail |
| --- | --- |
| commands wait for no registrar | 3 of 12, with an earlier mix of commands |
| any answer from most registrars spares the wait | 2 of 24 |
| most running dispatchers spare it | 3 of 24 |
| the wait takes every change, and any base | 1 of 24: a retried token undoes its replacement |

Our first mix found only the first of those. A held-up command seldom met the later change that it could undo, so now the first of each round is always held.

It also showed that a cluster whose registrars have no identities, as in the simulator, never waited. A cluster now has registrars once most have synced a keepsake.
It doesn't draw raised prices, since the simulated cloud enforces every price.

## Costs

- With most registrars down or on failing disks, a new budget or a revocation takes effect, and its command fails after 10 s. Otherwise it takes one more sync.
- After a restart of most controllers, every caller gets `unavailable` until most registrars are up. Before, running dispatchers spared that wait, and a cluster with no tenants served through it.
- If most registrars are blank by then, or any is at a restore, it takes `confirm-restore`.

## What stays

- **Old folders beside old disks.** If the controllers and enough registrars all go back to one moment, every node in reach is just as it was after a power cut at that moment. No rule can tell the two apart, and a power cut must need no word. One registrar or dispatcher that knows better halts the controllers when it turns up, and the cloud's marks do so before anything is rented.
- **Disks from before any registrar ran** don't wait, since a cluster may do without registrars. Nor do commands and restarts after a restore of a backup from then, until an informant or the registrars show that some have run.
- **A word that was untrue** leaves no trace of what was lost. If a later backup of the lost history is then restored, the registrars confirm it, and a cut or a revocation that followed that backup stays lost. The schedule's operator throws earlier backups away at the word.
- **An earlier release's last changes** had no W. A restart on disks from before them is confirmed by a majority that may lack them. A restore asks all.
