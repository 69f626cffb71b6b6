// Package presence tells the leader which machines are serving, from the dispatchers' summaries.
//
// Its invariant is that silence counts against a dispatcher only while some other dispatcher is heard. The waits after which a
// machine is given up are timed in the same way (Tracker.Watched). Without that, a leader that was itself cut off for ten seconds
// would take the whole pool for dead, and replace it.
//
// A machine is attached while some dispatcher sends it batches. It is present until it has been at none for MissingAfter, so that a
// move between two cells doesn't lower the rating. This package only keeps those facts. Package fleet acts on them.
package presence
