# Holes in the first form of the registrars' disks

**Found by** an independent tester, who read [the change](../keys-on-disk.md) and played each on real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A replacement from a snapshot, or beside a peer that restarted, gave 100 of 100 IDs two responses behind a partition | An old disk kept its identity, and peers forgot each other's | Peers' identities are on disk too. A disk that ends too early has none. A reserver's word that the address had a run counts as well | `TestAReplacementBehindATotalPartitionMakesNoSecondMajority` |
| One registrar lost its folder, one had missed a key, and the two won it again as the third started | The third accepted the first before it had read its disk | A replacement wins only with both others until it has caught up | `TestAReplacementWinsNothingWhileItsPeerWithTheKeyIsLoading` |
| With one registrar dead, no ID was served after a restore or a new founding | A restarted registrar said that every address might have had an identity | It says only what it knows, of this cluster | `TestAClusterIsFoundedAgainOnTwoRegistrarsOfWhichOneHasRestarted` |
| A registrar with a dead peer's folder held a move up for good | It insisted on that address | It gives it up after 35 s | `TestARegistrarWithADeadPeersDiskFindsItsOwnAddress` |
| A disk stalled for 11 s on each file, and a rolling restart made a third of the queries `unavailable` | The registrar gave the disk up, said that it voted, and then waited for it again | It gives up once, after a minute | `TestADiskThatWasGivenUpIsNotWaitedForAgain` |

The cost is that an old disk, like an empty one, stops IDs if its registrar restarts while another is dead. The tester found that a full one did too, so the time of each failed write is now noted in place (`TestADiskThatWasFullIsNotTakenForACopy`). An idle registrar now syncs each second.

**Left.** One registrar is replaced behind a partition, and the operator then moves the other that is there. That replaces a running majority. And a key is lost if its only sound copy is at a registrar that stays down, while no peer can tell that another's disk is old.
