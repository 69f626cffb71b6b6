# A restore forgot a registrar's start

*Model-written.*

**Seen.** In virtual time, a stopped registrar's folder was copied, and the original's start was recorded. The controllers were then restored from an earlier backup, out of its reach. They recorded the copy's start too, and it voted.

**Cause.** The leader records only the first of two rival starts, but the restore had lost that version.

**Fix.** [A restored leader records no start until every registrar has answered](../registrar-identities.md#two-copies-of-a-stopped-folder), or the operator confirms. `TestARestoreRecordsNoSecondStartOfACopiedFolder` checks it.
