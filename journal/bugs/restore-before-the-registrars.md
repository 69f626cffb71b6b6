# A restore that started before the registrars overspent

*Model-written.*

**Seen.** Restored controllers that started 20 s before the registrars billed $1.00 an hour under a confirmed cut to $0.30, and served a revoked token.

**Cause.** The roll call took a registrar that refused the connection, or said nothing for 2 s, for one with nothing to tell.

**Fix.** A restore [waits to be confirmed](../confirming-a-restore.md).

**Tests.** `TestARestoreWaitsForAMajorityOfTheRegistrars`, `TestRegistrarsThatKnowNothingSinceTheBackupConfirmNothing`, `TestSilenceConfirmsNoRestore`, and the schedules of `test/mixed`.
