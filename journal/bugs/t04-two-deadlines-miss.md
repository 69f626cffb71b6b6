# T4: an overload with two deadlines missed what it had admitted

- **Found by:** an independent test, on real processes.
- **How it showed:** 4 to 6% of the admitted queries, all of the short class in the simulator.
- **Cause:** Half of it was T3's. The rest: admission planned urgent queries on an accelerator, which then passed over them, since the small machines' mean rate seemed to cover them. Two busy machines have no such rate.
- **Fix:** In a small cell, each other slot counts from when it really frees, and for half of one batch. Misses in the simulator went from 1.4% to 0.03%, and goodput from 111% to 108% of the rating.
- **Tests:** `TestASmallPoolKeepsItsPromisesInAMildOverload`.
- **What failed, or was guessed wrong:** The first guess was `leaveRoom`, which played no part. Counting a whole batch for each slot missed 3%, since later admissions plan on those slots too. Never passing over missed nothing, but cost a pool of 2 and 12 machines 4% of its goodput.
