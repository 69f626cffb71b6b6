# One machine's long rest made its cell refuse everything

**Found by.** A sweep of random fixed pools in the simulator.

**How it showed.** Two of four machines, with 20 s of credit, slowed to half speed. The cell then answered nothing for 15 to 25 s at a time, with the others idle and the rating standing.

**Cause.** A machine that turns slow rests, to show whether it was throttled, for a time that grows with its credit. A small cell counts the time until each slot frees as work that it owes, and refuses while that is over a third of a deadline. A large cell, and the rating, counted the machine as capacity.

**Fix.** A machine whose rest is over a second longer than its batches call for is sidelined, and reported as a parked one is.

**Test.** `TestOneMachinesLongRestLeavesItsCellServing`.

A second tester slowed *all* of such a pool for 3 s, and every machine rested for 12 s. A long rest is now broken by a test every 3 s or less: `TestABriefSlowdownOfMachinesWithLongCreditsSoonPasses`.
