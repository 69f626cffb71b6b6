# U4: one caller that never read shut the others out

**Found by** an independent test.

**How it showed.** 20 unread streams took all 16,384 open queries, and eight slow uploads took all the memory for bodies.

**Cause.** Limits were shared only among tenants. Unread refusals also counted as open queries.

**Fix.** Past three quarters of a limit, a sender may hold an eighth of what is still free. A tenant's senders share its part in the same way, and so do a host's connections: an independent test found that behind a balancer all callers are one host. Unread refusals count against their own call.

**Tests.** `TestConnectionsOfOneHostLeaveRoomForEachOtherAndForOtherHosts`, `TestACallerThatNeverReadsLeavesRoomForOthers`, `TestSlowUploadsOfAFewSendersLeaveRoomForAnother`.

**Choices.** A fixed part for each sender runs out with enough senders. A part of what is free never does.

**Cost.** One host alone gets three quarters to seven eighths of each limit, and a quarter less where there are tenants.
