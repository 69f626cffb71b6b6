# A cut that waited out a restart was refused for an older change

**Found by.** An independent test.

**How it showed.** `larkspur budget` began while the controllers restarted, and got 409, though nobody had changed anything.

**Cause.** A replayed version counted as just saved.

**Fix.** A version that was on a restarted controller's disk is at least as old as the last write to that disk. It is matched by hash, since an entry on disk may never have been committed. A later independent test met it on a controller that had copied its log, so the age now travels with the log.

**Tests.** `TestAReplayedEditIsAsOldAsTheDisk`, `TestAControllerThatCopiesALogKnowsHowOldItsEditsAre`.

**What else was tried, and what is left.** A time in the change itself would compare two hosts' clocks. The file's time needs only this host's not to jump forward across the restart.
