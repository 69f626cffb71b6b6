# A dispatcher's key could halt the controllers

- **Found by:** a review of the manual's edges.
- **How it showed:** After a restart of all, or a restore, a made-up version halted them, or counted as a budget cut.
- **Cause:** The proof of a version uses a key in the log, which empty or wrong disks lack. So a roll call also believed a claim without one.
- **Fix:** The leader also seals each version with its certificate, and a claim with neither proof nor seal counts for nothing. An expired certificate's seal stays good, since a dispatcher may keep a version for any time. It costs one signature for each version, and one certificate in each update to a dispatcher.
- **Test:** `TestADispatchersKeyHaltsAndCutsNothingAfterARestartOrARestore` and `TestASealedVersionHaltsControllersThatLackItsKey`.
- **What is left:** A true version of another cluster under the same authority still counts. It is just what a survivor would show to controllers on the wrong disks.
