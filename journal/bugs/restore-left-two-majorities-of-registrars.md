# A restore left two majorities of registrars

- **Found by:** an independent tester, on real processes.
- **How it showed:** After a restore that named other registrars, 50 of 50 IDs were answered twice.
- **Cause:** The new list voted at once, while a dispatcher that was cut off went on with the old one.
- **Fix:** A restore starts an ordinary handover. It does without one only if the hosts of most old registrars refuse connections, or the operator runs `members forget`. So a restore after the silent loss of a site needs that command.
- **Test:** `TestARestoreHandsTheIDsOverToTheRegistrarsThatItNames`, `TestARestoreUsesNoOtherRegistrarsWhileTheOldOnesAreOnlySilent`.
