# The client's side of a stalled dispatcher

**Problem.** In `shaky` every dispatcher freezes for 200 ms about every two minutes, and for 10 or 25 ms far more often. A long freeze
loses the queries that the dispatcher holds, and those sent before clients notice. The library must end them itself, and a run in
which it ends over 0.1% is invalid: `rough` was at 0.104%.

Figures are from the simulator, one run each, as queries missed / those that the library ended. Runs that should be alike differ by
about 5%, so only larger differences mean anything.

## Moving a query

| option | | |
| --- | --- | --- |
| hang up, and send everything again | Two dispatchers may write a response, and a hang-up in a 25 ms freeze loses answers that would have been in time | not built |
| win the ID only when the scores are ready | Every query could move, and every answer would wait for a round trip to the registrars | approached by making claims wait longer |
| **a second attempt, racing the first at the registrars** | One response on the wire. Only a query whose ID isn't yet won can move | built |

Eight cells at 294,000 queries a second, for 21 s, with `shaky`'s short freezes and four dispatchers frozen for 200 ms in turn. The second
column has `rough`'s short freezes, 291,000 a second, and 150 ms. Without the long freezes the first misses about 2,650.

| variant | shaky | rough |
| --- | --- | --- |
| divert after about 14 ms, and move nothing | 16,384 / 6,854 | 20,801 / 7,171 |
| divert after about 6 ms, and move nothing | 15,172 / 6,146 | |
| **divert and move after about 14 ms** | 13,857 / 3,842 | 19,883 / 3,660 |
| the same, with claims waiting 16 ms for a batch, not 8 | 13,560 / 3,719 | 20,851 / 3,760 |
| the same, with 24 ms | 14,462 / 3,885 | 20,845 / 3,746 |

Moving nearly halves what the library ends, and saves about a tenth of the misses, so it stays. I expected later claims to help, since
more queries could move. They didn't: those queries are older, and seldom finish in time.

**Half of a long freeze's cost isn't at that dispatcher.** On a quiet pool one freeze cost 1,399 queries before moving was built.
But the other cells take its load, and the median went from 37 to 49 ms for two seconds. With no margin left, their own short freezes
make answers late. Routing can't mend that. Spare machines can.

## How soon to divert

I had guessed that sooner is better. With eight cells it makes little difference, and with fewer it does harm, because a 25 ms
freeze is covered by the cell's margin while its load is not covered by the others' spare capacity. Misses in `shaky` from 10 to 50 s, on three seeds:

| patience, as a share of the deadline | 2 cells | 4 cells | 8 cells (the table above, on a later build) |
| --- | --- | --- | --- |
| 1/6 | 7,117; 5,940; 7,340 | | **12,903** |
| 1/4 | | 5,784; 6,493; 11,513 | |
| 1/3 | **3,754; 4,195; 5,123** | **5,214; 5,664; 10,302** | 14,690 |
| 1/8, and no moving | 3,416; 3,852; 5,284 | 5,421; 4,763; 11,545 | |

So patience grows with the cell's share. With four cells or fewer, moving saves no misses, and only cuts what the library ends, by about 40%.

A frozen registrar delayed a lone caller's claims, which waited for company as long as any registrar owed an answer. They now wait only
while an earlier claim is undecided. With clients 8 ms away, 4 ms of jitter and one write in a thousand held up as by a loss, 99.89% were
in time at half the rating (`TestClientsAcrossALossyPathAreAnsweredInTime`), and 99.91% without moving. That loss is simulated.

## Mechanisms that react to slowness

| | before | after |
| --- | --- | --- |
| router, a dispatcher's health | silence, redial, own backoff, passing over, extra ping, own round-trip filter, unsent bytes | silence, redial, ejection, extra ping, unsent bytes. Backoff, cap and round trips are `outlier`'s and `delay`'s |
| router, ending a query | hang-up, side connections, age cap, ping before asking, asking, early doubt, short wait after a loss, marks, redial for marks, claim budget, own IDs, "maybe another copy" | hang-up, side connections, age cap, asking, word of a win, moving, first-ping limit |
| registrars | silence, redial, batching, crowds, hurry, retries, contest, stale claims, survey | the same, less crowds and retries |
| gateway | connections from before a stall, wariness after one | spoiled connections, wariness, bytes in a turn |
| mechanisms | 30 | 22 |
| their named constants | 30 | 34 |

The aim was half, and it was missed. The constants that went are outnumbered by those for moving, patience and partitions.
I removed the gateway's wariness too, and put it back: after a 3 s pause it worked through the backlog that clients brought on new
connections, and 540 to 1,440 later queries ended after twice their deadline.
