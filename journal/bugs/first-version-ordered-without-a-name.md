# A real model's first version was ordered without its name

- **Found by:** an independent tester, on real processes.
- **How it showed:** After an upgrade, or a rollback on a newer image, its machines were turned away and rented again for ever.
- **Cause:** They ran what their own catalog described. Earlier releases had also saved that version as 1, whichever it was.
- **Fix:** It is ordered by name where it is known to load by name. An upgrade or a restore renames a misnamed one.
- **Test:** `TestAFirstVersionThatWasSavedAs1IsOrderedByTheNameThatItLoads`.
