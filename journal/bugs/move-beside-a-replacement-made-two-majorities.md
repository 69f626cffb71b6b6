# A move beside a replaced registrar made a second majority

**Found by** an independent tester. Two of three registrars ran on with a dispatcher behind a partition. One was replaced, and the other was then moved, as the manual advised. All of 100 IDs got two responses.

**Cause.** The replacement didn't vote, but it counted as one of the old majority that hands the IDs over.

**Fix.** No copy is ordered until most old voters can't go by an earlier lineup. Each of those has heard the new one and holds its address's identity. Otherwise the move names them, and waits for them or for `members forget`, as a restore does.

At first a refused connection counted as proof of a stop. Another tester's firewall refused the leader's dials, and again all of 100 IDs got two responses.

**Cost.** With one registrar dead and another's folder lost, a move takes that one more command.

**Tests.** `TestAMoveWaitsWhileTheOldRegistrarsMayHaveAMajorityUnheard` and `TestAMoveTakesNoRefusedConnectionForProofThatARegistrarHasStopped`.
