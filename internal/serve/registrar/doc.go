// Package registrar keeps one invariant: of the attempts with one query ID, at most one wins it, whichever dispatchers
// they reach.
//
// An attempt wins its ID's key at a majority of registrars, and any two majorities share a registrar. That leaves
// forgetting as the only way to a second winner, and three rules shut it:
//
//   - A response leaves only while its key has a recent grant. See Hold.
//   - A registrar keeps a key for as long as a copy may be held up, after its response can last arrive. See Keep. It admits no
//     more keys than it has room to keep. See quota.
//   - Each vote says how far back its registrar remembers, and counts only for a query that was sent late enough. See
//     link.record. A registrar that has restarted gets its memory back from the others. See recovery, and
//     Reserver.counting.
//
// Under load an old key is kept only as a fingerprint (sweep.go), and an old timed one not at all, since a floor refuses it (floor.go).
//
// Without the third rule, an attempt could win at registrars A and B, B could restart empty, and a retry could then win
// at B and C. Two majorities share a memory only if an address stands for one process, in one cluster. See peers.go and
// session.hearWord. A disk adds to the memory, and tells a restart from a replacement. See disk.go, gap.go and identity.go, which also says when
// replacements wait for the operator.
//
// The package has both ends. A Server is one registrar, and a Reserver is the part of a dispatcher or gateway that asks
// them.
//
// # A reservation's life
//
//  1. Reserver.Reserve adds it to a batch, which goes to every live registrar within batchEvery (reserver.go, link.go).
//     The query is usually being scored meanwhile.
//  2. Each registrar grants the key, or names the attempt that has it (session.go, table.go). It answers the whole
//     batch in one frame, which lists only the refusals. There is no leader and no sync, so this takes one round trip.
//  3. The reserver counts the votes, and gives a Verdict (verdict.go). If it is Won, a Hold starts. Otherwise the
//     grants that it did get go back, so that a retry can win.
//  4. The hold is renewed for as long as the query is open (hold.go), and is released after the response.
//  5. The key expires at each registrar, Keep after its last grant, or later if there is room. It doesn't while its holder is
//     silent, and so may be paused with the response in its kernel (outlets.go).
//
// # Words
//
//   - A key is the hash of an ID and its tenant's name. An attempt is one query with that ID at one dispatcher.
//   - A registrar is whole if it remembers for Recent, and stranded if no copies from the others can make it so. It has caught up
//     once it has all that they can give it, and is deep if it remembers for Keep.
//   - A run is one life of a registrar's process. A lineup is the list of registrars, and a roster the reservers that
//     are connected to one.
//   - A sleep is a time in which a host's clock stood still, as it does while a virtual machine is suspended.
//
// After an outage, an older query can win where it is proved to be new. See roster.go.
//
// The registrars can be changed while they serve. See config.Lineup, and lineup.go and briefing.go for the two ends.
package registrar
