# A restore took a changed configuration for the version's

**Found by** an independent test on real processes, before any release had it. A backup was taken before a version's first load. Its `config.pbtxt` then changed, and the backup was restored. 57 answers named the version, and had the changed file's scores.

**Cause.** The digests were classed as intent, which comes from the backup. So the restored leader saw a version that had never been loaded, and saved the digest of the first server to report.

**Fix.** They are a fact, which folders, dispatchers and registrars tell a restore. With no informant, machines that disagree wait for `larkspur accept-config`. [The journal](../a-versions-configuration.md#a-restore) has the options.

**Tests.** `TestARestoreGivesNoVersionAChangedConfiguration`, `TestAKeepsakeTellsARestoreOfAConfiguration`, `TestARestoreFromBeforeAVersionsFirstLoadKeepsItsConfiguration`.
