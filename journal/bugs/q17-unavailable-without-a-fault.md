# Q17: `unavailable` came with no fault

**Found by** a reading of the documents against the promises, and by an independent test that sent twenty queries of 4 MB at once.

| case | cause | fix | test |
| --- | --- | --- | --- |
| No verdict 0.9 s after sending | A fixed patience | The limit is what the registrars remember, and an upload's ID is held on the way | `TestAnIDIsJudgedByWhenItsQueryWasSent` |
| 32 MiB unsent | The router refused at once | The query waits, within 256 MiB | `TestQueriesWaitForAConnectionThatIsBackedUp` |
| Every dispatcher silent for 150 ms | The same, whatever the deadline | It waits while the silence is under half its deadline | `TestALongQueryWaitsOutAShortStallOfTheOnlyDispatcher` |
| A full dispatcher | `overloaded` needs the ID, which it didn't reserve | It reserves the ID without keeping the rows, and refuses | `TestAFullDispatcherSaysOverloaded` |

**Not fixable.** A deadline too short for a round trip to the dispatcher and one on to the registrars. The outcome is due before anyone can know whether the ID has had its response, so only `unavailable` keeps promise 1.

On a busy host, at 4,000 queries a second, that took 0.1% at 8 ms, 0.6% at 5 ms, 3 to 6% at 2 and 3 ms, and 90% at 1 ms. At 200 a second it took none from 5 ms up. A wait for a core is then half a deadline or more.
