# Full registrars looked half idle

**Found by** a search for why `sim peak --scale 3.33` collapses. With registrars on slow hosts, a load just past their limit left no query in time.

**Cause.** A registrar names an excess only while its loop is full, and it counted only its turns. In the simulator a process's other work holds the loop up too, so a full one read 55%.

**Fix.** It asks `node.BusyMeter`, as the host's gate does. On real sockets both measures are the same, so only the simulator gains. At twice the limit, 60,000 a second are in time, by the Go client and by gRPC.

At a million a second, `sim peak --scale 3.33` now holds a steady 870,000 by the Go client, and 850,000 by gRPC. Those are single runs of 4 and 3 s. [Runs of 10 s](../last-runs.md#the-simulator) had 72 and 40% in time, and other changes lie between them.

The excess ends `unavailable`, since a refusal would need an ID too. The simulator charges a registrar about 1 µs an ID, where a real one [took 0.4](../dating-requests.md) at a million a second.

**Test.** `TestRegistrarsOnSlowHostsGrantWhatTheyCanOfAFlood`.
