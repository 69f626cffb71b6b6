# A role's bounds follow its memory limit

## The problem

Every role told Go's collector of its container's limit, but what a dispatcher may hold was fixed: 256 MiB each for open queries, bodies, calls,
unfinished frames and replies, and 12,000 stock connections. A collector can't free what is in use. So the chart refused a limit under 1280Mi.

## The rule

With a part of the memory that its bounds were chosen for, a role has that same part of each bound. Package `memory` has the rule, and each
bound goes through `memory.Bound` where it is used. That costs an atomic load, a multiplication and a shift, and wasn't timed.

The limit is the cgroup's, or 1.25 times `GOMEMLIMIT` if that is less, since the runtime gets 80% of a limit. The tests use the second.

| flood, at a limit of 512 MiB | collector's limit alone | with shrunken bounds |
| --- | --- | --- |
| 160 Go clients, each with a query of 4 MB | died | 389 to 404 MiB in 10 runs |
| those and 160 REST callers | not reached | at most 418 MiB |
| 48 bad bodies of 32 MiB | 379 MiB | 260 MiB |
| 1,000 compressed bodies | 371 MiB | 411 MiB |
| bad bodies, and 12,000 connections | died | 413 MiB |
| 160 REST callers, at a proxy | not reached | 258 to 294 MiB |

The figures are peaks of resident memory (`go test ./e2e -v -run MemoryCap`). One near 410 MiB is the collector's own limit, and includes garbage.
A process died at the tests' `RLIMIT_DATA` of 683 MiB. No real cgroup was tried, and one would also count the sockets' buffers.

## Options that weren't built

- **Read `GOMEMLIMIT` in every package.** The Go client shares those packages, and would shrink its bounds by a caller's setting. So only a role's command applies the rule.
- **Pass each bound down in options.** The limit is the process's, and so is the pool of buffers. Seven packages would carry one number.
- **One account for all of a process's memory.** It would be exact, where the bounds' sum is over the limit, as it is at 1.5 GiB. But every thread would share one counter, and a flood of one kind would starve the others.
- **Have the chart set `GOMEMLIMIT`.** A process reads its cgroup already, under any manifest.

## The least limits

- At 512 MiB, a dispatcher's bounds are 85 MiB each. That holds the largest frame, and a ranking query of 16 MiB is answered by the Go client and by REST. A body that takes more than that to decode is `too large` there. It was `unavailable` at first, which invites a caller to try for ever.
- At 128 MiB, a worker has room for 42 MiB of unfinished frames and 21 MiB of waiting batches. A larger batch closes its connection. This limit and its full 768 MiB come from its bounds' sum, and weren't measured.
- A registrar's IDs took three quarters of its limit, which left too little for the rest under about 256 MiB. Now 64 MiB are set aside first, and a `--max-keys` that doesn't fit is refused. A full registrar already answered `unavailable`.

## CPU

Go sets `GOMAXPROCS` from a cgroup's CPU limit, and to 2 at least. The gateway's fronts, encoders and I/O threads, the handshakes, a worker's threads and the planner all count from that, so nothing changed.

## Wrong guesses

Bad bodies alone looked like the hard case, but the collector kept them under 512 MiB with whole bounds. Valid queries and connections killed the process, so counts shrink as well as bytes.

The test first dialled its 160 clients in the flood, and one run's handshakes timed out while the dispatcher held 77 MiB. The likely cause is the test's own process, which wasn't proved. It now dials first.
