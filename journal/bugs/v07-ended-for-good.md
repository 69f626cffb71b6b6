# V7: machines that an old ledger brought back stayed billed

- **Found by:** two independent tests.
- **How it showed:** After a copy of the ledger was put in place, the cloud billed four times the budget, and `status` said that it did not.
- **Cause:** The leader never took back its belief that an instance had ended.
- **Fix:** A listing that was begun more than the cloud's lag after the end, and shows the instance running, is believed. The instance is then an orphan like any other.
- **Tests:** `TestMachinesThatAnOldLedgerBringsBackAreCountedAndReleased`.
- **What failed, or was guessed wrong:** Believing every listing would release each machine again on every stale one, and on EC2 spend the rate limit that a large cut needs.
