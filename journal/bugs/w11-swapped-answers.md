# W11: callers got each other's scores

**Found by** an independent test: 32 of 400, after a server's watchdog answered 504 and its handler then answered too.

**Cause.** The hand-written pool of connections didn't notice bytes on an idle one, and no call had an ID.

**Fix.** `net/http`'s transport replaces the pool. That alone leaves a race, when the next call is written before the late answer comes. So a connection is also closed after any answer without a result (a second test found that an error with status 200 had been left out), and an answer that echoes another call's ID is thrown away. An ID that isn't one of ours is ignored, since some servers make up their own.

**Test.** `TestALateAnswerIsNeverTakenForTheNextCalls`.

**Cost.** Two more goroutines and a copy of the body for each REST call (see [worker.md](../worker.md)), and a new connection after each error.
