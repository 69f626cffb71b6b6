# A restore rented the settings file's spot type on demand

- **Found by:** an independent test of the operator's tools, on real processes.
- **How it showed:** A backup from `c2b517d` had a type on demand at $0.10. The settings file had since moved it to larger instances, as spot with a cap of $0.09. The restore gave those on demand, which cost $0.30, at $0.10.
- **Cause:** It took the file's instance types and the higher price, and kept the saved market.
- **Fix:** The type is spot if either says so, since EC2 enforces a cap. At first that [undid a move to on-demand](upgrade-undoes-on-demand.md).
- **Test:** `TestTheUpgradeTakesNoSpotCapForAnOnDemandPrice`.
