# What a peer can make a gateway spend

Independent testers found nine ways for one caller, or a peer with no token, to take out the others. Each limit guarded the usual query, and whatever else a peer could make us do was free.
So every resource now has an owner and a bound. An owner is a tenant, and within a tenant or without one, a host.

## Routes

| route | needs a token | CPU | queue | memory, beside its connection's |
| --- | --- | --- | --- | --- |
| a query, admitted | yes | its tenant's debt, with the time to inflate it | decoders and encoders, in fair turns | open queries, held bytes, calls |
| a query, shed | yes | the debt of refusals; its decoding is overhead | the same | the same |
| a query that fails or is cancelled | yes | overhead | decoders | the same |
| a stream of queries; reflection | yes | as above; overhead | the same | calls, and streams' bytes |
| metadata, a model's readiness, an unknown path | yes | overhead | none | calls |
| statistics, configuration, index, explanation | yes | one core, in fair turns; a quarter of the backend's loop for searches | open inquiries | calls; a large answer as a stream's bytes |
| probes, watches, a wrong token | no | overhead | none | one call a connection, and a small room by host |
| xDS | no | overhead; paced updates | rounds that are spread over turns | the same |
| pings, settings, resets, empty frames | no | overhead | unread replies | none |
| a TLS handshake | no | the turnstile, and in a storm the door, by host | unbound places, by host | 8 KiB |

A connection is bound to a tenant, within its share and its host's, or is unbound, and then the host that has most makes way. It keeps at most 20 KiB of an HTTP/1.1 head, and 32 KiB that are pipelined.

## Choices

- **Overhead is estimated, and not timed.** A clock around each read would cover everything, but on a busy host it also counts the time for which the thread was made to wait, and would throttle the innocent. Decoding is timed, since empty deflate blocks take 70 ns a byte, but never counts for more than its worst case.
- **Overhead has its own quarter, and isn't added to the debts.** A debt is written off by turns, and sheds only queries. Shedding does nothing to a flood of pings.
- **Strangers have a quarter apart.** At first there was one for all. An independent tester showed that strangers at 250 addresses then made a tenant's own few typos take its slowest query from 15 to 123 ms.
- **Reading stops first, and refusing comes second.** A caller that waits loses nothing. But one read of 256 KiB can bring 13,000 calls, so the rest of such a read is refused.
- **A stranger's connection is closed where a tenant's would wait.** Making all of a host's strangers wait would hold up a probe, or a tenant's new connection, behind the same balancer.
- **The decoders use the encoders' fair queue.** Decoding can't stop halfway, and 32 MiB of JSON takes 0.2 s by the gateway's own estimate. So a body may also begin beside those that are four times its size. That adds a few decoders at most.
- **A patient query's decoding** is excused from its debt, which is right for the backend's queue and wrong for a front. Past a turn's work, a tenant's patient bodies go to the decoders.

The options that lost were reasoned about, and not built.

## Cost

`BenchmarkThroughput` in the gateway's package gave these queries for each second of CPU. The builds ran alternately, on four cores of a busy host, and differ by less than the noise.

| | before | after |
| --- | --- | --- |
| JSON, no TLS | 14,271; 14,109; 15,014 | 15,508; 14,112; 13,118 |
| gRPC with TLS | 32,886; 29,465; 25,289 | 33,311; 26,645; 28,478 |

## What is left

A light tenant had 500 of 500 in time beside floods of pings, empty frames, metadata, probes and statistics, each with a token of weight 0 and with none. Two cases stayed under 99%.
Other work shared the cores, so neither shows how much of that is the gateway's.

- Beside 128 callers of 120 KB of JSON with deadlines of a minute, it had 75 to 96%. Before, it had 69 to 79%.
- Beside 7,950 connections that each sent 15 KB of short headers at once, it had 65 and 75%, and 91% with one long header.

Calls that a library queues behind a paused gateway have [their own entry](bugs/calls-queued-behind-a-pause.md).
