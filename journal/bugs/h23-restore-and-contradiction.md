# A restore on the third controller didn't end a contradiction

**Found by.** An independent test.

**How it showed.** Two logs of format 1 waited on each other for ever, and the restored controller on them.

**Cause.** The check of old logs ignored a restored one.

**Fix.** A member that sees a restored log gives up checking its own.

**Tests.** `TestARestoreEndsAContradictionOnWhicheverControllerItIsRun`.

**What else was tried, and what is left.** Nothing else was tried.
