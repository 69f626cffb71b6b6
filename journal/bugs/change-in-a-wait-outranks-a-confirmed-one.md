# A change that was taken during a wait outranked a confirmed one

**Found by** an independent tester, on real processes.

**How it showed.** While a restore waited, a file changed only a boot time. The raised price that the registrars then told of was dropped, and EC2 billed $1.90 on a budget of $1.
While controllers on old disks waited, a raise that had been refused was retried with its base, and saved. It later won against a confirmed cut to $0.30.

**Cause.** The wait refused a list of changes, only in files, and took all others. Any catalog counted as the operator's word on every price. Only a restore voided older bases.

**Fix.** The wait is closed by default, and `edits/waiting.go` lists what it takes. `--overwrite` no longer opens it.
The wait after a restart voids older bases for good, as a restore does. After a restore, only `larkspur price` outranks a witness's higher price.

Two things were first refused, and then listed. `members forget` is what `status` asks for when a restore's old registrars are gone. A raised on-demand price must be repeated before the word, since the cluster rents as soon as it has that.

**Cost.** During a wait, nobody can change a demand, a catalog, a rollout or the members. A change that spans a restart with a wait gets a conflict, and must be sent again.
A price that a file lowers after a restore is raised again if a late witness knows a higher one.

**Tests.** `TestARestoreThatWaitsTakesOnlyTheChangesThatAreListed`, `TestACatalogAfterARestoreDropsNoRaisedPrice`, `TestOldDisksTakeNoChangeWithABaseFromBeforeTheirWait`.
