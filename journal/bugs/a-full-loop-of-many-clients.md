# A full loop with hundreds of clients answered a quarter of what it had

**Found by** a review of the limits, in the simulator: two dispatchers answered 15,000 to 24,000 queries a second, where each had carried 21,000.

**Cause.** A client's two deadlines took turns on its main connection, so each got a side connection too. All three pinged every 50 ms, which took 0.3 of the loop. Once it refused, it also wrote each new ration to each connection.

**Fix.** A band that has a side stays on it while the main connection has another. A side pings every third tick while its main connection is heard. A connection is told its ration once in 16 queries at most. [full-cells](../full-cells.md) has the figures.

**Cost.** A side that alone is cut is noticed up to 100 ms later.

**Tests.** `TestADispatcherOfLargeListsAnswersNoFewerPastItsLimit`, `TestTwoDeadlinesInTurnNeedOneSideWhichPingsSeldom`, `TestHundredsOfClientsAreSeldomTold`.
