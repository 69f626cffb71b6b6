# `rollback --now` never happened on a full budget with two models

- **Found by:** an independent test of the fix of H12, on real processes.
- **How it showed:** The command was acknowledged, and the bad version still had every query 30 s later.
- **Cause:** The money for the old version's first machine was asked of whichever version was furthest over its entitlement. That was the other model, which could spare no whole machine.
- **Fix:** The version that is rolled back pays first, whatever it is entitled to.
- **Tests:** `TestAnImmediateRollbackIsPaidForByTheVersionThatGoes`.
