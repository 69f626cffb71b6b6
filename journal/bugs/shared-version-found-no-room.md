# A shared version found no room, with the budget unspent

- **Found by:** an independent tester.
- **How it showed:** In three zones of about four machines, a rollout never got a copy. Retiring a model released one of the three machines that a large one needed, which then had 90% in time for good.
- **Cause:** The planner only estimates the memory that copies take, and never heard that placing was stuck. A machine could go once its versions could get no better without it.
- **Fix:** While a version has lacked copies for 10 s and nothing is on its way, the pool is planned for more memory than it has, up to four times. No spare machine goes meanwhile. That alone failed: other models' further homes filled each new machine. So a stuck version has the first claim on one. An arm then served from that one machine, as a second tester found, so it is stuck until it has two.
- **Cost:** A few more machines, until the rollout ends, or for 15 minutes at a time if a serving version needed them.
- **Test:** `TestAnArmGetsItsSecondCopyInACrampedPool`, `TestASharedPoolGrowsForARolloutThatHasNoRoomInAnyZone` and `TestRetiringAModelLeavesALargeOneTheCopiesForItsDemand`.
