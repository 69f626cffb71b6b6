# A drain took the rating under a fixed demand

**Found by.** An independent tester.

**How it showed.** `larkspur drain` released a healthy machine a whole boot before its replacement served, with room in the budget for both.

**Cause.** The command moved the machine to `draining` at once. Only a shared machine waited.

**Fix.** Every rented machine now waits as a shared one does: it is replaced as an unwell one is, and goes after a boot and 3 minutes at the latest. Several are replaced in turn if the budget has room for one, and otherwise go first, one at a time. At first they went together whenever the budget lacked room for all, which a second tester found.
An operator also drains a machine that gives bad scores, which must stop at once. Repeating the command does that, and the first command's reply says so. A worker of your own that isn't shared still stops at once.

**Cost.** Both machines are billed for a boot.

**Test.** `TestADrainLeavesAFixedDemandMet`, `TestSeveralDrainedMachinesAreReplacedInTurn`.
