# A registrar's folder that was shared or copied gave second responses

**Found by** an independent tester, who gave three registrars one `--dir` and killed them under load: 17 and 66 IDs were answered twice. The other cases came from reading.

| case | cause | fix | test |
| --- | --- | --- | --- |
| One `--dir` for several | Only the one with the lock wrote its keys | A second process refuses to start. It first waits 6 s, since the other may be stopping, which used to cost a quick restart its identity | `TestASecondProcessIsRefusedAGivenFolderUnlessTheFirstIsStopping` |
| Namesakes in the default folder | The same | Both write and read keys there. Only the identity needs the lock. Refusing would break released command lines | `TestANamesakeInTheDefaultFolderKeepsItsBlocksToo` |
| A running registrar's folder is copied to its replacement, during a partition or just before | It ended later than any peer had heard its writer, so it passed for a restart | The identity is tied to its file's inode and time of birth, which no copy has | `TestACopyOfAFolderIsKnownForOneUntilItHasItsOwnIdentity`, `TestAReplacementBehindATotalPartitionMakesNoSecondMajority` |

**Cost.** A folder that is moved to another file system counts as a replacement's, so both peers must be up for its first start.

**Left.** A snapshot of a whole volume has the same inodes. One that is taken under 5 s before the partition, or during it, is bit for bit the disk of a host that has died.
