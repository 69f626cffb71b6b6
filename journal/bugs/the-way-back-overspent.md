# The way back to an earlier release overspent

*Model-written.*

**Who found it.** An independent tester, for 0.6.0. We then ran the changelog's steps for 0.5.0 as they were written, on real processes.

**What happened.** After a cut to $0.30 and a revocation, the way back billed $1.00, and the revoked token got 99 predictions in the 25 s before the operator repeated both.

**Cause.** The steps gave no order. 0.6.0 acts on the backup until it has heard the registrars, and 0.5.0 can't hear of a later change at all.

**Fix.** Only the steps can be mended. The registrars start first. For a release before 0.6.0, the controllers then run with no cloud and no dispatcher, until the operator has repeated every change.

**Test.** `TestTheWayBackToTheLastReleaseUndoesNoCutOrRevocation` follows the steps with each earlier release's own binary, beside the simulated cloud. It has one controller, and doesn't cover EC2, Pods or the chart.
