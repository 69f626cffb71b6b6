# A slowdown counts once it has lasted

**Problem.** Two faults had one cause. A stall of 100 ms put a shared machine at 2% of its speed, because a light model's batches take 1 ms. And a busy machine that slowed for 50 ms in every 2 s was held to a lower share each time,
because a cooldown "cures" any slowdown that was about to end. The dispatcher counted evidence in batches, and two batches may be 2 ms, or one stall of two slots.

**Invariant.** Predictions follow two batches. A machine's rating and its knee follow only a slowdown that has lasted for 250 ms of work, or for 2 s on a machine that is nearly idle. It costs 48 bytes for each machine.

| option | outcome |
| --- | --- |
| ask for more batches in a row | reasoned. Any number is too few for 1 ms batches, or too many for 1 s ones |
| make the predictions wait too | reasoned. A machine that really has slowed would be late for 250 ms, and predictions cure themselves in two batches |
| **keep the old pace for the rating, and put the cooldown off** | built: `match/hiccup.go`. Throttling doesn't end while a machine works, and a hiccup does, so the wait is itself the test |

Batches that overlap one stall count as one. The leap past 16 times the pace, which exists for batches that take seconds, now needs a batch of 125 ms.

A type that lists a knee is still tested at once, since a whole pool meets a wrong one together. It waits only once its share has been lowered. So hiccups cost it one step, to 87% of its profile in the test, and no more.

**A cold server is slow on every query, for as long as queries are rare,** so that outlasted the 2 s. A batch that follows 20 ms of idleness, and loses under 20 ms, is now no evidence.
The dispatcher sends a probe right behind it, which finds the server warm. Ignoring such batches without that probe would have left a slow, idle machine fully rated.
