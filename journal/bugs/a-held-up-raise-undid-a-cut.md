# A raise that was held up could undo a cut

*Model-written.*

**Seen.** By reading: `POST /v1/changes` with no base and no ticket was saved whenever it arrived. So a raise that a proxy held up could undo a later cut, and an `add` a later revocation.
A ticket didn't prevent that either, since only a new leader or a listing of the versions voided it.

**Fix.** A ticket carries the version at which it was given, and that is the base of a first try that names none. A change with neither is refused if its draft raises the budget, lets a revoked tenant in, or confirms a restore.

The test is on the draft, and not on the request's fields, so it covers a settings file too, and a delayed cut to $5 that arrives after a cut to $3.
Requiring a base of every change would have broken every script that cuts a budget with one `curl`, which is the call that must always work.

**Test.** `TestAChangeThatWasHeldUpUndoesNoCutOrRevocation`.
