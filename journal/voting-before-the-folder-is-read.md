# A registrar votes before it has read its folder

**Problem.** With one of three dead, an ID needs both others. One that restarts may alone have an ID that it won with the dead one, so it read its whole folder before it voted.
At 300,000 IDs a second that is 540 million keys in 9.8 GB, and [IDs stopped for 28 to 31 s](smaller-registrars.md#measured).

All figures are from three cores of a busy 32-core Xeon virtual machine, on which a random cache line costs 20 to 45 ns even when many are asked for at once. Each is one run unless it says otherwise.

## Roofline

No restarted registrar counts before 6 s, or 8 s for undated requests ([why](registrar-restarts.md)). So the aim is to need under 6 s of reading.

| reading the folder | core-seconds | bound |
| --- | --- | --- |
| clearing 5.4 GB of fresh pages | 9 to 13 | the kernel's |
| copying 9.8 GB from the page cache, and its CRCs | 3.5 | memory |
| decoding, scattering twice and sorting, at 25 ns a key | 13, by estimate | |
| **the least** | **about 27**, or 9 s on three cores | measured: 61 and 68 |
| the same bytes from a disk of 125 or 500 MB/s | | 78 or 20 s |

A container that has the memory which the manual asks for can't keep the folder in its page cache. So no faster loader meets the aim, and fewer bytes must be read.

## Options

| design | to read first | verdict |
| --- | --- | --- |
| A faster loader | 9.8 GB | Built too: one pass to merge, and less decoding. 68 core-seconds became 57, side by side. That leaves 18 s |
| Vote on the recent keys alone | 0.4 GB | An old ID that the survivor missed would win again. It turns a restart into a loss |
| The same, for timed IDs only | 0.4 GB | No help to stock callers, and it needs the same care about outlets |
| The survivor proves that it missed nothing | nothing | Only reservers know what it missed, and they may die first. Peers would have to reconcile every batch. Not built |
| Sorted files of fingerprints | 4.3 GB, and as many fresh pages | 44% more disk, and still 35 s at 125 MB/s. Not built |
| One filter, written from memory each minute | 0.7 GB, and 0.5 of log | It triples the writes, and can be wrong about a folder in ways that no file shows. Not built |
| **A filter for each 4 minutes of finished files, made from those files** | 1.35 GB, and 0 to 1.3 of log | Built. Each is written once, and any that is missing or bad is made again |

## The rules

1. A summary is a function of its files. It names each by its size and time, and has a CRC. It is never synced, and is deleted before a disk fills.
2. Until the files are read, a registrar *passes over* each new key that a filter may have. That is a refusal with no cause, so nothing says that the ID was used. Renewals are not asked.
3. It vouches for nothing while an outlet that the files would put in doubt is unaccounted for. A summary has the blocks' gaps and each outlet's last state, as blocks, and the loader's own code reads those.
4. It counts as a survivor as soon as it vouches. Otherwise two that had lost a key could now outvote a third that has it in a summary.
5. Copies, trails and `voting` wait for the files, as before.

Each of six changes that take out part of rules 2 to 4 fails a test in `preview_test.go`. The first seeded test of crashes passed with rule 2 gone, and was rewritten until it didn't.

## Measured

| one dead, and another killed, with full memory | IDs win again after | served until the folder is read |
| --- | --- | --- |
| before | 28 and 31 s | none |
| filters of 2 minutes, and every core reading | 8.1 s | 95%, and 53% while it sorted |
| the same with two cores reading, and a lone registrar | | 50 to 95% |
| **filters of 4 minutes, a search that ends early, and one core of three reading while its votes are needed**, alone | 8.2 s | **99.8%** |

The summaries were in after 1.6 to 2.4 s. The missing 0.2% are the filters' false hits.

## The long run

    registrar-soak --within 250ms --length 36m --every 10s --at 30m50s=roll --at 33m20s=kill --at 34m30s=outage

This is one run of `5897942d`, at 300,000 plain IDs a second with 1% more resent at every age. Three registrars and the load shared three cores, which builds and tests also used for most of the run.
One folder was on a virtual disk, and two were in memory. That one was dropped from the page cache just before the outage, though the hypervisor may have kept it.

| | now | [the two earlier runs](smaller-registrars.md#measured), on another host |
| --- | --- | --- |
| IDs that won; resends; second wins; new IDs taken for old | 638 million; 6.6 million; **0**; 0 | over 620 million; 0 second wins |
| one dead and another killed: IDs win again after | **8.1 s**, with the summaries in at 3.6 | 28 and 31 s |
| served in the next minute, while it read its folder | 99.8% for 30 s, and then 93 to 98% | |
| until `voting`, in a rolling restart; after a kill; after the outage | 39, 58 and 92 s; 56 s; 70 s | 33 to 45 s; 39 and 49 s |
| memory when full; the most before a restart; the most after | 5.6; 5.9; 7.4 GB | 5.6 to 5.8; 6.1 GB at most |
| new IDs that were `unavailable`: before the faults; in the restarts | 2.5%; 4.5%, and 15% in the worst 10 s | |

The cores were full. In the spans when nothing else ran on them, no ID was `unavailable` outside the faults, also while all three made summaries. No run has shown a rolling restart with cores to spare.

**A rolling restart was slower than before.** The host differs, but part of it is this change: a registrar searches the filters even when the other two need no vote of its, which takes about 0.3 cores from its reading.
It could leave them alone until `needMe`, if it then also claimed no memory. That wasn't built. The run was stopped at 36:38, before the dead one had come back in full.

## Costs

- Making summaries takes about 46 ns a key, on a thread of its own: 0.014 cores at the peak. A folder that has none, as after an upgrade, gets them in minutes at a quarter of a core.
- The folder is 14% larger, and a restart's memory peaks at 7.0 to 7.4 GB, where it was 6.0.
- While its votes are needed, a registrar with few cores reads more slowly, so it says `voting` later.

## Wrong guesses

- I expected a search of 18 filters to cost 400 ns. It took 1.5 to 2 µs beside the loader, which filled the loop, and the registrar then named a third of the IDs as excess.
- I thought that the loader's goroutines could share the cores with the loop. They took every thread that the runtime had, for 10 ms at a time.

## What stands in the way

- **8 s** is the wait of any restart.
- **A folder with no summaries** is read first, as before: at the first start after an upgrade, or from a copy that changed the files' times. So it is after a loss of power, if a gateway or proxy stays silent.
- **A slow, cold disk** must give up to 2.7 GB, which is 21 s at 125 MB/s. Filters of fingerprints that can be merged would let them be made every few seconds.
- **The dead one's return** still needs [a full copy](bugs/a-full-copy-at-the-peak.md) of the one that has restarted meanwhile. IDs are served during that.
