# A catalog could leave settings in which every cut was refused

- **Found by:** an independent reading of the code, confirmed in virtual time.
- **How it showed:** A catalog was saved although only a retiring type met the declared delay. Without that type, every budget but 0 was called invalid.
- **Cause:** The catalog was checked together with the retiring types, and a budget was blamed for a deadline that no type meets.
- **Fix:** A catalog is checked without them. A budget is refused only if a higher one would buy a type that serves.
- **Tests:** `TestNoCatalogIsSavedWhoseLastingTypesCannotMeetTheDeclaredDelay`, `TestABudgetIsCutThoughNoTypeMeetsTheDeclaredDelay`.
