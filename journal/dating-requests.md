# Each stock request gets a proved time of sending

**The problem.** A copy of an ID that waits for long enough arrives after the registrars have forgotten the ID, and gets a second response. They kept an ID for 8 s, so a request had to be shown to be under 3 s old.
Stock requests carry no time, so the gateway guessed one: from silences, TCP's counters, a socket filter, the order of a client's frames and its user agent. A connection that looked suspect was *spoiled*, and closed.

**How we knew that it was wrong.** Each guess failed in both directions.

| case | what happened |
| --- | --- |
| A grpc-js client stood still for 2.2 s | 5 of its next 10 queries were `unavailable` |
| grpcio before 1.68 was idle for 2 s | about half of its queries were `unavailable` ([idle-grpcio.md](bugs/idle-grpcio.md)) |
| The supplied HAProxy file was paused for 9 s | one ID got two predictions |
| A TCP proxy held up curl's or httpx's request by HTTP/2 | two predictions, since such clients were excused their silence |
| The gateway paused for 0.4 s with a long query open | that connection refused everything until the query had ended |

A client that doesn't read and a proxy that stands still send the same bytes at the same times. With 3 s, no rule can serve the one and refuse the other. Now that IDs are remembered for over a minute, neither has to be refused.

## The invariant

**Every request gets a time before which it can't have been sent. The registrars remember that far back, or it is `unavailable`.** The time comes from cause and effect alone.

| source | proof | cost |
| --- | --- | --- |
| A new connection | its wait in the listen queue, and the resends of our half of TCP's handshake | two system calls, as before |
| HTTP/1.1 | none but its birth | an answer ends a connection that is 15 to 25 s old, and an idle one is closed at 45 s, not after 2 minutes |
| HTTP/2 | a ping is answered after all that was written before it was sent. It carries that time, so none needs remembering | one ping a second on an idle connection, where there were four. A client that may have met our limits gets up to three more in 100 ms |
| A date | the caller's clock, less the 1 s that it may be ahead | a shed query whose body may have a date is decoded first |
| Our own pause | for 1 s after it, a request on any connection may be from its start | nothing, unless the pause was longer than the registrars' memory |

A connection keeps two times and a few counters, about 100 bytes. It no longer has a timer of its own, or a socket filter.

## The options

**Three resets.** The first proposal was to count an undated request as new, and to reset a connection whose peer had been out of reach for 20 s, that we hadn't read to its end for 20 s, or whose ping had waited for 40 s.
It was not built. An independent check tried it on sockets, and found second responses that the old code didn't give:

| hole | how it was shown | what the design does |
| --- | --- | --- |
| On a reset or a close, a client sends its request again, and it looks new | curl does so, and doesn't after a 503. grpc-go does for calls that it had queued | it refuses on the old connection. It closes an idle one only if the socket is empty |
| A path that loses only large packets passes every keep-alive | a request arrived after 106.5 s on a connection that looked well | no keep-alive is taken as proof |
| Waits add up, and none trips its own timer | a partition of 15 s delivered at 26.7 s. With a pause and a slow body, that makes 72 s | one time is judged, and not each wait |
| A ping's answer overtakes what waits in the client for our window or a stream | by reading the libraries | see below |
| Closing connections when a majority of registrars has lost its memory is 5 s short, and a paused gateway misses the event | by reading | no event is needed: their times are too old |
| In a suspended host, no 20 s pass | by reading | the times are from before the sleep, and are moved back by it |
| Timers that start at `accept` miss the listen queue, and the kernel hands over the bytes of a socket that it has timed out | 25 s in the queue looked like 0 | a connection's birth is its first time |
| A request waits with the last packet of TCP's handshake | a cut of 35 s delivered it at 54.5 s | the resends count |

**Dates alone.** They are exact and cheap, but no stock client sends one unasked.

**Letting an HTTP/1.1 request prove the next one's time.** We built this first: a request follows the one before it, unless it has been pipelined and is here already. It kept busy connections for ever.
But a client can pipeline four requests at once, and partitions can deliver each just after the answer before it. The old code refused those, and this rule took them for new.
So a connection now proves only its birth. At 30 queries a second on a connection, that costs a handshake for every 600 queries. A caller that stands still is sure of 20 s, and not 40.
After a majority of registrars has restarted, every open connection is too old. So `unavailable` ends a connection too, unless it is under 2.5 s old: a flood's refusals must not become a storm of connections.

## Holes in this design, and their answers

A second check read the design itself.

- *A ping's answer overtakes the client's own queue.* So a connection has two times. Any answer moves the one for what was *written*. The one for what was *sent* moves only after two spans in a row, from one answer to the next, in which the client can't have met a limit of ours.
  One span isn't enough, since room that we give just before a ping is used after its answer. A date stands in for the second time, and never for the first, since the caller's clock may be wrong.
