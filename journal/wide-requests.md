# A stock request's bytes land once

**The problem.** By gRPC, a query of 128 features took 3.3 times the CPU that a tuned HAProxy takes to relay it. A profile showed why. Each byte was copied seven or eight times, floats were converted one at a time, and buffers of over 128 KiB were fresh memory. A body of that size also got a goroutine of its own.

**The invariant.** A body is copied once, from the read buffer into a pooled buffer of its own size, and the query's features point into that. Its bytes count against the gateway's limit as they arrive, and never when they are declared.
[transport.md](transport.md) has the buffers, and the way on from the router.

All figures are from one core of a shared AMD EPYC virtual machine, on loopback, at 244 products a query. They are the whole dispatcher's CPU, in µs a query. Runs differ by a fifth, so read the ratios.

## The roofline

A relay that only reads and writes took 10 to 13, 25 to 27, 46 to 55 and 136 to 159 µs at 0, 32, 128 and 300 features. With both sides in `crypto/tls` it took 13 to 15, 58 to 62, 144 to 193 and 335 to 420. We can't do better than that, but for sharing one write among many small queries.

## What each change gained

| change | measured by itself | cost |
| --- | --- | --- |
| DATA is handed on from where it was read, a body lands in one buffer, and a front decodes raw tensors itself | 300 features: 860 to 1,030 became 690 to 810. 32 and 128 features: no gain that showed | up to 32 MiB of advances, beside the limit |
| Features point at the body, and aren't converted or packed. Other packages took rows by reference in the same hour, so this gain is shared with them | 106 to 127, 357 to 434 and 690 to 810 became 38, 101 and 191, with another caller | none |
| Windows follow the messages | 4.9 MB over a round trip of 25 ms: 0.55 s became 0.08 s. 15 MB over 200 ms failed, and now takes 0.5 s | one round trip for a connection's first large message |
| An answer's encoded headers are reused, and the clock is read less often | about 2% each of a profile without features; too small to time | 100 bytes a connection |
| IDs are narrowed four at a time | 405 ns became 117 | none |
| A large raw answer leaves from its own buffer, with no goroutine (`BenchmarkRawAnswers`, which counts the caller's CPU too) | 512 KiB: 1,390 to 1,500 became 780 to 940. 4 MiB: 6,900 to 9,300 became 3,800 to 3,900. No gain at 64 KiB, which is still copied | none |

With every package's changes, three runs of `tools/haproxy-compare` gave these ratios to HAProxy:

| features | 0 | 32 | 128 | 300 |
| --- | --- | --- | --- | --- |
| `970dbd39`, measured earlier | 1.05 | 2.3 | 3.3 | 4.0 |
| now | 0.74, 0.91, 0.74 | 0.85, 0.95, 0.93 | 1.30, 1.04, 1.09 | 1.06, 1.01, 0.87 |
| now, with TLS | 0.65, 0.51, 0.67 | 1.06, 0.88, 0.82 | 0.87, 0.75, 0.94 | 0.61, 0.85, 0.80 |

At 128 features the kernel's sends and receives are 68% of the profile, and the one copy is 8%. Without features no function of ours has over 3%. Binary REST went from 366 to 119 at 128 features, and stayed at 37 to 39 without any: there each query needs a read and a write of its own.

## Declared lengths

A buffer of the declared size is what saves the copies, but a few callers that send only headers must not take the memory. So room that is only declared comes from a separate 32 MiB of *advances*. Without an advance, a body grows by doubling, and one of over 2 MiB is gathered in pieces as before. Such callers can therefore make others slower, and can't shut them out.

Decoding used to count three times a body's size until the answer had left, which held a gateway to about 200 open queries of 300 KB. The count now falls to what the query keeps.

## A flood of wide rows

With 600 queries open on one core, goodput fell from 9,600 to 5,100 a second. A refusal took 50 µs, nearly all of it in the kernel's receive, since a query was shed only once all of it had come. No quicker parser could mend that. The bytes must not be sent.

So a unary call is judged on its first 12 KiB, and a connection that has had one refused gets room for only 16 KiB of each call, for a second. The rest is asked for if the call is admitted. Goodput was then 8,900, in one run. An admitted call pays one more round trip while that lasts.
A refusal as `overloaded` is a response, so it needs the true ID and date. The start proves those only if all the rest is one raw tensor, and if it has no `sent_at`. Any other call is still read whole, and so are a stream's messages and REST's bodies.

With 3,000 open and callers that retry at once, the same core made 56,000 refusals a second in place of 16,000, and goodput was 200 a second in place of 570. That load has no bound, so cheaper refusals only bring more of them.

## A storm of retries

REST callers that give up after two deadlines, and retry three times, kept a dispatcher at no goodput after a spike had ended. A trace of the door showed the listen queue standing at 100 to 500 ms. Every connection was dead by its turn, and turning each away through package `net` took all of the CPU. Yet a few hundred live connections would have ended the storm.

Now, once a connection has waited, the queue is taken as bare descriptors and the newest go first. With the dispatchers on about 40% of a core, the outage outlasted the spike by 1 to 3 s in three runs, where it had by 5 and 13 s. Goodput during the spike is still near nothing.
At 9,000 queries a second with the callers on three cores it never ends, before or after. There the callers' own cores are full, and a separate caller gets 79 to 91% of its answers.

## Wrong guesses, and what was not built

- We raised only the connection's initial window for a large message, and counted on that to widen its open stream, as the protocol says. A simple client applies the setting only to new streams, and stalled. A stream now gets its own `WINDOW_UPDATE`.
- A large window for all would need no logic. But a stream of small messages could then bring tens of thousands of queries past its limit, and get refusals where it now waits.
- We expected the goroutine and the copies on the front to be most of the cost. Removing them gained a fifth at best, and the conversion behind them was the rest.
- Reading straight into the body's buffer was not built. grpc-go sends frames of 16 KiB whatever we allow, and interleaves its calls, so a read can't know where more than one frame belongs. At most 8% is to be had.
- IDs of 8 bytes are narrowed, and not pointed at. They are all the bytes of a query without features, and are copied and sent twice more.
- A gateway has a front for each core but one, and eight at most. Each busy front wakes every millisecond, so more would cost CPU for bytes that no network card brings. How it scales from one core to four wasn't measured here.
