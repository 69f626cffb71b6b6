# No second response under any fault

This follows [registrars.md](registrars.md), and replaces what that says about marks.

**Problem.** Two faults still gave an ID a second response. After a network blip of 150 ms, the Go client could ask no one who
had the ID, said deadline-exceeded anyway, and marked the ID afterwards. And a stock request that a partition had held up looked new.

## The client's own response

| option | | |
| --- | --- | --- |
| respond, then mark the ID | Can't help when the other copy came first | removed |
| **respond only after winning the ID, and otherwise say `unavailable`** | No fault can give a second response | built |
| the dispatcher says that a copy has won, and the client never asks | A query that reached a frozen dispatcher has no such word, and would be `unavailable` though the registrars are there | not enough by itself |
| **that word, and asking for the rest** | 8 bytes a query, in writes that happen anyway | built |

The word removed marks, their budget, the claimer's retries, the client's memory of its own IDs, and the ping before asking.
Asking stayed. In place of the budget, a dispatcher that is slow with verdicts gets one claim at a time. My first version of that
forgot at each hang-up, and sent 2.3 claims a query to dispatchers that were behind. It now sends under one.

Three more holes turned up in the reasoning, and not in a run:

- A claim for a first copy could be won up to 5 s after it was sent, when an earlier copy might have been forgotten. It now has 0.9 s.
- A dispatcher reads the client's clock from pings. If the first was held up, later queries looked younger than they were. The
  client now drops a connection whose first ping took over 300 ms, and the dispatcher allows for that much.
- A hang-up ends every query on its connection, so a stall of 25 ms ended queries of 60 ms beside those of 30 ms. That is one way to
  break `1.local-outcome` in `mixed`. I didn't reproduce the run that did. Deadlines now share a connection within a factor of 4/3, not 4.

Three tests play seeded pauses, cuts and crashes, with IDs resent by three clients, and count responses as dispatchers write them.
They pass 600 seeds each. Of five faults planted in the code they found four; the fifth lifted the dispatcher's limit on a claim's
age, which the client's own timeout nearly always hides. They also found two real ones: a query refused while one dispatcher's
connection was being replaced though others were fine, and a round trip estimated at 600 ms from the pings that one stall had held up.

## Stock requests behind a partition

A request has waited no longer than its connection has been silent. gRPC can ping no more often than once a second, so a silence
of 1.9 s spoils a connection, and registrars keep keys for 8 s to cover shorter ones. The Go client's queries still need only 6 s
of a registrar's memory, so they resume as soon as before after a restart.

| for HTTP/1.1, which has no ping | |
| --- | --- |
| refuse a request after 1.9 s of idleness | Every request of a slow client would fail once. Not built |
| close idle connections after 1.25 s | Built first, since it sees past proxies. On a busy host the audit lost 13 queries in 22 cases, on connections that closed as they were reused |
| let the kernel end it, with `TCP_USER_TIMEOUT` | One lost probe would break a healthy connection. Not built |
| **TCP keep-alive, and a look at the time since the last acknowledgement** | One system call in about 2 s for each connection. It can't see past a proxy |

## Counting from the last grant

A restarted registrar abstains because it has forgotten its grants. Who knows when it made the last one?

| witness | |
| --- | --- |
| a registrar that stayed up | It can't tell the others' death from its own partition, during which they go on granting |
| dispatchers that found the port closed | A firewall or a proxy closes it for some and not for others |
| all dispatchers, by their last win | One that is dead, or not yet listed, can't say |
| **the registrar itself, in a file that it writes 100 ms ahead** | Needs no sync, since it is believed only on the same boot |

Only the last was built. After an outage of 20 s, the registrars vote within 0.3 s of starting, where it took 6.

## A flood that held the loop

A gRPC flood made other clients' queries end after twice their deadline: 105, 187 and 126 of them in three runs on a busy host.
An execution trace showed the dispatcher's loop passing thousands of queries to the router in one turn, for up to 0.4 s. Much of that
was in the router's sorted lists, but a heap alone didn't cure it (the third run), and cost every client 0.6 µs a query. The router now scans a
plain list of times, about twice in a deadline. The gateway now sends 256 KiB in a turn, earliest
deadline first. In one run after that no query ended late, and others' share in time rose from 65–72% to 80%.
