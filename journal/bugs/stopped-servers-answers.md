# An answer outlived its server's pause or death, and its ID was let go

**Found by** a reading of the code. It was two known issues, left by [answers-on-their-way.md](answers-on-their-way.md).

**How it showed.** A gateway or proxy was stopped with an answer in its kernel. The caller repeated the ID 9 s later, read on, and had two predictions. Only a gateway's queries with deadlines of over 2.5 s were pinned.

**Cause.** The registrars took a holder's silence for the end of its query.

**Fix.** None of it costs a query a round trip or a system call.

| the server | what happens now | tests |
| --- | --- | --- |
| dies | A socket that has carried a response has `SO_LINGER` 0, so the kernel drops what it holds | `TestAnAnswerInAKilledServersKernelIsDropped` |
| is a gateway, and falls silent | A registrar knows which places in its log are whose. A silent reserver's grants are made again as they expire, until 2 s after it is heard or its connection closes | `TestAShortQuerysAnswerKeepsItsIDWhileItsGatewayIsStopped`, `TestASilentServersKeysAreKeptUntilItIsHeardAgain` |
| is a proxy, and falls silent | The same, by the [number](paused-proxy-and-its-dispatcher.md) that comes with its keys | `TestAnAnswerInADeadProxysKernelKeepsItsID`, `TestASilentProxysKeysAreKeptUntilAnyDispatcherHearsIt` |

Silence counts for 2 minutes, which is two of the longest deadlines. This also covers a host that stops between its last check and its write.

**Choices.**
- `TCP_USER_TIMEOUT` as a dead man's switch does nothing for a suspended host, and each byte that a slow reader takes starts it again.
- `TCP_NOTSENT_LOWAT` still leaves the kernel a whole segment of up to 64 KB.
- A closed connection could count as silence, with no need for `SO_LINGER`. Every dispatcher's crash would then block the retries of its open queries for 2 minutes.
- Go clients need none of this, since they drop an answer whose hold has lapsed.

**Cost.** After a pause or partition of a gateway or proxy, the IDs of its last 8 s stay duplicates until about 10 s after it ends, or for 2 minutes and 8 s. A killed server resets its connections.
A registrar keeps up to 24 bytes more for each such key, and goes on doing the work of a silent server's last 8 s.

**What no design removes.** A stock client takes whatever reaches it, and a kernel that has been given an answer sends it without asking.
To the registrars, a host that is suspended for a time T looks like one that has lost power. Either they keep the keys of every lost host for good, and memory has no bound, or some T frees an ID whose answer then leaves. So some limit must remain, and it is now 2 minutes.

**Left, and needing a second fault.** A majority of registrars restarts during the silence.
