# New EC2 instances were told only of dead dispatchers

- **Found by:** an independent test of the operator's tools, on real processes.
- **How it showed:** After 12 dispatchers were replaced and not removed, no new machine ever attached.
- **Cause:** A tag holds 256 characters, which were the first of the membership.
- **Fix:** The request lists the dispatchers that report first.
- **Tests:** `TestANewInstanceIsToldOfTheDispatchersThatReportFirst`.
