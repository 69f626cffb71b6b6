# A restore of the last release's state, and the way back to it, paired a price with other instance types

- **Found by:** an independent test of the operator's tools, on real processes.
- **How it showed:** EC2 billed about twice the budget, for good.
- **Cause:** That release takes instance types from the settings file. The upgrade saves them, but a restore wrote the new format first and so skipped that. Going back had the opposite gap.
- **Fix:** A restore marks such a state until the leader has saved the file's. `backup --format` refuses while the file and the saved catalog differ.
- **Tests:** `TestARestoreOfTheLastReleasesStateSavesTheInstanceTypesThatItRented`.
- **What failed, or was guessed wrong, and what is left:** Only the leader's file is compared.
