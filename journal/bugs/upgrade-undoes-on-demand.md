# The upgrade turned an on-demand type back to spot

- **Found by:** an independent test of [an earlier fix](spot-cap-of-the-settings-file.md), on real processes.
- **How it showed:** On `c2b517d`, an operator moved a type to on-demand with a catalog that named no instance types. After the upgrade it was spot again, as in the settings file.
- **Cause:** The upgrade made a type spot if either said so. But such a type was already rented with the file's instance types, so its market and price were right for them.
- **Fix:** It keeps its market at an upgrade. Where a restore or an upgrade does make a type spot, the version says so.
- **Test:** `TestTheUpgradeTakesNoSpotCapForAnOnDemandPrice`.
