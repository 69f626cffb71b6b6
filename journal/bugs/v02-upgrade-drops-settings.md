# An upgrade dropped acknowledged settings

**Found by.** An independent test of the rolling upgrade from `ae0c69b`.

**How it showed.** A floor, a target, a protocol and a type's `start` were acknowledged, and gone after an old controller next saved the settings. A second test got 200 for a change of which an old leader saved half.

**Cause.** The format was chosen from a short list of fields, and the leader knew nothing of its followers' releases.

**Fix.** The state has a format that only rises, once every controller has said in its hello that it reads it. `released.txt` freezes the fields of each released format, so any new field needs the latest one without anyone having to remember. An edit that needs a later format is refused, and the leader leaves such fields out of its own changes. A follower doesn't pass a change to a leader that may not know its fields.

**Tests.** `TestNothingIsSavedThatSomeControllerWouldDrop`, `TestLogsAndBackupsOfFormats3And4OpenWhole`.

**What else was tried, and what is left.** The two earlier releases look alike on the wire, so the fields already saved tell them apart. Leaving fields out made the leader save the same change every round, until a change that then holds nothing new was skipped.
