# Registrars that were replaced while down confirmed a restore

- **Found by:** An independent tester, on real processes.
- **How it showed:** A restore moved to three new registrars while the old ones were down. After a cut to $0.30 and a revocation, the same backup was restored again, with the new registrars late. The old ones confirmed it: the bill reached $1.00, and the revoked token was served.
- **Cause:** The cut was synced by the new lineup, and the restore asked only the backup's, which had never heard of the move.
- **Fix:** A restore also waits for an answer from each new registrar in its controller's flags. A blank one need only answer. One with a later lineup makes that the one which must confirm.
- **Cost:** A restore onto new registrars waits until all of them have started, or for `confirm-restore`.
- **What stays:** If the flags name the old registrars, or only ones that had been in handovers before the backup, nothing in reach tells of the move, and the old ones confirm.
- **Tests:** `TestRegistrarsThatWereReplacedUnawaresDoNotConfirmARestoreAlone`, `TestBlankRegistrarsInARestoresFlagsNeedOnlyAnswer`.
