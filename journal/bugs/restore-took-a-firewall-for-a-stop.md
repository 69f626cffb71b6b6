# A restore took a firewall's refusal for proof that the registrars had stopped

**Found by** reading, after [a move had done the same](move-beside-a-replacement-made-two-majorities.md). On real processes, a restore named other registrars while a firewall reset its connections to the old ones, which served on with a dispatcher. All of 100 IDs got two responses.

**Cause.** Once most old registrars refused connections, the new ones voted with no handover.

**Fix.** The lineup lists the membership's dispatchers that the restore hasn't heard. No registrar votes until the leader has heard each use the new list, or until `members forget`. The registrars then act as if they had just started. Refusals that begin later no longer end a restore's handover, so that takes the same command.

**Not taken.** Always waiting for the operator would break a restore on new addresses by release 0.5.0's manual.

**Cost.** After such a restore, IDs wait for every dispatcher that the backup names, and then 6 s more. If one is gone or has another name, they wait for the command.

**Left.** A dispatcher that joined after the backup, and that the restore doesn't hear, isn't waited for.

**Test.** `TestARestoreTakesNoRefusedConnectionForProofWhileADispatcherIsAbsent`.

**Since replaced.** The wait for dispatchers, and its tests, gave way to [the operator's word](../registrar-identities.md).
