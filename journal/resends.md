# No design covers every resend, so reset less and remember more

**The problem.** [A broken connection invites a library to send its request again](dating-requests.md#a-close-is-an-invitation-to-send-again), and an undated copy then passes for new. One reset had stayed: that of a connection with an unacknowledged answer whose hold has lapsed. On real processes it gave two responses when the registrars restarted during a partition of 20 s. Three more cases were known: a TCP proxy that holds a copy for over 20 minutes, pauses with very short wakings between, and an error for a caller that stands still for a minute.

## No design covers every resend

A gateway has written the answer to ID *x*, and is then cut off from everyone. It can't know whether that arrived. Behind it waits an undated copy of ID *a*, which has had its response elsewhere. The registrars restart. To them the gateway may be dead, so by promise 2 they serve again, knowing neither ID. The caller still waits for *x*, sends it to another gateway, and gets a response. Then the partition ends. TCP delivers in order, so the old connection has three futures.

| the connection | what follows |
| --- | --- |
| delivers any later byte | The answer comes first, so *x* has two responses. No date prevents that, and 0.4.0 gave one |
| is reset | The library sends *a* again. It is byte for byte a new request, perhaps at a gateway that knows nothing of all this, which must serve it |
| stays silent | The caller's own kernel gives it up, which is a reset to its library. We tried it with a muted socket and a low `tcp_retries2`: curl 7.88 sent its POST again |

So with that majority's memory lost, one of the two IDs gets a second response. With the memory kept, the third row still limits any finite memory, since a partition can outlast it. We keep the reset, because a date cures that case and not the other. In the same way, a caller that stood still sends the same bytes at the same times as a copy in a TCP proxy. Only a memory as long as the silence tells the two apart.

An independent check found the argument sound, with one premise to note: no node still knows *a*. A restart has that effect only because registrars keep nothing on disk, and dispatchers forget the IDs that they have answered. Either memory would cover the known issue's own short case, at a cost for every query. Only a partition that outlasts the memory is beyond every design.

## The options

| option | result |
| --- | --- |
| Never reset, and have registrars keep a silent gateway's keys | The first row: a new second response after a restart. Not built |
| Mute the socket for good, behind a filter on the listener | The third row, and a gRPC channel would hang for 15 minutes after the partition. Not built |
| Mute it with a TCP-MD5 key, and unmute it if the ID is still ours | It rests on the peer and every middlebox dropping such segments, and needs the silent gateway's keys kept too. It doesn't help after a restart. Not built |
| Send answers from shared pages, and overwrite them | Under TLS that reuses a nonce or breaks the connection, and it slows every answer. Not built |
| Refuse new connections from the addresses that we have reset | The resend comes at an unknown time, so that host's other callers would be refused without end. Not built |
| **Reset only when the proof forces it, and keep expired keys** | Built |

## The invariants, and what they cost

| invariant | what it closes | cost |
| --- | --- | --- |
| An answer on its way is held for as long as that takes | A case that we hadn't known. Renewals ended after 128 s, so a partition from the caller alone caused the reset | A renewal every 1.7 s for each answer to a dead host, for up to a day |
| Registrars whose [last run's roster](registrar-restarts.md#the-roster-proves-when-the-last-run-ended) is all present renew such a hold | A restart of a majority within about 3 s resets nothing | See the last section |
| Each heartbeat pins the keys of answers that have lapsed and are yet to be dropped | A waking in which the registrars hear from a gateway starts its 235 s again, as in 0.4.0. A proxy renews such keys too | A pass over the holds for each heartbeat |
| No timeout ends a connection whose peer takes our bytes. The gap between pings is a fortieth of the silence | The 20 minutes. Pings at a fixed pace would fill a TCP proxy's socket in hours, and these come to about 600 in a year | A dead host's connection stays for a day, at a packet and ten system calls a second, unless its place is needed |
| A registrar keeps expired keys for an hour, while a shard has under 1,024 keys in all. It says from when it has every one | A stock request of over a minute wins if its key isn't among them, so a caller that stood still is served | Up to 140 MB under light load. Nothing under heavy load, where it also gains nothing |
| For an hour after a reserver or proxy was out of touch, no stock request wins an expired key | The resend after a gateway was cut off, paused or killed, while the key is kept | An ID can't be used again for up to that hour |

| IDs a second, from Go clients | an ID is remembered for, by arithmetic |
| --- | --- |
| 1,000 | 62 minutes |
| 10,000 | 7 minutes |
| 36,000 or more | 115 s, as before |

Refusing expired keys at all times would need no trigger, and would cover evicted connections too. But scripts and load tools use the same few IDs again, and would fail for an hour with no fault. A key that a loser gave back is never kept, or a retry after `unavailable` would be a duplicate.

**A wrong guess** was that the hold lapsed in a restart because the new registrars abstain. They record renewals from their start. It lapsed because no clock was left to show that the gateway's host hadn't been suspended meanwhile. The other reservers now show that, since one of them would name any run that came between.

**A second wrong guess** was that the other reservers are enough. An independent check played a sole dispatcher whose host is suspended. The registrars restart, its replacement answers the ID, and they restart again as it wakes. Its roster of one is all present, so its hold was renewed, where 0.4.0 dropped the answer. To that dispatcher and the last run, this history is the same as one quick restart, so only a clock that has outlived both restarts tells the two apart.

| option | result |
| --- | --- |
| Never renew on a roster's word | Every quick restart of a majority resets the connections again, and that takes far fewer faults |
| Distrust a roster once another reserver names a later one | The replacement may connect too late, or never |
| Ask the controllers' clocks | A gateway would need them to keep its answers |
| **Each registrar's wall clock must also have moved as far as the reserver's clock** | Built, for 8 bytes in each frame of votes. It can only refuse a renewal, and it compares no two hosts' settings unless a registrar has moved. `TestAnAnswersHoldIsNotRenewedAfterARunThatItsWholeRosterMissed` fails without it |

## What is left

- The proof's case: a gateway is without a majority for over 3 s, and the ID is then lost in a restart or for want of room. Copies bring no expired keys, so a rolling restart loses those.
- A suspended host's hold is still renewed wrongly if every other member of its roster misses a whole run of the registrars, and a majority of their wall clocks is also set back by the length of that suspension, to within a quarter of a second.
