# A stale dispatcher vouched for old disks

*Model-written.*

**What happened.** One of two dispatchers was cut off, and the operator then revoked a tenant. The controllers came back on disks from before that, with the registrars down and the other dispatcher restarted.
They led at once, and the restarted dispatcher accepted the revoked token.

**Cause.** Any dispatcher that had kept running spared the controllers the [wait for the registrars](../confirming-a-restore.md#old-disks), though it may have missed the very versions that were lost.

**Fix.** It takes a majority of the dispatchers. The cost is a wait for most registrars where half of the dispatchers went down with them and with the controllers.

The first fix missed a restore of a backup with no tenants, where one such dispatcher still let a revoked client token in. Both now follow one rule.

**Tests.** `TestOneStaleDispatcherDoesNotVouchForOldDisks`, `TestOneStaleDispatcherDoesNotEndARestoresWaitForTheClientToken`.
