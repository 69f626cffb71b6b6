# A version got another version's `per_row`

- **Found by:** an independent tester who followed the manual, on real processes.
- **How it showed:** Nearly half of a version's answers were wrong, with status 200. It happened to the next version after a rollback, to an old version that returned by a file or a command, and to later versions once a command had named an old one. The manual's shared URL also declared `per_row=*` for every later model.
- **Cause:** Four places filled in a missing fact from the heaviest version. The merge compared settings by model, so a rollback looked like a command that had set them. A new or returning version copied them, and so did one that a restore found. An unloaded version could be given others.
- **Fix:** See [a version's own settings](../a-versions-own-settings.md). `per_row: []` says that a model has none.
- **Cost:** A new version of a model that has settings of its own needs a file. A mistaken setting needs a new version name, even if the version never loaded.
- **Tests:** `TestNoMixOfFilesAndCommandsGivesAVersionAnothersSettings`, `TestTheVersionAfterARollbackHasItsFilesSettingsAndSize`, `TestAVersionReturnsWithItsOwnSettings`, `TestAVersionThatARestoreFindsGoesWholeUntilItsSettingsAreKnown`, `TestAModelCanSayThatItHasNoPerRow`.
