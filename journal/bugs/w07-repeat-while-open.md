# W7: an ID that was sent again while its first attempt was open got two predictions

**Found by** an independent test. It was also a known limit: IDs were guarded for 5 s, and a deadline may be 60 s.

**How it showed.** A query with a 30 s deadline waited 10 s in a backlog. Its ID was sent again at 9 s, and both got predictions. A client whose dispatcher died 14 s into such a query also ended it itself, after the repeat had been answered.

**Cause.** Registrars dropped a key 8 s after its grant, nothing renewed it, and responses left on a grant of any age.

**Fix.** `registrar.Hold`. A response may leave until 5 s after the query was sent or its grant was last renewed. The reserver renews when a third of that time is gone, and a renewal counts only if a majority made it before the time was up. The dispatcher tells the client of each renewal, and the client ends a query itself only within the time that it was told. On a lapsed hold both say `unavailable`.

**Tests.** `TestAnIDIsHeldWhileItsQueryIsOpen`, `TestNoResponseLeavesOnALapsedGrant`, `TestAClientEndsALongQueryOnlyWhileItsIDIsHeld`, and `registrar/hold_test.go`.

**Choices.**
- Asking for a long hold in the reservation needs no renewal, but a restarted registrar would then have to abstain for two minutes.
- Winning the key again after a lapse proves nothing: another attempt may have won, answered and been forgotten in the gap.
- A registrar that had just restarted was at first let vouch for a renewal. That is safe only if the dispatcher's clock has run, which such a registrar can't show ([h02-suspended-host.md](h02-suspended-host.md)).
- The hold at first ended when the response was written. See [answers-on-their-way.md](answers-on-their-way.md).
- Registrars of `c2b517d` can't renew. While most are of that release, a query that is open for over 5 s ends `unavailable`.

**Cost.** One renewal every 1.6 s for each query that is open that long. A long query ends `unavailable` if its dispatcher reaches no majority of registrars, even through its peers, for 3 to 5 s.
