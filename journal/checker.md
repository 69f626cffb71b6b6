# The checker and the record

## The problem

A run at a million queries a second has up to 180 million queries, spread over many load generators. The promises need
sliding 10 s windows, but which seconds count is known only at the end, from the faults as they happened and the saved
ratings. Keeping the queries (7 GB at 40 bytes each) to judge them afterwards would make every `bench` pay for a record.

## What was chosen

Each generator counts its rows into 10 ms buckets by due time. Buckets add, so tallies merge, and the judge picks the buckets
that count afterwards. `check` feeds a record's rows into the same tally. Rows round latencies up to microseconds before either
sees them, so the two can't disagree: on `overload`, `check` printed the same report as the run that made the record.

Finding second responses needs no table of IDs. A resent ID's two rows are written together, and a reply to an ended query is a
row of its own. The price is that the checker trusts the generator to give each query one first row. A naive Python reader that
does keep every ID found the same 7 second responses, and no repeated ID, in a real run of 427,530 queries.

Rows are a fixed 40 bytes, which Python unpacks in one call. Varints were not built.

| measured on a shared 32-core EPYC machine | |
| --- | --- |
| generator and tally, hollow rows with 1 in 100 real (`BenchmarkQuery`, no router) | 167 ns a query |
| the same with every score real, including the stand-in server's own scoring | 2.7 µs |
| a whole generator process in `bench` at 14,000 queries a second, with sockets | 0.41 cores |
| a generator's thread on loopback sockets, 4 clients and 4 stand-in dispatchers, every score checked: 25,000, 100,000 and 150,000 queries a second | 0.29, 0.55 and 0.58 cores |
| `check` on 5.1 million queries (207 MB) | 0.45 s |

## Long runs

A rented cluster waits while `bench` collects the results, so that was timed for 600 s at 300,000 queries a second. The tallies
were synthetic, and the record was a simulated one of 18 million rows, repeated. The host had 8 cores for it, and was busy.

| step | before | after | the change |
| --- | --- | --- | --- |
| one generator's tally | 17 MB | 2.3 MB | its lists are compressed binary. Four in one batch would have passed the 64 MB limit of a frame |
| reading and merging five, and judging | 4.9 s | 1.1 s | the same |
| fetching rows for `--record` | 90 MB/s, for decoding alone | 310 MB/s over loopback, so about 23 s | they travel beside the JSON, not in it. Pieces of 4 MB gave 160 MB/s, and those of 1 MB are kept |
| merging 180 million rows | about 15 s, from a tenth of them | 4 s | chunks are copied whole |
| `check` on them | 12 s and 26 MB | | none |

## Readings that had a rival

- **Offered load is the scheduled rate.** By the measured rate, about half the windows of a run at exactly its rating would be
  above it by chance, and escape the 99%. One gap is left: a rating a hair under the load switches the clause off. `peak` at
  scale 0.05 under `kairos-guarded` was rated 14,963 for 15,000 offered. The result therefore says how many seconds each part
  of the promise covered.
- **Windows skip excused time instead of being dropped.** Dropping any window that touches an excuse leaves every stretch under
  10 s unjudged, and `faults.yaml` starts with one. Judging such a stretch alone holds a few queries to 99%.
- **The library's own deadline-exceeded is a response.** So a prediction that arrives after it is a second one. This found real
  cases at once: a stall on a busy host (7 queries, in `bench`), and a 300 ms partition that healed with replies still in the
  socket (115, in `sim`).
- **A baseline's capacity is counted by queries over the trial.** KAIROS can spend its 1% on the largest queries at any load, so by
  products its capacity is close to nothing, which would flatter every comparison with it.

## Does it catch real faults?

Besides the planted records in the tests, the product itself was broken in five ways, and each build played one scenario in `sim`
(resends, 40% of the small boxes killed, a budget cut). The unbroken build had no violation.

| break | reported |
| --- | --- |
| dispatchers ignore the registrars' "duplicate" | `1.one-response`, 5,242 times |
| the rating is never lowered | `2.over-rated`, `2.queries`, `2.products`, `2.group` |
| the rating is cut by a quarter | `2.under-rated` |
| releases never reach the cloud | `4.orphan`, `4.cut` |
| dispatchers renumber some versions downward | `3.one-content`, `3.no-older-use` |

## Wrong guesses

Time to recover was first measured from the event. It reported that a dispatcher's death cost nothing, because the 791 lost
queries had been due just before it. It also ran up to the next event, so a hiccup of the host 19 s after a kill read as a
recovery of 19 s. It now starts one deadline early, and stops after 3 s of calm.
