# Keeping old members out

## The problem

[Changing members](changing-members.md) left two ways for an earlier list to come back.

- **Old controllers.** An independent check replaced all three controllers, cut the budget and revoked a token. It then started the first three with disks from before, cut off from the new ones. They led a second cluster. The cloud billed $0.80 on a budget of $0.30, a dispatcher that started from them took the revoked token, and the real controllers halted on seeing their versions. A controller that had once been alone did the same by itself.
- **Old registrars.** A restore could name other registrars while a cut-off dispatcher went on with the old ones, or return to registrars that had been replaced. This had only been reasoned. Played in virtual time, each gave one ID two winners.

## What can't be done

No rule inside the log helps, since the old controllers are a majority by their own disks. They must hear from something else that recorded the change.

Take two histories. In the first, the power fails at a moment T, and everything returns. In the second, the disks are copied at T, the members are changed, and the copies are started. Suppose that in the second, every registrar and dispatcher that the copies hear has restarted since, and has heard from nobody who knows of the change. The copies then get the same messages in both histories, so they act alike. In the first they must serve, or no cluster would survive a power cut. So in the second they serve too. Only durable storage outside the controllers can tell the two apart, and the only such storage is the cloud.

The same goes for a restore. Old registrars that the restored controllers can't reach look just like those of a lost site, which is what a restore is for.

## The invariants

**G1. A change of the controllers ends with a new lineup, and is complete only once that is known outside the log:** to half of each membership of dispatchers, to a majority of the registrars, and as a mark on each machine of the pool. The lineup already has a number that only rises, and [R3](changing-members.md#the-invariants) already keeps it alive through restarts of registrars, so no new record was needed. Its number rises after Raft's last step, so a disk that has the number also has the new voters. Only the command waits for this. The new controllers vote already, and another change may begin.

**G2. A majority that has restarted joins only after it has looked for a later lineup, and found none.** It may hear from most dispatchers of its membership that were running, or from a majority of its registrars. One later lineup at any registrar keeps it out. A registrar that has restarted too, or whose port is closed, counts after 2.2 s, in which any leader or dispatcher that can reach it has told it. The check is part of the recovery, so old controllers write nothing to their logs, and a once lone one simply catches up when it is reached.

**G3. Nothing is rented before the cloud is counted,** as [before](ledger.md). The count now meets G1's mark, which names a version that the old controllers lack, so they halt.

**G4. Versions of an earlier generation of controllers halt nobody.** Each version, token and mark carries the generation. If old controllers did lead, the present leader numbers its next version above theirs, which wins their dispatchers back, and releases what they launched. That release's mark halts them. A version that was truly lost before the change still halts: a dispatcher's is told by its earlier epoch, and the cloud's was met by the count.

**G5. A restore leaves one list of registrars in use, of all that it can reach.** Its roll call asks every registrar that it knows of, and follows their lineups to the latest. Its leader then tells the new lineup to each that was left out, until all have heard. By R2 they pass it on to any dispatcher before that can win an ID.

**G6. A newcomer remembers exactly as far back as its copies reach.** So it may copy from voters that have lost their memory, when too few whole ones answer, and is then like one that restarted with them. It takes the best copies of all that answer.

| case | what it costs |
| --- | --- |
| A failover, or the restart of a minority | nothing |
| Most controllers restart, and most registrars or most dispatchers run on | under 0.2 s |
| Those have restarted or stopped too | 2.2 s, within the registrars' own 6 s |
| Most registrars are silent, and most dispatchers are gone | The controllers wait, and say for whom |
| A change of the controllers | one more version, and one call to the cloud for each 1,000 machines |
| A restore | up to 2 s for each list that has a silent registrar |
| Three moves of registrars after all have restarted | under 30 s from the restart, where it took 122 s |

## The options

| option | why not |
| --- | --- |
| Only the cloud | A token would come back before the first listing, unless every restart waited for the cloud, and on EC2 for its 5 minutes of lag. A cluster of the operator's own machines has no cloud |
| Only the registrars | If a whole old site is started from images, its registrars are blank too, and it would rent |
| Only registrars that haven't restarted count | After a power cut nobody could go first |
| Lead, but serve and rent nothing until the answers are in | Old controllers would acknowledge changes that are then lost, and a once lone one would fork its log |
| Registrars keep the lineup on disk | Whatever brought the controllers' old disks back brings theirs too |
| A restore waits until the old registrars have been told | A lost site would need a second command, whose only content is that the site is lost |

## Wrong guesses

- Telling the old registrars would have let a trial of a backup, with registrars of its own, take the live cluster's away. So a registrar says whether it still has a leader, and if one does, the restore tells none.
- The mark first had a tag of its own on EC2. With 20 tags in the template and 24 names, that could be the 51st, so it shares the release's.
- A member took any saved roster beside a restored log without one as proof that the restore had left it out. A removed controller that spoke up just after the restore had finished then stopped it for good. The restored controller now tells each member that it asks.

## What is left

- Old controllers lead if nothing that they hear remembers the change, as argued above. A dispatcher that starts from them takes old tokens until it reaches the present leader. They halt at their first listing, unless the cloud lists no machine that was marked, launched or released since, which takes an empty pool. They can then rent, until the present leader's first release halts them. What an operator saves with them is lost.
- G4 knows only the latest change. A dispatcher with a version that old controllers saved still halts the present ones, if those have since restarted and then been changed again.
- A restore can't take registrars that it doesn't reach, or that nothing leads it to, from a dispatcher that it doesn't reach either.
- A removal of a registrar still waits for 115 s after a majority has lost its memory. Those that stay have a recovery of their own under way, which could move their horizon back past what they took over.
- Registrars that restart with no leader and half of the dispatchers gone still wait. The dispatchers that are left may be those that a move passed by, and [nothing else can tell](changing-members.md#the-options).
