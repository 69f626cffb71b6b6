# A file undid a cut during a restore's wait

*Model-written.*

**Trigger.** After a backup, a file raises the budget from $0.30 to $0.60, and a command cuts it to $0.20. The backup is restored while the registrars are down. A pipeline applies the same file again, and then the registrars return.

**What happened.** The cloud billed $0.60, though all three registrars knew of the cut. Likewise, a version that had been rolled back got every shopper. With the registrars up first, the same files were refused.

**Cause.** `apply` refuses an old file by what the cluster remembers, and the restore had yet to hear that. The file's change was then newer than the cut, so it counted as the operator's latest word.

**Fix.** Until the wait ends, `apply` refuses to change the budget or raise any version's weight, unless `--overwrite` names the field. The first fix refused only a raise, but a file's $0.25 is under the backup's budget and still undoes the cut. A higher `revision` doesn't help, since the restore hasn't heard of the later revisions either. Nothing is rented during the wait, and `larkspur budget` still cuts, so the refusal costs little.

**Test.** `TestAFileBringsNothingBackWhileARestoreIsUnconfirmed`.
