# A flood past the CPU made a quiet tenant late

**Who found it.** An independent tester, with stock callers. A bench with one dispatcher showed it for the Go client too.

**How it showed.** The quiet tenant's queries were admitted, but only 85% were in time.

**Cause.** The gate held the loop full, and a real loop that is full swings between short and long turns. A refusal also took so much CPU that 250,000 a second nearly filled a loop.

**Fix.** A tenant's flood leaves a dispatcher's loop 15% idle while others use it, and kept-back queries are refused in bundles. The quiet tenant has 97 to 99%. [What is left](../floods.md#what-stands-in-the-way) is the flood's start.

**Tests.** `TestATenantsFloodLeavesHeadroomOnlyWhileOthersUseTheLoop` and `TestARationBeginsNearItsLevel`.
