# Registrars keep their keys and an identity on disk

This replaces the title, but not the rule, of [A registrar keeps nothing on disk](registrar-restarts.md).

**Problem.** A restart of a majority lost every ID. An answer in a stopped gateway's kernel then had a second response after 11 s. A replacement looked just like a restart, so behind a partition it made a second majority. An independent reader [judged](changed-tests.md) that neither was a bound.

## The rules

1. **A disk only adds keys.** It never moves the horizon, so the waits of 6 and 8 s and every proof of age stay. No state of a disk lets a key be won that a registrar without one would refuse.
2. A turn's grants reach the kernel before their votes leave, unless that takes over 2 ms. Syncs follow within a second, and nothing waits for them.
3. Votes don't count until the disk has been read, or has given nothing for a minute.
4. A run with its address's identity is a restart. Any other votes only once those that haven't accepted it are no majority, or nobody knows of an earlier one. A disk that ends 5 s before a peer last heard its writer has no identity. Until a replacement has caught up, its grant counts only beside both others'.
5. A disk is *credible* if its chain of blocks has no gap, and it ends no more than 0.5 s before a peer or reserver last heard its writer. That is no proof. It lets a registrar be ready while a peer is down, and lets gateways use the slow proof of age.

| fault | what is kept |
| --- | --- |
| A stop, a kill or a crash | Everything |
| A loss of power | All but the last second |
| A slow disk | All but the backlog, which is dropped past 16 MiB |
| A full or failing disk | What came before and after. It is tried again each second, and the last 1%, up to 64 MiB, is left to a controller |
| Damage | Every other block |
| An old copy | Its keys, and not its identity |
| A wall clock that is 30 minutes ahead at the start | Nothing, if the table is busy |

## Options

| choice | taken | not taken, and why |
| --- | --- | --- |
| When to write | Before the vote, on another goroutine, with a bounded wait | On a timer: a kill of all loses the last keys, which are those of open queries. On the loop, or by `mmap`: a stuck disk stops the votes. A sync before the vote: milliseconds on every query |
| What to write | The key, its holder and its age, and what is given back or copied | Bare keys, at 12 bytes for 18: an attempt would be a duplicate of itself, and so would the retry of an `unavailable` |
| The 6 s after a majority's restart | Kept | Skipping them for a log that a clean stop has sealed. Two registrars can run again behind a partition, and return with the sealed disks. Nobody else sees a difference |
| The default folder | One under `/var/tmp`, by user, name and cluster | A required flag breaks every released command line. A service's user often has no home |
| A majority of new identities | They vote once all accept each other, and [the old ones' dispatchers have come](bugs/replaced-majority-served-beside-the-old.md) | Always waiting for the operator also covers dispatchers that no peer knows of. But a cluster whose folders were wiped would stay down |
| A stale name | A registrar disowns any address but its folder's | Deleting `isStray` too. A registrar with an empty folder still needs it |

## Costs

Three runs each, in turn, of a whole cluster on three cores, with the Go client and a deadline of 60 ms. Every query was answered.

| IDs a second | a registrar's cores: before | after | median latency in ms: before | after |
| --- | --- | --- | --- | --- |
| 500, which go one at a time | 0.038, 0.037, 0.037 | 0.090, 0.090, 0.070 | 4.3, 4.3, 4.4 | 4.5, 4.5, 4.4 |
| 5,000, in batches | 0.021, 0.021, 0.019 | 0.052, 0.056, 0.045 | 11.8, 12.0, 11.7 | 12.4, 13.2, 11.6 |

`BenchmarkLoading` reads 3.5 million keys a second. So up to 10,000 IDs a second the reading fits in the 6 s. At 300,000 it takes 2.5 minutes by extrapolation, and IDs wait for that if a majority has restarted, or one is dead and another restarts.

With one of three dead, a registrar that loses its folder serves only once the third is started or moved. Before, it served after 6 s.

## Wrong guesses

- A registrar first locked all its folders as it started. In the shared default folder, that took the identity of a namesake in another cluster that was just restarting.
- Keys on one disk seemed enough. But a registrar that had lost its disk, and one that had missed the key, outvoted it until they had copied it. A registrar with a credible disk now counts as a survivor, whose grant they need.
- An independent tester then [broke it in more ways](bugs/first-keys-on-disk-were-broken.md).
