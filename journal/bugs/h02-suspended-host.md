# H2: after a host was suspended, nothing was answered for up to 100 minutes

**Found by** an independent test, on real processes and in a paused virtual machine.

**Cause.** `node.Skew` keeps the least offset that it has seen between two clocks. While a host is suspended its clock stands still, so afterwards all its frames looked old: registrars passed over its reservations, dispatchers refused its queries, and workers let its batches expire. No frame could undo that belief.

**Fix.** The node that slept finds out itself (`node.Sleep`). Registrars send their uptime with each vote, and dispatchers with each answer to a ping. A question and its answer bound the difference between the clocks from both sides, and a peer whose clock is ahead of those bounds shows that ours stood still. A peer that restarts only falls behind, so it needs no identity.

The sleeper adds the lost time to the stamps in its frames, so its peers' offsets are right again. It also adds it to the age of all that it took before, and takes it off every hold. The uptime comes just before the votes, so none is counted by the stopped clock.

What peers sent during the sleep arrives afterwards, and looks new. So for up to 1 s after waking every query counts as that much older, and after a sleep of over 1 s a dispatcher closes the connections that it had.

Workers guard no ID, so they simply ask for the time when every frame for 250 ms has looked old.

**Tests.** `TestServiceResumesAfterAHostIsSuspended`, `TestARepeatThatWaitedForASuspendedDispatcherGetsNoResponse`, the suspended cases of `TestARepeatThatWaitedInItsClientGetsNoResponse` and `TestALapsedHoldNeverStandsAgain`, and `TestSleepIsNoticedExactlyWhenItHappens`.

**Rejected.** Resetting the receiver's offset makes stale queries look new, and so does a new connection, unless the sender knows that it slept. `CLOCK_BOOTTIME` counts a host's sleep, but not a virtual machine's pause.

**A restart hides a sleep.** The property test of random faults found a second response: a client slept for 9 s, and woke to one frozen dispatcher and one that had restarted. So a peer whose clock doesn't carry on over a new connection vouches for nothing from before it. Such a query goes to another dispatcher or ends `unavailable`, and such a registrar's vote doesn't count for it (`TestARepeatWhoseDispatcherRestartedWhileItsClientSleptGetsNoResponse`). Two sleeps of one length hid each other too, so a dispatcher breaks its uptime after one (`TestTwoSleepsOfOneLengthDoNotHideEachOther`).

**More sleeps that went unnoticed.** A reading of the code found these, and each was then played.

| how | fix | test |
| --- | --- | --- |
| A client woke to only dispatchers that were new to it | A clock vouches for nothing before its first reading. [The registrars' clocks](restarted-dispatcher-refused.md) make up for that | `TestARepeatThatSleptAndReachesOnlyANewDispatcherGetsNoResponse` |
| Registrars that had restarted during a dispatcher's sleep renewed its holds | A renewal counts only where the clock has run on since the last | `TestAHoldIsNotRenewedByRegistrarsThatRestartedInItsSleep` |
| Ten sleeps of a dispatcher, each under 1 s, hid one of its client's | The dispatcher sets its uptime back by an hour whenever its sleeps add up to 250 ms | `TestManyShortSleepsOfADispatcherDoNotHideItsClients` |
| Such sleeps closed no connection, though TCP's backlog grows over all of them | A sleep inherits what is left of the last one's backlog | `TestShortSleepsInQuickSuccessionCountAsALongOne`. No second response was ever seen from this one |

A tunnel through a peer also started with fresh clocks. All connections to one peer now share its clock.

`TestNoIDGetsTwoResponsesWhenFaultsComeTogether` plays faults in bunches. In 400 seeds it found six of ten planted faults, three of them in one seed each. Three of the others have tests in the table.
The tenth, a client that takes a renewal which comes too late, fails no test.

**Cost.** No hold outlasts a restart of a majority of registrars, so a query that stays open for 3 to 5 s more ends `unavailable`. The third registrar could be the witness, but it may share the sleeper's host.

**The first fix was incomplete.** It summed all sleeps that came under 10 s apart. An independent test suspended a host for 100 ms every 2.5 s, and in time each counted as seconds. Each sleep now ages only what came before it (`TestShortSleepsAgeOnlyWhatCameBeforeThem`).
