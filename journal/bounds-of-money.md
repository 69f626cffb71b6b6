# The bounds of promises 3 and 4

*Model-written.* Each case here is still open. [An independent tester's verdicts](#verdicts) are at the end.

## A founding under `{id}`

| option | verdict |
| --- | --- |
| Wait one lag, as a plain tag does | It closes the case, and removes all that `{id}` is for. Release 0.5.0 documents that such a cluster rents at once, and five testers' set-ups and our own tests on an emulator would wait 5 minutes |
| The first launch takes a shared token | [Dropped once](ledger.md) as no proof, since EC2 doesn't say how long it keeps a token |
| **Every launch from an empty pool takes it** | Built. A cluster with machines is listed, so the token has to last only one lag, or two if the claim launches nothing. Repeats of a launch rest on longer than that |
| A token for each day, which can't expire in its day | Not built. A founding in a day's first minutes would have to wait, and clocks would matter |

Two histories are left that look like a first start. The lost cluster was of an earlier release. Or it found the token taken by an older launch, which EC2 forgot within that lag.
Only the wait closes those, and a tag without `{id}` has it. None of this has run against EC2 itself.

## EC2's timers

A launch with no outcome that is never listed looks like one that never happened. So does an instance that EC2 denies and never listed.
Either its money is freed by a time, or one lost reply shrinks the pool for good. An operator who freed it by hand would have no more evidence than the leader has. So [the timers stay](restore-facts.md#what-stays), and what is listed later is released as an orphan.

We tried [dropping the timers](bounds-of-money-no-timers.patch). The late launch then has its money. But 5 of the 73 tests on a cloud like EC2 fail, since a request that never landed holds its money for good, and the pool stays short.
A word could free it, but would rest on the same listings, and on the same documented expiry of a signature. So it would move the guess to the operator, and close nothing. The case needs a cloud that takes an expired signature, or that lists a launch over 10 minutes late.

## A flag that was left in place

`--first-cluster` now counts only once most registrars have said that they know of no other cluster. If their folders are lost with the controllers', and the cloud lists nothing yet, every input is that of a true first start, so no rule can refuse one and not the other.
A date on the flag wouldn't help. The earlier cluster must have had no listed machine, so it is most often one that was founded minutes before.

## Refusals that stay

None of these loses a change or overspends, and each has a way out.

| case | why it stays |
| --- | --- |
| A file lowers the price of a type whose instance types it leaves out, or adds a model with such a type | The merge can't tell instance types that the cluster filled in from a command's. Taking the price could put it on dearer machines, which is the overspend that merging an offer as a whole closed. We tried no narrower rule |
| `rollout` after a restore from before the first rollout, while a later version's rented machines serve | They are strays of a model that lists no versions, and a first rollout takes every machine for its first version's. Listing them needs a pool for each, in the middle of a restore. We didn't try it |
| Workers of a type that neither the backup nor any informant has | The type's curve and price were only in the lost versions. Taking a worker's word for them would let any worker edit the catalog |

## A restore with no witness

Take two histories with one backup. In one a cut or a revocation follows, and in the other nothing does. Once every folder, dispatcher and registrar has lost its memory, the restore has the same input in both.
It could only refuse every token and rent nothing, in both. More copies make the case rarer, and the cloud holds nothing at a budget of 0.

It was wider, as a tester showed, until registrars [kept the keepsake in their folders](bugs/power-cut-lost-the-registrars-keepsake.md).

A revocation that 0.4.0 inferred from a format 4 folder is such a case. That release stored neither the tenant nor the token, so the folder is its only witness.

## An unsaved raise in an earlier release's log

Take two histories of 0.5.0 in which the leader writes a raise, and both other folders are then lost. In one the followers saved it, and in the other they never got it. That release syncs no commit index by itself, so the leader's log is the same in both, however long it then ran without a change.
A restore must lose a confirmed change in the first, or take an unconfirmed one in the second, whose command had said that it may be saved. It does the latter. [Other folders decide](bugs/restore-trusted-an-earlier-releases-log.md) where they can.

A log of format 1 counts whole even beside other folders, since its commit index has no checksum, and isn't read. That is a choice, and no bound.

## A change without a ticket

A request that is held up before any controller reads it is byte for byte a new one. Its base doesn't help, since the usual caller reads the versions and then sends just that base.
Only a round trip shows that the caller still waits. A required ticket, or a redirect, would break every released caller that uses `curl`. A hang-up is now heeded, but a partition can hold that up for longer than the request.

## The name of a node that is down

A process with a role's certificate and a node's flags is all that a restart of that node is. Promise 3 lets it return with an empty disk, so no secret that it made earlier can be asked for.
Only a credential that the operator gives to that node alone tells them apart, and [those exist](../docs/security.md). Rented machines start from one image, so they have none. The cloud's signed identity of an instance could serve, and wasn't built.

## Followers whose disks have just slowed

This one is no bound. The leader could wait some seconds for a silent majority before it steps down, at the cost of a later "nothing was saved" in every partition. That wasn't tried.
If the leader freezes too, an election and a change take at least six saves in a row, which is 12 s at 1 s a sync.

## Verdicts

An independent tester judged these, and the edges on the page of promises. A verdict comes from reading unless it says **ran**.

| case | verdict |
| --- | --- |
| EC2's timers; the name of a node that is down; 0.4.0's inferred revocation | Hold |
| No majority; the wait for the count; replaced controllers; damage in format 1; a dispatcher's certificate | Hold |
| A founding under `{id}` | No overspend was found, beyond the two histories |
| A change without a ticket | Holds as a choice for compatibility, and isn't impossible. **Ran** it: after a hang-up at a paused controller, 0 of 9 were saved |
| A restore with no witness, and lost versions that bring no halt | **Too wide.** Registrars now have folders, which could hold the keepsake. **Ran** it: a restart of every node lost a cut. A release could also mark the budget on the machines that stay |
| Followers' slow disks | No bound, as it says |
