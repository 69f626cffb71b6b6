# Registrars remember for half an hour, and a vote belongs to a run

**Problem.** The manual covered a copy for 20 minutes, but [registrars forgot after 115 or 235 s](long-id-memory.md). Guesses at a request's age filled the gap, and independent testers broke them in a new way each time: one plain partition of two minutes gave 50 of 50 IDs two predictions. And a vote counted by its address, so a replaced process or a mistaken founding made a second majority.

The design is an independent reviewer's. [Six cases remain](bounds-of-one-response.md).

## The invariants

1. A key is kept for K = 30 minutes after its last grant: 20 for a partition, 2 for back-off, 2 for an answer in a kernel, and 5 for an age that a connection shows.
2. A vote must remember 5 s before its request can have been sent, or 55 s if that is over a minute ago. The proofs of age stay, for what lies past K or a loss.
3. A registrar that lacks some memory counts only if it and the reserver both see no majority that has it. That applies to the last 115 s, and then to the rest.
4. A key is 96 bits of SHA-256 over the ID and the tenant's name, which the server adds.
5. A majority is distinct runs of the reserver's cluster that accept each other.
6. A registrar serves one cluster, and becomes a voter only by a copy or by starting its memory again.
7. Keys are admitted at a rate and burst that can't fill the table in K, shared by weights.

Pins, spaces, salted keys and the notes of broken connections are gone.

## Options

| choice | taken | not taken, and why |
| --- | --- | --- |
| The table | The same one, with 18 bytes to an entry | A packed second table would take about 10 GB for 20, by calculation. But no registrar knows when a query ends, and a key that was given back looks expired |
| Keys past K, with little load | Duplicates for everyone, for 90 minutes | Dropping them: a resend after 40 minutes had one response before, and would have had two. Keeping the old rule, by which they counted only after a fault, needed four frames and flags |
| The depth of a copy in progress | A third level, *caught up*, between 115 s and K | With the two lengths alone, in a cluster younger than K a registrar would count once it had four minutes, beside peers that have twenty |
| Acceptance | It lasts until another run claims the address, and is a lease of 1 s only then | A lease always: a partition among the registrars alone would stop all IDs |
| A new run's horizon | Its start, unless a peer heard the old run after that, or no one came for 2 s | The moment of each peer's acceptance: a peer that wakes from a pause would reset two restarted registrars at once, and stop IDs for 8 s |
| Where a flood is refused | At each registrar, by a bucket for each tenant | At the reservers, like the excess for CPU. Each would need its part of each tenant's share, which moves with the load |
| A benchmark's room | `bench` says how long its load lasts, and the table is spread over that | Three registrars that share half of 128 GB have room for 260,000 a second for good, which is under the peak |

## Costs

These are single runs on four cores of a busy host, at 300,000 IDs a second.

| | before | now |
| --- | --- | --- |
| `BenchmarkTable`, a full table: time for a key | 297 ns | 288 ns |
| its bytes for a key, and in all | 28.6, and 1.0 GB (2.0 for stock callers) | 32.1, and 17.3 GB |
| `BenchmarkRealSockets`, a restart after 150 s: keys to copy | 35 million | 45 to 68 million |
| time until it votes | 33 s | 76 s |
| a source's cores, and its memory | 0.21, 1.2 GB | 0.30, 2.1 GB |
| reservations lost a second | 13 | 0 |

The old build's restart shared its cores with `BenchmarkTable`. So did a first run of the new one, which took 151 s and lost 17,600 reservations a second. That benchmark asks for eight cores.

So a copy takes about 750,000 keys a second here. By extrapolation a restart at the peak takes 12 minutes, and a rolling one 36. The design had calculated 5.5 and 17.

## Wrong guesses

- A registrar first sent its new list of accepted runs as soon as a move ended, ahead of the lineup that explained it. With one registrar dead, reservers then saw no majority of recorders for a few milliseconds. `TestNoReservationFailsWhileEveryMemberMoves` found it.
- A dispatcher that wakes after a loss could serve undated requests 2 s sooner, if the 3 s that each is allowed weren't checked against a sleep. But a request that waited out an unseen sleep in its handshake gets no response today, and would. It says that it isn't ready instead.
- An independent tester then [broke it in six ways](bugs/first-long-memory-was-broken.md).

## At the peak

`bench peak --duration 20s` ran three times each on a quiet 32-core host, alternately. `051c41d2` also has the first fixes to the gateway and the cells. Every run kept every promise.

| | `6f59a2f6` | `051c41d2` |
| --- | --- | --- |
| in time | 99.996, 99.997, 99.993% | 99.972, 99.998, 99.996% |
| $ a billion | 498.87, 498.87, 498.83 | 499.71, 498.85, 498.85 |
| dispatchers' cores | 3.79, 3.73, 3.65 | 3.97, 3.78, 3.80 |
| registrars' cores | 0.71, 0.59, 0.57 | 0.75, 0.65, 0.60 |
| a registrar's memory after 20 s | 227 to 229 MB | 243 to 244 MB |
