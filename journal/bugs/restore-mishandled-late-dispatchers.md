# A dispatcher that was late for a restore was ignored, or stopped the renting

- **Found by:** an independent tester, on real processes.
- **How it showed:** The cluster went back to stopped registrars, and answered no ID. In another run it rented nothing for a second lag.
- **Cause:** Registrars were taken only in the first roll call, and each later roll call began an epoch.
- **Fix:** Registrars are taken whenever an informant turns up. A late one begins an epoch only if its number is higher.
- **Test:** `TestARestoreTakesTheRegistrarsOfADispatcherThatIsLate`, `TestALateInformantDoesNotHaveTheCloudCountedAgain`.
