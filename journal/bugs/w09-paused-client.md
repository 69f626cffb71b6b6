# W9: a repeat that waited in a paused Go client got a second response

**Found by** an independent test, which paused the caller's process for 4.6 s just after `Client.Go` had taken a repeat.

**Cause.** One time, `Due`, was both a query's age and its scheduling time. The router moved it forward for a late query, so the dispatcher took the repeat for 84 ms old. The router counted its own patience from when its loop got the query.

**Fix.** A query carries `Sent` beside `Due`, and no hop moves it. Every reservation, a client's own too, counts only the registrars that remember 5 s before `Sent`. That one rule replaces the dispatcher's limit of 0.6 s and the client's of 0.9 s, so a query may now be about 2.7 s old. A dispatcher of `c2b517d` is told the age by `Due`, less up to 2.1 s that a stock request may have waited unseen. Without that leeway it found every short query of a new proxy late.

The same mistake made a proxy that sheds load refuse long deadlines (Q7): its margin on `Due` was taken for age.

**Tests.** `TestARepeatThatWaitedInItsClientGetsNoResponse`, `TestAnIDIsJudgedByWhenItsQueryWasSent`.

**Left.** A client of `c2b517d` still moves the only time that it sends, so it keeps the bug until it is rebuilt.
