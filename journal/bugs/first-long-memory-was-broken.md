# Six holes in the first form of the registrars' runs and shares

**Found by** an independent tester, who read [the change](../half-an-hour-of-ids.md) and played each on real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| All three names moved while the old processes ran. 100 of 100 IDs had two predictions | No old registrar met a new one, since working connections were never dialled again | Each dials one address afresh every second | `TestAllRegistrarsAndTheirReplacementsNeverMakeTwoMajorities` |
| Two restarted registrars had each other's IP addresses for 2 s. After the next restart of dispatchers no ID was served | Each kept the name by which it was first dialled | One whose address is another run's takes the name by which it is dialled now, as if restarted, and hangs up on those who have it wrong | `TestRegistrarsThatWereFirstDialledByEachOthersNamesComeToVote` |
| A registrar restarted with `--fresh` beside a mistaken founding, and never copied. 50 of 50 IDs had two predictions | It took another cluster's word that nothing had been granted | Only its own cluster's counts | `TestAnotherClustersFirstDispatcherMakesNoRegistrarFresh` |
| Past the room, 228 predictions a second fell to 45 or fewer | Machines scored queries that then found no room, and room came in lumps of 250 ms | Queries wait for their verdicts while many find none. Buckets fill every 2 ms | `TestQueriesWaitForTheirIDsWhileManyFindNoRoom` |
| Without tenants, a light caller beside a flood had 18% of its predictions | Idle groups' shares went to whoever asked first | They go to the other buckets by their shares | `TestALightSenderBesideAFloodGetsHalfOfTheRoomWithoutTenants` |
| A client filled the table by renewing keys that it had never won | Renewals passed the quota | A client's renewal of an unknown key counts against its share | `TestRenewalsOfKeysThatAClientNeverWonCountAgainstItsShare` |
