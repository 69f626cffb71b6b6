# A confirmed raise was a cut of a lost budget

*Model-written.*

**Who found it.** We did, while writing the oracle of [the schedule](../one-wait.md#the-schedule).

**What happened.** A backup with $3 was restored, and the operator set $5 with the registrars down. A restore of another backup then brought $10 back, and the registrars confirmed it.

**Cause.** Only a budget below the state's waited for the registrars.

**Fix.** Every budget does.

**Test.** `TestARaiseThatIsBelowALostBudgetWaitsForTheRegistrarsToo`.
