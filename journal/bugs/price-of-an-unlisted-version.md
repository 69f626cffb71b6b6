# A price for a version that isn't listed went to the others

- **Found by:** a reading of the code.
- **How it showed:** `larkspur price ranker/9:small` was acknowledged, and priced the `small` of the listed versions.
- **Cause:** The error of looking the version up was dropped.
- **Fix:** The change is refused.
- **Test:** `TestAPriceMustNameItsVersionWhereTheyRentDifferentThings`.
