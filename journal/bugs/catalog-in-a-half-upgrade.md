# A catalog was acknowledged half way through the upgrade, and then undone

- **Found by:** an independent test of the operator's tools, on real processes.
- **How it showed:** On EC2, with one controller still on `c2b517d`, `larkspur catalog` gave a type other instance types. The next version put those of the settings file back. A later price then took the bill over the budget.
- **Cause:** Until the upgrade ends, the file's instance types count unless a catalog is later than the type's price. This release saves both in one version, so it never was.
- **Fix:** Until every controller runs this release, an edit is refused if it gives a type an offer that the file lacks. A catalog that is as late as its price now counts, which matters after a restore of the last release's state.
- **Tests:** `TestInstanceTypesThatTheLastReleaseWouldIgnoreWaitForTheUpgrade`, `TestTheUpgradeSavesTheInstanceTypesThatTheLastReleaseRented`.
- **What failed, or was guessed wrong:** Keeping the edit isn't enough, since a leader of `c2b517d` would rent the file's instance types at the new price.
