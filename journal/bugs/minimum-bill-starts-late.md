# EC2's minimum bill outlasted the money held for it

- **Found by:** a reading of the code.
- **How it showed:** In virtual time, a cut was called met while a machine that had been pending for 40 s was still in its first billed minute.
- **Cause:** The minute was timed from the launch. EC2 bills from when an instance runs.
- **Fix:** It is timed from when the instance is first seen to run or to have ended. EC2 gives only the launch time, so a new leader takes the bill to have begun no later than 5 minutes after that.
- **Tests:** `TestTheMinimumBillRunsFromWhenAnInstanceRuns`, `TestAnInstancesBillBeginsNoSoonerThanItIsSeenToRun`.
- **What failed, or was guessed wrong, and what is left:** It has not been seen on AWS. It costs a listing's lag before a young machine's money is free, and up to a minute after a change of leader. An independent test found that a new leader also billed instances that its predecessor had settled. It no longer does, unless versions may have been lost.
