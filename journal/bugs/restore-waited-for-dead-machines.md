# A restore waited a minute for dead machines

- **Found by:** an independent tester, on real processes.
- **How it showed:** The first answer came after 67 s with boots of 3 s. It now takes 17 s, as with the disks kept.
- **Cause:** Every machine that didn't serve was adopted as booting.
- **Fix:** One that is older than its boot is adopted as missing.
- **Test:** `TestARestoreReplacesDeadMachinesAsSoonAsARestartDoes`.
