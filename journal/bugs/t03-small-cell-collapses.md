# T3: a mild overload collapsed a cell of 32 slots or fewer

- **Found by:** an independent test, on real processes.
- **How it showed:** Goodput was 83 to 92% of the rating with several clients, or with gateways.
- **Cause:** A query that was due before the latest one counted as part of a burst, and took nothing off the lull. With several senders most are.
- **Fix:** A query counts by its distance in time from the one before, whichever came first. In the simulator, goodput at 1.2 times the rating went from 88% to 106%, and from 77% to 108% at 30 ms.
- **Tests:** `TestASmallPoolKeepsItsPromisesInAMildOverload`.
- **What failed, or was guessed wrong:** Timing arrivals by the dispatcher's clock was the first idea, and wasn't tried: a turn brings many queries at one instant, which would look like a burst again.
