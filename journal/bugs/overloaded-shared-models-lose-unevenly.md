# Shared models that are all overloaded lose unevenly

- **Found by:** an independent tester.
- **How it showed:** At three times the demand, a model that was rated for 46 queries a second got 9 to 34. In the simulator the three models had 31, 50 and 24% in time, and 94% of what was admitted.
- **Cause:** A version that is over its rating yields by its measured excess, times its longest deadline. With a class of 3 s, chance in that excess outweighs a deadline of 120 ms. Nothing looks at what each has had.
- **Fix:** A version yields by its lead, which is how far it has had more than its rating. Its delay and its crowding are measured in its shortest deadline. [The journal](../yielding-by-lead.md) has the trials.
- **Cost:** Machines are a little more crowded in an overload of all.

These earlier attempts kept the long deadlines. Each row is one seed of three, which were much alike.

| tried | in time, by model | of what was admitted |
| --- | --- | --- |
| Yielding by the usual deadline | 30, 50, 33% | 95% |
| A version that gets less than its rating doesn't yield | 35, 37, 25% | 93% |
| It yields, with no delay | 32, 40, 31% | 92% |
| It has its rivals held to their ratings, and their lists cut | 34, 30, 31% | 96% |

On real processes the last one's worst model still had 76 and 85% of its rating. And in two simulated surges it refused up to 3% of a model's queries that shorter answers would have saved.

- **Tests:** `TestSharedModelsThatAreAllOverloadedLoseAlike` and `TestOverloadedSharedModelsAnswerWhatTheyAdmit`.
