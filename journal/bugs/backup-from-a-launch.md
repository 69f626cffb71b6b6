# Restoring a backup from a launch ended or unrated machines that served

An independent test of [an earlier fix](cut-waits-for-an-open-request.md) found three ways, on real processes. Each left the rating far under the demand while nothing could be rented.

| cause | fix | test |
| --- | --- | --- |
| The request was throttled, and a later one launched its machines. It still held their names, so they were released | A name under another token shows that the request was settled. It is dropped, and they are adopted | `TestARestoreKeepsTheMachinesThatALaterRequestLaunchedForTheBackups` |
| A kept cut evicted the request's machines by seat, and kept those that had ended | It waits to hear which serve, and takes the others first | `TestACutThatARestoreKeepsEvictsNoRequestedMachineThatServes` |
| EC2 had forgotten one instance, so naming failed and the outcome was held back for 10 minutes | A backup's request whose listed instances have names is withdrawn, which gives the same outcome at once | `TestABackupsLaunchIsSettledThoughItsInstancesCannotAllBeNamed` |

An independent test found more faults in the first fixes, on real processes.

- A requested machine that served ranked with the rated ones, so a lower demand drained those and kept it. It goes before them again: `TestALowerDemandDropsMachinesWithoutAnOutcomeBeforeRatedOnes`.
- A request was withdrawn though its instances had no names yet, and a leader's restart then left them without. It stays open: `TestABackupsLaunchStaysOpenWhileItsInstancesHaveNoNames`.
- Machines were still released where listings don't lag, or while the request's outcome was being fetched, as after a partial fill. The request is dropped there too, and otherwise they wait up to 5 s for its outcome: `TestARestoreKeepsAThrottledRequestsMachinesWhereListingsDoNotLag`.
