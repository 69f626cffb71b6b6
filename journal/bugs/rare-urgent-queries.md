# A rare class with a very short deadline was a quarter late

- **Found by:** an independent test, in the simulator.
- **Causes:** A query of 8 ms has under a millisecond to spare. It waited for its batch to fill. The policy gave up for a millisecond once two machines had no time for it. A fifth of the small boxes were idle, but resting for their credit, and those were counted as free for urgent classes and then not used.
- **Fix:** Such a query goes at once to the best idle machine, and may use the guard of its credit. For 10 s after one, a large cell keeps two machines idle. A resting machine no longer counts as free for a listed class.
- **Cost:** Those two machines, which on a type with credit would rest anyway. The queue overrules this once it is half full.
- **Test:** `TestARareUrgentClassIsInTimeAtTheRating`.
- **Guessed wrong:** That it was enough for the [rated mix](t09-rare-urgent-class-unseen.md) to have the class. The planner allows more for the network than this deadline has, and leaves it out.
