// Package store is the controllers' replicated state: the latest version of the configuration, and what is remembered of its history.
//
// Its invariant is that a version is saved only on top of the one that it was drafted from, and only if its pool fits its budget.
// A version that asks the cloud for machines must also have the proof that it knows the whole bill, and keep that bill within
// the budget. Every controller checks these as it applies a change (Config.After), so they hold whatever a leader proposes.
//
// # The life of a change
//
//  1. A Draft starts from the saved Config. It reads as that version with the changes so far, and leaves the saved one alone.
//  2. Draft.Finish returns a Change, and Config.Command encodes it for the log. What grows with the models is saved only as
//     its difference from the base (patch.go).
//  3. Once a majority has it, State.Apply runs on every controller. It checks the change, extends the hash chain, and
//     changes the Config in place.
//  4. State.Published returns the part of the version that dispatchers get.
//
// Apply must give the same result on every controller, now and when the log is replayed by a later release. So this package
// reads no clock and no random numbers, and does no I/O.
//
// A restore (restore.go) gives up the versions since a backup. informants.go says what is kept of them all the same.
package store
