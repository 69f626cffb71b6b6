# Registrars remember for a minute, and copy each other

**Problem.** A registrar kept an ID for 8 s and promised 5 s, so every request had to be proved under 3 s old. The gateway guessed that from clients' habits, and was wrong both ways: HAProxy, paused for 9 s, gave one ID two predictions, and a Node client that had stood still for 2.2 s was refused. Pins, silent owners and awaited queries each kept keys alive by a mechanism of their own. [dating-requests.md](dating-requests.md) has the gateway's half. It also [adds 50 s](dating-requests.md#two-waits-in-a-row) to the 65 and 185 s below, and has the figures for that.

## The invariants, and what they cost

| invariant | cost |
| --- | --- |
| A response leaves only within 5 s of when a majority's grant was *asked for*, or under a pin | A renewal every 1.6 s for a query that is open so long, as before |
| Each key has one end, a minute after its response can last arrive, and nothing lowers it | 65 s of keys, or 185 s for stock clients, at 34 bytes each |
| A registrar has every won key that its address granted after its *horizon*. A vote counts only if that is 5 s before the query can have been sent | Nothing on the way of a query: each frame of votes carries the horizon |
| The horizon moves back only on whole copies from n - majority + 1 others, and no further than theirs reach | A restart takes 6.4 s and the copy: 44 s in all at a million IDs a second |
| A registrar that isn't whole counts only if both it and the reserver see no whole majority | A dispatcher that is cut from one registrar while another copies says `unavailable`, or goes through a peer |

The copy's proof: a won key is at a majority. If the restarted registrar was one of them, majority - 1 of its n - 1 peers have the key or a later horizon, and any n - majority + 1 peers include one. Of three that is both others. Of five it is three, so one dead peer blocks no restart.

The package has 2221 lines without its tests, against 2,293. A pin is now a number on a reservation, and a renewal is a reservation with a flag, from a dispatcher or a client alike. The pin table, the owners, their spans and hearings, `Check` and `Await` are gone.

## Holes that an independent check found in the design

| hole | answer |
| --- | --- |
| A copied key that merges with a loser's grant is given back with it, or lets the loser's client share it | A copied key is *bare*: no one's, and never given back. Only a renewal rests on it |
| Two registrars that restart together copy each other, and vouch for what both lost | A copy carries its source's horizon |
| One registrar that has just restarted, and one that missed the key, make a majority for an old copy | The last invariant. "Voting" now means that the copy is done, and SIGTERM waits for a peer's copy. An independent test then rolled all three within 20 ms, before any had dialled a peer, so a stop now also waits 2 s for one to dial |
| A full registrar failed to grant a pinned key anew, and so forgot it | A renewal changes its entry in place, and needs no room |
| A hold that counts from the sending has lapsed at birth for a query that may be 45 s old | It counts from the asking. A shared grant must then move the key's end, which it didn't |
| After a rolling restart no registrar's clock is as old as an idle connection, so none could show a sleep of the gateway's host | A new clock inherits the past of a majority that has answered since. At first that waited for the next heartbeat, and 40% of the runs of a test of racing copies got `unavailable` |
| A registrar that is listed under two names counts twice | Left. It already makes a false majority of votes |
| A copy that arrives late, after a majority has restarted, has 1 s of cover and not 3 | See below |

## Silent owners: built, and lost

The kernel of a paused gateway can send an answer two minutes late. Commit 40eeb49a kept watching for silence, and prolonged all keys of the owner's last 8 s with one number for each tick. That kept stock keys for 65 s, but the package had 2,421 lines. An owner that stopped again and again kept everyone's keys, and a copy had to guess at silences that its receiver had never seen.

Pinning every stock key for the two minutes needs none of that, and survives a rolling restart, which the old rule didn't. It takes 2.85 times the memory for those keys: 6.3 GB at a million a second. One case is weaker. Silence used to count anew each time that the owner was heard, and now counts from the last grant. So a gateway that was paused for two minutes twice needed a waking of 0.4 s between to drop the answer. Now its first turn does, ahead of any write: an answer whose hold lapsed 0.8 s ago has no more excuse (`TestAnAnswerWhoseHoldLapsedInAPauseIsDroppedOnWaking`). The kernel's own timeout of 20 s was not enough, since a reader that takes a few bytes now and then restarts it. A waking too short for one turn of the front remains uncovered.

## 3 s of cover, or 10 s of outage

A copy may be sent 5 s after its first attempt. So 3 s of cover takes 8 s of memory, and undated requests resume 8 s after a majority's restart. The audit's `registrar-outages` keeps a majority down for 3 s, and promise 2 excuses 10.

| `LeastCover` | in time, where promised | worst window |
| --- | --- | --- |
| 0.9 s | 100.00% | no violation |
| **3 s** | 97.35% | 96.6% |

One run each. No design gives both ([registrar-restarts.md](registrar-restarts.md)). One response comes before being in time, so it is 3 s, and that case of the audit failed until [the roster](registrar-restarts.md#the-roster-proves-when-the-last-run-ended) let the outage count towards the 8 s.

## The table

The old set was a log that expired in order, under a fixed index of 67 MB. Keys with ends of their own, and copied ones, don't expire in order. The new one is 4,096 small tables with linear probing, each swept and resized when it fills. So memory follows the load with no word from the planner, and an idle table is under 1 MB.

| IDs a second | ns a key: before, after | table's bytes a key | one registrar's cores | its memory |
| --- | --- | --- | --- | --- |
| 300,000 | 40, 145 | 18, 28.6 | 0.08, 0.14 | 123 MB, 688 MB |
| 1,000,000 | 48, 171 | 18, 28.5 | 0.20, 0.37 | 221 MB, 2,222 MB |
| 3,000,000 | 73, 198 | 18, 28.5 | not run | |

These are single runs of `BenchmarkTable` and `BenchmarkRealSockets`, on four cores of a busy AMD EPYC virtual machine. No reservation was lost. The hop's p99 was 16.5 and 17.8 ms, against 16.3. While a peer copied it at a million a second, a registrar took 0.41 cores, with a p99 of 21 ms and a worst of 40. A step from nothing to a million a second fell behind by 16 ms at most, against 25. The peak's bill counts one core for each registrar, and is unchanged.

**A wrong guess** was that one cache miss for each key would cost about what the old index did. In a table of gigabytes the miss is a walk of the page tables, which took about 42 ns however few lines were fetched. Sweeps take 55, and the search 30.

| load after a sweep, and at the next | ns a key at 300,000 | bytes |
| --- | --- | --- |
| 0.64, 0.85 | 193 | 24.9 |
| that, with a bitmap to place keys in a sweep | 188 | 24.9 |
| **0.56, 0.8** | 145 to 159 | 28.6 |
| 0.52, 0.72 | 152 | 31.1 |

So one core now carries about 2,300,000 IDs a second, by extrapolation, where it carried 3,000,000. Two ways back weren't built: a note in each slot of how far its keys reach, which would let expired slots be reused with no sweep, and huge pages, whose first touch can stall all three registrars for 20 ms.

## Tests

`TestNoCopyThatIsHeldUpGetsASecondResponse` holds copies up for 50 s undated and 4 minutes dated, under rolling restarts, pauses, sleeps and partitions. It passed 200 seeds of each of its two kinds. Seven faults were planted: it found three, and the registrar's own tests six. The seventh got a test, `TestAReserverThatIsCutOffCountsNoRegistrarThatIsCopying`.

One simulated scenario failed at first, because its test gave the registrars room for 2 million keys, which is 65 s of its load. A `--max-keys` that was chosen for 8 s fails in the same way.
