# Smaller registrars, and IDs that carry their time: a design

**[Smaller registrars](smaller-registrars.md) and [timed IDs](timed-ids.md) say what was built, and where that differs.** This is
a proposal as amended by an independent attempt to break it. The attacks were argued from the code, and not
played. Each figure is a calculation unless it says otherwise. Short file names are in `internal/serve/registrar`.

## The problem

At 300,000 IDs a second a registrar holds 540 million keys in 25 GB. After a restart it reads its folder for 3 minutes, and then copies all
of both peers' keys for about 9 more. If another registrar is down, no ID is served while it reads.

| the proposal | verdict |
| --- | --- |
| 1. Copy from the end of the folder's log, less a margin for clocks | Unsafe: no margin bounds a clock's step. It also does nothing for the outage, which is the reading |
| 2. Keep old IDs as 24-bit fingerprints, salted differently at each registrar | Unworkable: such a filter can't be copied to a replacement |
| 3. Keep timed IDs in a table for each second of birth, with no renewal, copy or log, and a synced high-water mark | Unsafe after a lost folder or an upgrade, and it ends long queries |
| 4. Size the tables at the start | An idle registrar would take half of its host |

## Attacks that broke it

A, B and C are the registrars. The parts of [the design](#the-design) that each attack forces are in the last column.

### Copying only the gap

| | schedule | amendment |
| --- | --- | --- |
| G1 | A and B grant X. A loses power, and its folder lacks X. It boots with its clock set back by more than the margin, so it takes the gap to be empty, and vouches for 30 minutes. A and C grant X again | The gap is measured on the source's own clock, by a bookmark |
| G2 | A restarts with its clock 20 minutes ahead. It ages its keys by that much, and drops them 20 minutes early. Today the full copy restores their ages. A step during the last run does the same to the blocks before it | The downtime must agree with the source's clock, and a step ends the proved span |
| G3 | `block.reaches` comes from `hasKeysFor`, which trusts a disk that nobody has contradicted. A run on an old folder writes `reaches = Keep`, and the next run takes that for proof | A new field, `proved`, which comes from `recovery.remembers` alone |
| G4 | A's folder is from before a handover or a restore, so it lacks keys that A's address took over. Or two runs' files are mixed in one folder | The block names its lineup, and the chain must be unbroken |
| G5 | C is dead, and A restarts. A is stranded, so it votes after 6 s with no copy, but `isLoading` holds it until 9.7 GB have been read at 3 million IDs a second | Parallel reading comes first, and is what meets the 45 s |
| G6 | A short gap still makes the source scan its whole table twice: 2 billion slots at 2^18 every 2 ms is 15 s | A gap within the exact table's time never scans the old keys |

### Fingerprints

| | schedule | amendment |
| --- | --- | --- |
| F1 | A is replaced. B and C have only fingerprints under their own salts, which A can't rehash. If A keeps both filters, it needs three times the memory, and B's false hits are A's too: 1.4 in a million are refused, and not 6 in 10^12. If A copies their logs, a damaged disk loses IDs that are safe today | One fingerprint for all registrars, wide enough without outvoting |
| F2 | With a shared fingerprint of 64 bits, a tenant that can guess 2^30 of another's next IDs gets one refused with 2^34 hashes. No secret is at hand: `Lineup.Founded` is a time, and a restore can lose any new field | 80 bits, which takes 2^50 hashes for one `unavailable` |
| F3 | A paused gateway's key is overwritten when its minute expires. Or it leaves the exact table before the anchoring queue reaches it (330,000 keys a second), and `table.anchor` ignores a key that it doesn't find | Anchored keys stay exact, and `anchor` adds a missing key |
| F4 | A fingerprint hit is sent as the vote `held`. `judge` turns a majority of those into `Duplicate`, for an ID that was sent once | A vote and a verdict of their own |
| F5 | A gateway wakes after two minutes and renews. Its key is now a fingerprint, so it is refused as a repeat of itself | A renewal rests on a fingerprint, as it does on a bare key |
| F6 | A tenant chooses keys that fill a few buckets of a fixed filter. The filter then refuses others' IDs, or forgets early | No fixed buckets, and a secret placement at each registrar |
| F7 | A snapshot of 3 GB is older than the log's newest blocks, can be torn, and competes with the log for a disk whose queue drops blocks at 16 MiB | No snapshot. The log stays the only record |

### Timed IDs

| | schedule | amendment |
| --- | --- | --- |
| T1 | A and B grant X. Both restart on old or empty folders, with clocks 30 s behind. X was "born after their start", and the high-water mark went with the folders. X wins again, though a plain ID would have been copied from C | A timed ID obeys every rule of a plain one, and the floor besides. Peers and dispatchers carry the mark too |
| T2 | The clock steps forward by two minutes, the tables are dropped, and it steps back. X is young again, and unknown | The floor is the latest birth that was dropped. It reads no clock |
| T3 | If the floor followed the clock, one step of a year would refuse all timed IDs for a year. So would one hostile ID that a registrar with such a clock recorded | The same, and both the dispatcher and the registrar check that a birth isn't ahead |
| T4 | A query has a deadline of 60 s, or its answer waits for a slow caller. Its birth's table is dropped, its renewal fails, and the gateway resets the connection | A key stays for 65 s after its last grant, and a renewal ignores the floor |
| T5 | With no copy, a newcomer in a handover knows nothing of X, which the old voters granted until the last moment. After a rolling restart, every retry from before it is `unavailable` | Timed keys and the floor go in copies and in the log |
| T6 | `ad381864` answered X, which has the new form, as a plain ID. After the upgrade X is looked up only among the timed ones, and wins again | `KeyOf` stays as it is, and every key is looked up in both tiers |
| T7 | Callers already send UUIDv7s and ULIDs that were made long before, such as order numbers. Under a short prefix such as `t:`, those would be refused for ever | The prefix is `larkspur-at:`. Anything that doesn't parse exactly is plain |
| T8 | The high-water mark must be synced before a grant, so a stalled disk stops the votes | No sync. The mark is only one of several lower bounds |
| T9 | The kind is kept in a spare bit of `holder`. Old folders have random attempt bits there, so half of their keys would pass for timed, and go after a minute | A separate field, which old blocks lack |

### Tables sized at the start

| | schedule | amendment |
| --- | --- | --- |
| S1 | `--max-keys` defaults to half of the host's memory, and hashing touches every page. At 1,000 IDs a second, 1.8 million keys touch most pages of a 4 GB table. Tests and `up` use defaults too | Memory still follows the load. Only a restart sizes ahead, from its folder's size |
| S2 | The quota's burst is 38.6 million keys, and anchors may take 19.3 million. Both are exact, and an exact table for 60 s of the steady rate has room for neither | The exact table can still grow |

## Attacks that failed

- **An old folder of the same run is a true prefix.** It lacks only later grants. Each of those that won is at one of the `needs()` sources.
- **A source is paused or suspended during the gap.** Its bookmark and its keys' ages are on one clock, so the copy is complete.
- **A partition ends a copy halfway.** `hangUp` voids it, and no horizon has moved.
- **A tenant sends births as far ahead as it may.** That raises the floor to 65 s ago plus 3 s, so others keep their 60 s.
- **A native client lies about a birth, or sends one digest as both kinds.** Keys are hashed with the tenant's name, so it risks only its own IDs.
- **A gateway is paused for a day with a timed ID's answer.** The birth is under the floor by then, so timed keys need no trail.
- **A caller's clock is wrong.** It gets `unavailable`, and never a second response.
- **The table is full.** It refuses, as now, as long as nothing leaves the exact table before its fingerprint is in place.

## The design

### Two tiers

The **exact table** is today's `table`. A key stays there for at least `exactFor` = 65 s after its last grant, and for as long as it is anchored.
Then a timed key is dropped, and a plain one moves to the **old set**.

    fingerprint = Key.Hash, and the low 16 bits of Key.Rest       80 bits, the same at every registrar
    placed      = Key.Hash * multiplier mod 2^64                  the multiplier is odd and secret, so this can be undone for a copy
    shard       = the top 16 bits of placed;  bucket = the next 8
    entry       = the other 40 bits, the 16 of Rest, and the minute of the last grant mod 256: one uint64

A shard is a sorted `[]uint64` with a directory of 257 offsets, and is nil while it is empty. At the peak it has 8,200 entries. A lookup
prefetches the directory for 64 keys, then each bucket's interpolated place, and searches from there. The exact table gets 2^k shards, k <= 16,
by the top bits of `placed`, so each feeds its own old shards.

Each shard is merged once in 30 s, in turn, unless nothing is due. `Env.Go` builds the new array from the old one and the keys that are due,
in a recycled buffer, and leaves out what has expired. The loop swaps it in, and only then removes those keys from the exact table, if they have
had no grant since. A key expires once the *end* of its minute is `Keep` old. `idleKeys`, `LongestMemory` and `completeFrom` move to the old set.

`table.grant` decides in this order:

| the key | the vote |
| --- | --- |
| is in the exact table, and wasn't given back | as today |
| is being renewed (`shared` is set) | as today for a new key. Neither the old set nor the floor is asked |
| is in the old set | `used` |
| is timed, and `born <= floor` or `born > wall clock + maxLead` | `untimely` |
| is new | `granted`, or `full` if the quota or the table has no room |

`used` and `untimely` record nothing, spend no quota, and set `refused` but never `held`. A reservation that would end `Unknown` with such a vote
ends `Used` or `Untimely`. Callers get `unavailable`, with a text that says the ID was probably used, or gives its time and ours.
`Repeats.Note` counts both, and a client that holds its ID is told `UnknownHolder`.

### Timed IDs

A timed ID is `larkspur-at:`, followed by a UUIDv7 in its 36 characters or a ULID in its 26, and nothing else. `wire.BornOf(id)` returns its time in
seconds as a `uint32`, clamped to 1 .. 2^32-2, or 0 for a plain ID. `route.Identify` is its one caller. `Born` travels beside `Digest` in
`wire.Query`, `wire.Reservation`, `route`'s `grant`, `registrar.Request`, `Hold`, the reservation's frame and the table's entry.

The reserver ends a new reservation `Untimely` without sending it if it was born over 60 s ago, or over `maxLead` = 3 s ahead. A timed key has no outlet.
Dating, holds, identities, doubt, the quota and the 6 s after a start all apply unchanged. If a plain and a timed entry meet, the plain one stays.

    floor   = max(dropped, unknown)
    dropped = the latest birth of any key that has left the table, or that loading skipped, other than by being given back
    high    = the latest birth that the registrar has recorded, or heard of as a high

`high` goes in every block, standing and presence. `unknown` covers what earlier runs at this address may have granted:

| when | `unknown` becomes |
| --- | --- |
| at the start, and in `recovery.startAgain` | at least the wall clock + `maxLead`, its own `high`, and the folder's |
| a hello or a presence gives the `high` that its sender last heard from an *earlier* run at this address | at least that |
| the restart's copies are `isBeyondDoubt` | the greatest floor in those sources' last pieces, which is usually lower. A gap copy also raises `dropped` to the newest block's floor |
| any other copy ends, or a handover's does | at least the floor in that source's last piece |
| `beFirstRun` | 0 |

**What is left:** a second response needs a majority to lose its folders, with every peer and dispatcher that had heard of the grant gone or out of
reach, and with the clocks of that majority and of a dispatcher set back to the ID's birth. Every node then sees just what it saw the first time,
so no design can do better. `docs/ids.md` must list it. If a dispatcher's and a registrar's clocks were both far ahead and an ID of that time was
recorded, that registrar refuses timed IDs until then. `status` should show a floor that is in the future.

### The log and copies

Blocks marked `lks2` have changes of 22 bytes, which add `born`. It is 0 for a plain key, and 2^32-1 for a fingerprint, which always goes to the old
set whatever its age. Pieces carry `born` too, and their header the floor. The block's header adds `proved`, `high`, the floor, the lineup's number and
a **bookmark** for each peer: the run and the uptime that the peer last reported. `lks1` blocks load as plain keys with no proof, so the first
start after the upgrade copies in full. Nothing is rewritten.

**Reading.** Several `Env.Go` jobs each take a file, check its blocks, and cancel its given-back grants. Each returns its headers, marks and young
keys for the loop to apply in today's order, and scatters the older keys into unsorted lists by shard. A last parallel pass sorts each list, and keeps the youngest
of equal fingerprints. The lists are sized from the folder's bytes. A give-back in the next file is missed, which only keeps a key. Copies use the
same lists, and a copy counts only once they have been merged.

**A gap copy** asks a source for the keys granted since `bookmark - LookBack` on its clock, and for all trails. The source turns that into a fixed tick as the copy
begins. It is allowed if all of these hold. Otherwise that source is copied in full, as now.

1. The registrar holds the identity that its folder had, and the archive isn't `overtaken`.
2. The newest block's lineup number is the present one, and no handover is under way.
3. The source's run is the bookmark's, and it remembers from before `bookmark - LookBack`.
4. The time since the newest block by this host's wall clock, and the time since the bookmark by the source's uptime, agree within 2 s.
   The loader takes 2 s off every age for that.

The source's `reach` is then the later of `newest block - proved` and the archive's newest missing block. A running registrar that sees its wall clock
move against its uptime by over 1 s in all counts `proved` from that moment. `moveHorizon` and `needs()` stay as they are, so this is the only way in
which a disk moves the horizon, and never by itself.

## The arithmetic, at 300,000 IDs a second

| | calculation | must | goal |
| --- | --- | --- | --- |
| memory, plain | 530 million * 8 B + 67 MB of directories + 24 million exact * 39 B = 5.2 GB, or 5.8 GB with the collector's 10% | 6 GB: met, narrowly | 3.5 GB: missed |
| memory, timed | 19.5 million * 22 B / 0.56 = 0.77 GB, or 0.85 GB | 1 GB: met | 0.4 GB: missed |
| false refusals | 618 million / 2^80 = 5 in 10^16, also with one registrar down | met | |
| reading | 540 million * 22 B = 11.9 GB. That is 40 s at 300 MB/s, and 6 s at 2 GB/s. At a guessed 80 ns a key, 4 cores take 11 s | 45 s: needs such a disk | missed |
| until `voting` | the reading, and then about 2 s for each 10 s of gap. It can't be under 6.3 s, since copies begin at `copyAfter` | 45 s: needs 400 MB/s | 7 s: missed |
| IDs a second | 2.09 million leaves 478 ns an ID on the loop | at risk | 5 million needs threads |

A throwaway model of 4,096 full shards was run twice on a busy host. Merging took 113 and 143 ns for each new ID. A miss took 193 and 283 ns when it scanned the
whole bucket. Together they would use most of the 478 ns, which is why the merge leaves the loop and the search interpolates. Measure this first.

The proposal's 3.5 GB left out the ability to be copied. 64 bits would save 1.1 GB, at the price of F2. `MemoryFor` must count the worst case, with a burst
and anchors in the exact table: about 8 GB. A timed ID spends the quota like a plain one, so it uses less memory but gains no room.
A replacement still copies for minutes, during which the other two serve. To read faster, write each minute's fingerprints to a file of their own, sorted, once
that minute is final. That is 4.3 GB with no sorting to do, and can come last.

## Invariants

1. A plain key is in one tier or both, at every moment until `Keep` after its last grant. An anchored key is exact.
2. Each timed key that this address has granted, or taken over, and that has won is in the table, or was born no later than the floor.
3. `dropped` never falls, and no wall clock sets it. `unknown` falls only by copies that are beyond doubt.
4. A timed ID wins only where the same ID would have won as a plain one with today's table.
5. Only an exact key of 96 bits gives `duplicate ID`.
6. Neither the old set nor the floor refuses a renewal.
7. The horizon moves only by `needs()` sources. A folder shortens a copy only over a span that its writer had proved.
8. An ID's kind and birth depend only on its bytes, and its key doesn't depend on its kind.

## The order of building, and the tests

Each step can land alone. All tests run in virtual time but the last.

| step | files | tests that must exist |
| --- | --- | --- |
| 1. The old set, unused | new package `oldkeys` | A seeded comparison with a map, over merges, expiry, the minute's wrap and export under another multiplier. Benchmarks of a miss and a merge |
| 2. `lks2` blocks, and `born` in entries and frames, always 0 | `blocks.go`, `disk.go`, `trails.go`, `table.go`, `piece.go`, `frames.go`, `link.go` | A folder written by `ad381864` opens with every ID, alone and mixed with new files (T9). A fuzz test of `soundBlocks` |
| 3. Two tiers | `table.go`, `anchors.go`, `piece.go`, `copying.go`, `verdict.go`, `repeats.go`, `room.go`, `ingress/failure.go`, `ingress/clientheld.go`, `docs/ids.md` | A repeat at every age to 30 minutes never wins, also after all three are replaced in turn (F1). Keys that share 80 bits give `Used` (F4). An anchor that comes late holds for two hours (F3). A late renewal wins (F5). A renewal during a merge stays exact. A burst and a full table refuse, and forget nothing (S2). An idle registrar stays small (S1) |
| 4. Parallel reading | `disk.go`, new `loading.go`, `keyfolder/folder.go` | The same keys, trails and doubt as sequential reading, on seeded folders with damage. With one dead, a restart serves IDs once its folder is read (G5) |
| 5. Gap copies | `copying.go`, `piece.go`, `peers.go`, `disk.go`, `blocks.go` | G1 to G4, each ending in a repeat through A and the registrar that missed it. A restarted source is copied in full. The keys sent are in proportion to the gap (G6) |
| 6. The floor | new `floor.go`, `session.go`, `recovery.go`, `briefing.go`, `lineup.go`, `peers.go`, `reserver.go`, `hold.go`, `proxies.go` | T1 to T6. A query that is held for 3 minutes is answered. A hostile tenant's births cost another nothing |
| 7. The prefix | `wire`, `route/pack.go`, `route/router.go`, `route/hold.go`, `route/open.go`, `route/doubt.go`, `ingress/conn.go`, `gateway/pool.go`, `client`, the guide and examples | A fuzz test of `BornOf`, and near misses that stay plain (T7). One ID by REST, gRPC, a proxy and the Go client, also when it is shed, has one response |
| 8. The records | `internal/control/members/replacing_test.go`, `e2e` | The random schedules gain timed IDs, lost folders and clock steps, and find a double win with each rule of the floor taken out. Then 35 minutes on real processes |

Steps 6 and 7 need only step 2 and the 65 s drop, so they can go before 3. Step 7 must not land before 6.
