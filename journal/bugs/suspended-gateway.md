# A gateway that woke from a suspension sent second predictions

**Found by** an independent test, on real processes and in a paused virtual machine. A host stood still for 10 s, the caller repeated its open IDs elsewhere after 9 s, and all 7 got two predictions.

**Cause.** A sleep showed only in the answer to the next heartbeat, up to 100 ms after waking. The results that had waited in the sockets left first, on holds that stood by the stopped clock.

**Fix.** Three things, since each has a gap.
- One registrar tells a silent reserver the time every 500 ms. If the network kept those frames, the first turn takes the sleep off every hold.
- If two deadlines are longer than the ID window, the answer waits for a renewal that was asked for after the result came. That also [pins the ID](answers-on-their-way.md).
- Where the wall clock has run on, the gateway takes its lead over the other clock for a sleep. That also covers a proxy.

**Tests.** `TestAHoldHasLapsedInTheFirstTurnAfterASleep`, `TestAHoldIsConfirmedOnlyIfNoSleepHasOutlastedIt`, `TestTheWallClockShowsASleepThatOutlastsAnAnswersHold`.

**What failed.** At first every registrar sent reminders. A second independent test lost the packets: TCP then held up every vote for seconds after waking, and the sleep went unnoticed for longer than before (`TestAMajorityWritesNothingToAReserverThatIsAsleep`).

**Cost.** A stock query with a deadline of over 2.5 s takes a second round trip to the registrars, and ends `unavailable` if they stay out of reach. Doing that for every query would give each registrar many times the batches.
A forward step of the wall clock by several seconds makes the queries that are open just then `unavailable`.

**What no design removes.** A host can stop between its last check and the write. That answer leaves on waking, and is a second response if the caller has waited past both the ID window and two deadlines, and repeated the ID meanwhile.
With deadlines of 1 s, lost packets and the wall clock left out of it, that happened in 2 runs of 12: answers that left in the first 0.3 s. A round trip before every answer would narrow it, and wasn't built.
