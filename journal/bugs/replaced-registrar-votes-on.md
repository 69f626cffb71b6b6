# A replaced registrar voted beside its replacement

**Found by** an independent tester.

**How it showed.** A registrar's name moved to a new process while the old one kept its connections. About 2,500 of 3,000 IDs had two predictions. One process under two names voted twice.

**Cause.** A vote counted by the address that was dialled.

**Fix.** Votes name their run, and the runs that it has found at the other addresses. A majority must be distinct runs that accept each other. A replaced run exits. Each registrar now calls each other one four times a second, and registrars that have never reached each other make no majority.

**Test.** `TestAProcessAndItsReplacementNeverMakeTwoMajorities`, `TestAReplacedProcessStopsAndItsReplacementVotes`, `TestOneProcessUnderTwoNamesHasOneVote`.
