# Smaller registrars that restart in seconds

## The problem

At 300,000 IDs a second a registrar held 540 million keys in 25 GB, by calculation. After a restart it read its folder at 3 million keys a second, and then
copied all of both peers' keys: 12 minutes, by extrapolation. Nobody had run one at that rate with its memory full.
[The design](smaller-registrars-design.md) was attacked on paper first. This entry has what was built, where that differs, and what was measured.
[Timed IDs](timed-ids.md) have their own.

## What was built

| part | file in `internal/serve/registrar` | what it gains by itself |
| --- | --- | --- |
| A key that is over 65 s old becomes a fingerprint of 8 bytes | `sweep.go`, `oldkeys` | 25 GB become under 6 |
| The folder is read on up to 8 cores, and old keys bypass the loop | `loading.go` | 540 million keys in 18 s on 3 busy cores, where the loop would take 180 |
| A restart copies only the gap, by a proof in its folder | `gap.go` | 3 to 8 s, for minutes |
| The heap is laid out in huge pages, which another thread backs ahead of their use | `internal/base/memory/growing.go` | Prefetches fell from 19% of a registrar's samples to 11%, and first touches left the loop |
| Shards are swept 8 at a time on 4 cores | `sweep.go` | Sweeps were a third of a full table's work. Its gain was not measured alone |

## Measured

`tools/registrar-soak` ran three registrars and its own load on the same 3 cores of a busy host, at 300,000 IDs a second, with 1% more resent at every age. Folders were read from the page cache.

| | first run, `d41a87c9` | second, with the changes below | aim |
| --- | --- | --- | --- |
| IDs that won; resends; second wins | 658 million; 6.8 million; 0 | over 620 million; 6.3 million; 0 | 0 |
| memory, full; at most | 5.8 GB; 6.12 GB | 5.6 GB; 5.97 GB | 6 GB |
| until `voting`, in a rolling restart; after a kill | 40.6, 44.7 and 42.9 s; 49.4 s, while it was profiled | 37.5, 33.2 and 33.3 s; 39.1 s | 45 s |
| one dead and another killed: IDs win again after | 31.1 s | 27.9 s | 45 s |

Both lasted over 35 minutes. The second has less garbage, parts that keep a page to spare, fewer shards, a shorter gap, and prefetches in the loader. Its peak comes after a restart,
when most parts have just over 8,192 keys and so take a ninth page. The margin is thin.

The most IDs a second were measured on a quiet host of 32 cores, with folders and TLS, by offering 2.1 million for 20 s. The two builds ran in turn.

| build | won a second, in three runs |
| --- | --- |
| the earlier table | 0.88, 1.79 and 1.81 million |
| this one | 1.98, 2.04 and 2.03 million |

No key is old after 20 s. Runs of 90 s, before the change to fewer shards and beside a second cluster, won 1.3 to 1.5 million, and 1.1 to 1.4 in their last 30 s. The rate with a full old set is unmeasured, and surely lower.

## Where it differs from the design

| the design | built | why |
| --- | --- | --- |
| 80 bits, with a directory in each part | 72 bits, and no directory | An entry's place then needs nothing but its part, so a folder is scattered straight into the final arrays. Two steps of interpolation find it. A tenant that can guess 2^30 of another's next IDs now needs 2^42 hashes for one `unavailable`, and not 2^50. By chance it is one in 10^13 |
| Every key leaves the exact table after 65 s | The last 6 million stay | So up to 3,300 IDs a second nothing has changed: a repeat is still `duplicate ID` |
| Parts are merged off the loop, and swapped in | A sweep merges in place, in one step | No key is ever between the tiers, and there is no second copy. The loop waits while other cores help |
| Epochs of a minute | 16 s | 1.2% less memory. They wrap after 68 minutes, which can only keep a key longer |
| Changes of 22 bytes, with the birth | 18, with two bits of kind | See [timed IDs](timed-ids.md) |
| A proof in each block | In one block of each tick | At a light load a block has one key |
| A gap ends when it is copied | It ends 2 s after the source stopped accepting the earlier run | Otherwise it grows by all the time that reading takes. With 20 s of that, it was three times as long |
| A restart keeps 65 s exact | 12 s, or 6 million keys | Putting 19.5 million keys in the exact table took 7 s of the loop alone, and 15 s under load. Timed keys still do that |
| Tables are sized at the start | Only the old set is, from the folder's size | An idle registrar must stay small. What growth cost was mostly first touches, which have left the loop |

## Holes in the design, found while building

- **A key can grow old between a copy's two passes.** Its age is then rounded down, and it no longer shows that it was renewed, so neither pass would send it. The second pass now sends every old key.
- **A loser's grant can hide the winner's fingerprint.** A registrar grants keys while it reads its folder. The exact table used to merge the two into a bare key. A fingerprint lies beside it instead, and the loser's client could have rested on that grant. So a grant that was never renewed counts only if the old set lacks the key.
- **`anchor` must not add every missing key,** since a trail also has those that were given back. It adds only one that the old set has.
- **A proof must name its address.** Otherwise another registrar's blocks pass for this one's.
- **Two registrars round an age differently.** If every younger age were written down, a second source would add half again to the folder. So one epoch is overlooked, and the old set keeps keys one epoch longer.
- **A full shard waited 2 s between sweeps.** With two tiers a sweep nearly always frees room, so a burst was refused that the quota had admitted.

## What failed, and wrong guesses

- I expected the restart's time to go to the 540 million old keys. In the first run, with none, it took 20 s: the exact table's cache misses, a gap that grew, and 2 million keys of trails that had long been settled.
- I expected 8 bytes a key. The runtime rounds each part of 65 KB up to 8 KB pages, which adds up to 12%, and all parts cross a page at about the same time, so memory rises in steps of 0.5 GB. Shrinking the parts again just after a restart left holes, and a peak of 6.12 GB. They now keep a page to spare.
- With 65,536 shards their headers took 5 MB, and missed the cache for each key: 11% of a registrar's samples.
- Of 20 rules that were taken out one at a time, 9 at first failed no test. Eight now do. The ninth, that loading raises the floor by each block's births, is covered by the floor at the start and by the copies.

## What stands in the way

- **7 s until `voting`.** Copies begin at 6 s, and the folder has 10 GB, which take about 40 s of CPU: a fifth to clear fresh pages, and a third to scatter keys. Sorted files of fingerprints would be 4.3 GB with no scattering.
- **2.09 million IDs a second, or 5.** One thread still looks up every key. `MaxKeys` allows a room of 2.09 million, which the CPU doesn't carry: offered 2.08 million for 100 s, three runs won 1.84 to 2.00 million in their first 25 s, and 1.13 to 1.37 in their last. No cost stands out that is cheap to remove: prefetches take 20% of the samples, sweeps 19%, system calls 16% and clearing pages 6%. Lookups would have to be split over threads by shard.
- **A full copy at the peak** still takes [about a quarter of an hour](bugs/a-full-copy-at-the-peak.md).
- **3.5 GB.** 520 million fingerprints of 8 bytes are 4.2 GB, and a shorter one can't be copied safely.
