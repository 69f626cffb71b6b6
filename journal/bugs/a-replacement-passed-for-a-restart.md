# A registrar's replacement passed for its restart

**Found by** an independent review. A registrar ran on behind a partition with one peer, while its replacement served with the other. Both sides answered an ID. An independent tester also had a healthy registrar exit, when a restarted one got its old IP address and was dialled by its stale name.

**Cause.** A registrar didn't know who it was. It took the first name by which it was dialled.

**Fix.** It keeps [an identity on disk](../keys-on-disk.md). Without one it waits for both peers, so IDs stop if one registrar is dead and another loses its folder.

**Tests.** `TestAReplacementBehindATotalPartitionMakesNoSecondMajority` and `TestARegistrarThatIsFirstDialledByAnothersNameDisownsIt`.
