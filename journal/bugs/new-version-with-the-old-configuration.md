# A new version ran with the old configuration

- **Found by:** a stand-in for Triton whose scores depend on `config.pbtxt`.
- **How it showed:** Under `{model}/versions/{version}`, a new version had the old configuration, and a fresh machine gave it the new one. 91 of 200 answers then mixed both.
- **Cause:** The worker sent the running configuration back to load a version, and nothing recorded which configuration a version had.
- **Fix:** The controllers save a digest for each version, and a copy serves only with that. [a-versions-configuration](../a-versions-configuration.md) has the design.
- **Cost:** In that layout, the machine that reads the file pauses the old version for three loads.
- **Test:** `TestANewVersionWithAnotherConfigurationIsRefusedWhereVersionsShareOne` and `TestAVersionKeepsItsFirstConfigurationThroughANewLeaderAndARollback`.
