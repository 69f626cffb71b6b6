# H7: a worker stayed out after a token's rotation, or silent connections

**Found by** independent tests.

**Cause.** A join read the metadata before the token's file, and waited 120 s on each kept connection.

**Fix.** Each join reads the file, opens new connections, and gives the server 5 s to describe itself. A call may now last for a minute, which would hold up the next join, so it is abandoned once a new connection scores a trial.

**Tests.** `TestAWorkerThatIsOutOfThePoolFollowsItsTokensFile`, `TestAWorkerJoinsAgainAfterItsConnectionsHaveGoneSilent`. The first version of the second passed without the fix, since a poll had used up the one dead connection.