- *TCP holds a client back too,* in a partition or our pause. A span of over 0.4 s with over 16 KB proves nothing, and nor do the next 250 ms. We first spared a lone call, or a client that reads only during its calls would never get a proof.
  But one large call fills a socket too, and the queue behind it then passed for new. Now nothing is spared, and two round trips in which the client sends nothing show that it has no queue.
  For those, the end of a lone call's answer waits, at most once in 5 s if the client answers, and for 0.2 s at most. Ending such a connection with GOAWAY was rejected, since the library would bring its queue on a new one.
- *The idle close could beat the read after a pause,* and curl would replay. So the socket is asked whether it is empty.
- *Forty unanswered pings would be 4 s on a busy connection.* Only those of the sweeps count, so our own pause adds none.
- *Behind a balancer that speaks HTTP, the time is always fresh.* So any undated request counts as 3 s old at least, and a registrar's vote counts only with a whole memory while a majority has one.

The check advised closing idle connections from before a majority's loss of memory, to spare each one `unavailable`. We don't: the close lets curl replay a copy that is held up on that connection.

## Wrong guesses

- The audit took every streamed request to arrive when it was sent. Those behind a full window wait in the client, so their deadlines start later. It now marks them.
- We first kept one ping under way. A client that reads every 30 s then answers one that is 30 s old, and its next request counts as 60 s old. So pings go every second, answered or not.
- We first began a span at each ping. In a starved gateway every such span is empty, since the client's backlog falls between an answer and the next ping.
- Without spoiled connections, a request that had waited out our pause got a prediction many deadlines late: the kernel gives merged segments the newest stamp. Bytes that come by HTTP/2 in a pause now arrive at its start.
- That covered only the first 100 ms after waking. A proxy that was paused for 7 s under unary calls took longer to read what its client had queued, and 44 calls that had waited over two deadlines got predictions. A connection that brings over 16 KB from a pause is now pinged, and its requests count from the pause until it answers, or for 2 s. The cost is that a fresh request ahead of that answer is refused too.

## A close is an invitation to send again

An independent test lost a client's large packets for 35 to 65 s. Its copy waited on a kept-alive connection, which we closed as idle at 45 s. curl sent it again on a new one, where it looked new. It won if the registrars had restarted together, or if the first attempt had come by the Go client over 65 s before. 0.4.0 gave one response there.

| option | why not |
| --- | --- |
| Keep the Go client's IDs for 185 s too | 1.8 GB in place of 0.7 at the peak, and no help after a restart |
| Let a new connection inherit the age of one that we have just closed to the same host | A guess again. It refuses that host's other callers, and a balancer defeats it |
| Never close an idle connection | A caller that stands still for a minute would get `unavailable` |
| **End it with a 408** | Chosen. curl sends again only if it has read no byte. Some pools take an unasked 408 for their next answer, so every answer says `Keep-Alive: timeout=20` |

A whole partition keeps the 408 from the client too, and the kernel's reset after 20 s had the same effect as a silent close: 12 of 28 cases with real curl still gave two responses, as they did with 0.4.0. So an idle connection gets no keep-alive probes, and its 408 is sent for up to 20 minutes. A dead client's socket stays that long, unless its place is needed. HTTP/2 has no status without a stream, so there only a date covers a library that sends again. With real curl over TLS and a majority's restart, HTTP/1.1 then gave two responses in 0 of 15 cases, against 6 with 0.4.0, and HTTP/2 in 6, against 7.

## No timeout breaks a connection

We then fixed the kind. **No timeout breaks a connection before the client's own kernel would give it up** (`httploop/patience.go`). There were six such timeouts.

| we broke it | now | cost |
| --- | --- | --- |
| The kernel's reset after 20 s unacknowledged | It is 20 minutes. While an answer may be unacknowledged it is 100 s, which a running loop renews, so a stopped gateway's kernel still drops the answer within the registrars' pin | three system calls for each burst of answers; one packet a second to a dead peer |
| 40 unanswered pings | Pings slow to one in 5 s, and the connection stays. What comes on it is too old | a place, which a newcomer can take |
| An HTTP/1.1 body that took over 10 s | A 408 | |
| A closing connection whose last bytes waited for 10 s | It waits for 20 minutes. The special case of the 408 is deleted | its socket's buffer |
| A full HTTP/2 socket for 10 s | Its exchanges end, and its bytes stay | at most 32 connections of 1 MiB on each loop |
| An idle connection's GOAWAY, which disowned a request on its way | A GOAWAY that disowns none, and the last one only after a later ping's answer | one round trip |

A stop or an eviction dismisses a connection, and the short limits then apply again. Before, one dead HTTP/1.1 client could hold up a stop for 20 minutes, by reading. With real curl 7.88 and 8.23 and a majority's restart, 0 of 60 cases now give two responses.

**Keeping the connection first hurt idle callers.** curl after 70 s of idling sends the same bytes as curl behind a paused TCP proxy, so it got a 503. Before, 7.88 had succeeded only by the very resend that we forbid, and 8.23 had failed. We guessed that a GOAWAY would do. But curl looks at little more than the first unread TLS record before it writes, and that was a ping. So a REST connection is pinged only during its requests, and its first unread record is a GOAWAY at 45 s. It costs such a connection one `unavailable` after a majority's restart, as by HTTP/1.1.

