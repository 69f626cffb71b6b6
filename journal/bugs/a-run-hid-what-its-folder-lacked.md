# A run hid from the next what its folder lacked

An independent tester got two predictions for one ID in six ways, on real processes. In five, a proxy was paused with an answer in its kernel, and the registrars didn't wait for it.

| trigger | cause |
| --- | --- |
| Full disks, a kill, and another while the folders were read | The short run's block had the outage in its lag, so the mark of the failure seemed to be long past |
| Folders that had lost their last 5 s, and a kill while they were read | The short run's blocks covered the time at which the dispatchers had last heard the run before |
| A read of the newest file hung, the registrars served, and then restarted | That run wrote no block, and showed no reading of its clock |
| A read hung, with the proxy already paused | Only the end of the reading put anyone in doubt |
| The files of IDs were zeroed | A folder with no last block was never old |
| A clone waited rightly, and was restarted with SIGTERM: 100 of 100 IDs got two responses | It recorded an orderly end, which erased the original's boot ID |

Two more turned up in the fix. An old folder put nobody in doubt until its registrar had a witness, so a kill during that wait hid it too. And a folder with nothing but its identity had no list to doubt.

## The rules

1. **The list of gateways and proxies has a run's doubts before the folder has that run's blocks.** Until all is read, it has every one in doubt. An old folder's are doubted as soon as that is known.
2. A folder that can't be read, or has no sound block, puts all in its list in doubt. One that has no list either loses its identity.
3. A run that gives up on its folder still writes its own blocks, after a gap.
4. Only a run that has held the identity records an orderly end.

| option for the first | verdict |
| --- | --- |
| Write no block until all is read | The vote from summaries needs its grants on the disk |
| Put only the doubts found so far in the list | It needs no new word. But a series of short runs ages a gap that none of them has reached, and lets files expire unread |
| **Doubt all until all is read** | Kept |

## Costs

- A registrar that is stopped while it reads, by any signal, next starts as after a loss of power. If most are, and a gateway or proxy stays silent, IDs wait for `release-ids`. The reading takes milliseconds under a light load, and half a minute or more at the peak.
- Each start writes and syncs the list once more.
- A registrar that has crashed, and is then stopped in good order before it has its identity back, can't move to another host with it.
- If the newest file can't be read, the folder's clock starts again from the wall clock. One that is far ahead then ages the earlier runs' plain IDs for the next run.

## Tests

All are in `registrar/judging_test.go`, and each of these failed before: the five cases of `TestNoRunHidesFromTheNextThatItsFolderLacksAGrant`, `TestARunThatGaveUpOnItsFolderStillKeepsItsGrantsThere`, `TestTheWordEndsTheDoubtOfRegistrarsWhoseReadsHang`, `TestFoldersWithNothingButAnIdentityLoseThat` and `TestARunThatNeverHeldItsIdentityRecordsNoOrderlyEnd`. The tester's scripts pass.
