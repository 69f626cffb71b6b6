# H27: registrars past their limit lost nearly every ID

**Found by** a benchmark, at 4,000,000 IDs a second ([registrars-at-scale.md](../registrars-at-scale.md)).

**Cause.** Nothing bounded the queue. Once every vote came too late, every grant was also given back, so the registrars stayed behind even at 80% of their limit.

**Fix.** A registrar with a standing lag, a full loop and large batches names a share as excess. Reservers end that share `unavailable` at once, without sending it, and stop hurrying their batches.
The share follows the lag's growth, with one cut for each round trip.

**Tests.** `TestRegistrarsServeWhatTheyCanOfAFloodAndTheRestIsRefusedAtOnce`, `TestRegistrarsThatAreNearlyFullRecoverFromAStall`. At 1.05 to 4 times the limit, 98% of the limit is served, where it was 0 to 2%.

On real sockets the registrars were slowed by 4 µs a key, and offered 300,000 a second on a busy host. They granted 93,000 and 183,000 a second in time, against 6,000 in both cases. The full 4,000,000 was not run again: it needs eight idle cores.

**What failed.** A cut of a tenth at every review overshot, and served 28 to 80%. Refusals also made the traffic look sparse, so that each key went in a frame of its own.

Reservers could go by their own timeouts, but can't tell a flood from a stall or a long path, where refusing only does harm.