| after 70 s of idling | closed at 40 s | kept and pinged | kept, quiet by REST |
| --- | --- | --- | --- |
| grpcio 1.67, grpc-js, httpx | served | served | served |
| curl 7.88 | served, by a resend | 503 | served |
| curl 8.23 | an error | 503 | served |
| httpx with no expiry | a broken pipe | 503 | a protocol error |
| grpc-js with a blocked loop | no result | `unavailable` | `unavailable` |

The last two write before they read anything, so nothing that we send can warn them.

**One reset must stay.** If an unacknowledged answer's hold lapses, the answer must never arrive, and only a reset takes it out of the kernel. A copy that waits behind it is then sent again ([resends.md](resends.md) narrows that, and lifts the 20 minutes). Keeping the answer would trade that for a second response to the answer's own ID, which no date prevents. Muting the socket needs privileges, and would hang its caller for 15 minutes after the partition.

**The tests were too weak to see any of this.** Their first attempts came by REST or gRPC, whose IDs are kept for 185 s, so a copy that was held for 70 s was a duplicate whatever the gateway did. Each held case now ends by showing that the ID is free.

## Two waits in a row

An independent check found that the two covers didn't add up. A Go client's ID was kept for 65 s. An undated copy waited 50 s in a balancer, and then 14 to 30 s for a paused gateway or proxy. Its connection proved it younger than a minute, so it won the forgotten ID. On real processes 472 of 1,101 such copies got a second response.

| option | what it covers | its cost |
| --- | --- | --- |
| Add the 50 s to the time that a request has spent on our host | Our pauses: none of 1,115 copies was answered | An undated request with an ID that has waited here for 10 s is `unavailable`. Most were past their deadline anyway |
| Add them to the age that its connection allows | Partitions and TCP proxies too | A caller that stands still for 10 s would get an error, and is promised none for 40 s. Not built |
| **Keep every ID for 50 s more** | All of it | 3.9 GB for each registrar in place of 2.2, at a million IDs a second, by arithmetic |

We built the first, which left a partition after a balancer open. The third has replaced it, so a request that has waited here for 10 s is served again.

**A key is kept for the sum of what may follow its grant: the window of 5 s, 50 s that no one sees, and a minute that a connection or a date shows.** The age at which a query is too old stays a minute: 59.77 s after the allowance for drift, where it was 59.87. Three things that look alike would be wrong.

| the look-alike | why not |
| --- | --- |
| Let a vote speak for as far back as its registrar remembers, as it did | The longer memory would admit ages of 110 s, and have nothing left for the balancer. The gateway checks the age too, but a proxy's query can wait after that |
| Date each undated request 50 s earlier | After a majority's restart, such requests would be refused for 55 s and more, and not for 8 |
| Keep keys longer, but call a registrar whole after 65 s | One that has restarted and can't copy would then join one that missed the key, and the two would grant it again |

| cost, by arithmetic | before | after |
| --- | --- | --- |
| A million IDs a second from Go clients | 65 s, 2.2 GB | 115 s, 3.9 GB |
| The same by REST or gRPC | 185 s, 6.3 GB | 235 s, 8.0 GB |
| A restarted registrar's copy of the former | 40 s | 70 s |
| Until one that can't copy says that it votes, though its votes count from 6 s as before | 65 s | 115 s |

One run of `BenchmarkRealSockets` on four cores agrees. At a million IDs a second, a registrar that a peer was copying took 3,875 MB and 0.39 cores, and no reservation was lost. The peer voted after 69 s.

**A wrong guess** was that 185 s already sufficed for stock IDs. Two minutes of those are for an answer in a paused gateway's kernel. Its query is open until then, so a copy may be sent that late, and then wait twice.

A quarter of a host of 4 GiB would no longer hold the peak's 300,000 IDs a second, so the default `--max-keys` is now what fits in half.

`TestACopyThatWaitsInABalancerAndThenBehindAPartitionOrAPauseGetsNoSecondResponse` plays both sides of the minute on sockets. `TestNoCopyWinsAfterAWaitUnseenAndAnyWaitThatIsSeen` sweeps the second wait in virtual time, with restarts.

## What is left

- A caller that keeps our limits full for a minute gets `unavailable` for undated IDs, though its own queue may be short. Before, it was served, and a copy in its queue could be answered twice.
- A queue in an HTTP/1.1 pool that takes over 1 s to drain, after a pause of about a minute, passes for new. Before, that took 250 ms and a pause of 3 s.
- A request that waits for its connection to open, as in a listen queue that overflows, leaves no trace. It is covered for 50 s, like any other undated copy.

**Tests.** `TestNoCopyGetsASecondResponseAndNoCallerThatStandsStillGetsAnError` has the whole rule at the real limits. `httploop/earliest_test.go` has each proof at short ones.

## A panic on waking

After a pause the gateway takes its listen queue as bare descriptors. One whose caller had reset it had no peer's address, and naming its sender panicked. HAProxy's health checks end so. Such a descriptor is now closed (`TestCallersThatResetDuringAPauseAreSkipped`).
The other uses of a peer's address get it from `accept` itself, which always has one.
