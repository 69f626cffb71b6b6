# A restore let a shadow answer callers

**Found by** a review of the shadows' design. It was a known issue before any release had shadows.

**How it showed.** A backup from before a shadow was added was restored with no informant, or listed no versions. The shadow's machines then answered callers.
If a registrar or the cloud told of the shadow first, it also kept another version's profiles.

**Cause.** Only an informant's word kept a version apart, and an open model took every version.

**Fix.** A version with no weight in the backup is apart unless it is known to have had shoppers (`store/served.go`). A later informant corrects a shadow's profiles.
[The design](../what-answers-after-a-restore.md) has the options and the cost.

**Tests.** `TestARestoreKeepsAShadowThatItsBackupLacksFromCallers`, `TestOnlyAVersionThatIsKnownToHaveServedAnswersAfterARestore`, `TestARestoreFromBeforeTheFirstRolloutTakesNoShadowsMachines`, `TestAShadowKeepsItsOwnProfilesWhoeverTellsARestoreOfItFirst`.
