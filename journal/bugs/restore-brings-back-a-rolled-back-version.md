# A restore brought back a version that was rolled back after its backup

**Found by** reading the code, after an independent tester showed that a restore forgot its backup's own rollback.

**How it showed.** Version 2 had every shopper at the backup, and was then rolled back. The restore gave it every shopper again, though its informants knew of the rollback. It only noted that in `larkspur versions`.

**Cause.** A rollback barred old files, but the backup's weights counted as the operator's intent.

**Fix.** A version's legacy now has the aims of each model that has had a rollback. If the backup wants a version that a later informant has taken back, the model takes those aims (`store/rollbacks.go`). A command since the restore is the later word.

**Cost.** To get that version back, the operator must roll it out. An informant of an earlier release has no aims, and still leads only to the note.

**Tests.** `TestARollbackOutlivesABackupThatWantsTheVersion`, `TestALateRegistrarRepeatsARollbackUnlessACommandHasComeSince`.
