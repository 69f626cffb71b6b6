# A stall of a worker's host was held against its model

**Found by** a reading, and by playing the workers' tests on a host that withholds its cores for seconds.

| how it showed | cause | fix |
| --- | --- | --- |
| A pause of over 2 s failed the open batch, and on a shared machine gave a new version up | The server's time ran on while the worker stood still | `withPatience` leaves out each step of the wait that ends late |
| New weights kept the old name for over a minute | One check of the name met a stall of 3 s, and the next was due after 500 times that | A check counts for no more than the profile says until three have been timed |
| A quick version was measured as dearer than a slow one | A busy moment at 4 products was multiplied up to 200 | The large batch is timed again 100 ms later. That costs three calls at each load |

Two other failures were probably the tests' own. Each cluster had a dead dispatcher, whose port another test could get, so that a worker joined the wrong test. That was reasoned, and not caught in the act. Each node now has a loopback host of its own.

**Tests.** `TestAPauseOfTheWholeMachineFailsNoBatch`, `TestAStallInTheFirstCheckOfTheNamePutsNoOtherOff`, `TestAVersionsCost`.
