# A lighter bench

**Problem.** On one host, the bench's load generators and simulated workers took over half of the CPU, which a real cluster spends on other
hosts. Workers also ran at a low priority, so on a full host they starved first, and `market` collapsed because of the bench.

This entry gives each change's gain by itself, so that the bench's part of a later gain can be told from the product's. Neither change touches
the product. The callers are still stock grpc-go, and every score is still checked.

## Where the time went

`perf`, on 4 cores of a busy host, with `bench market --scale 0.02` and `bench peak --protocol grpc --scale 0.05`:

| role | µs a query in `market` | what it does |
| --- | --- | --- |
| workers | 165 | Each of 100 processes wakes about 95 times a second, for about one batch each time. System calls are a third of the samples, which include start-up, and scoring 4% |
| generators | 145 | grpc-go and protobuf are over half, system calls 18%, drawing and checking 10%, and the runtime's monitor thread 5% |

## Results

A quiet AMD EPYC virtual machine with 32 cores, `--duration 10s`, `513dc42b` and `af580855` alternately, three runs each. Figures are µs a query,
from `roles` in the result.

| `bench market --scale 0.1` | generators | workers | dispatchers | registrars | busy cores | in time |
| --- | --- | --- | --- | --- | --- | --- |
| before | 239, 224, 220 | 134, 129, 126 | 223, 207, 205 | 19, 17, 16 | 17.2, 16.2, 16.4 | 100% |
| raw system calls alone (`--pack 1`) | **186, 182, 178** | 129, 125, 123 | 208, 204, 197 | 17, 16, 15 | 15.3, 15.1, 15.0 | 100% |
| and packs | 186, 182, 180 | **93, 91, 91** | 206, 201, 197 | 17, 16, 15 | 14.1, 13.8, 13.7 | 100% |

| both changes | generators | workers | dispatchers | in time, % |
| --- | --- | --- | --- | --- |
| `market --scale 0.2`, before | 148, 150, 155 | 145, 151, 145 | 173, 181, 185 | 23, 30, 50 |
| after | 159, 170, 175 | 96, 96, 92 | 211, 209, 204 | 49, 87, 94 |
| `peak --protocol grpc --scale 0.4`, before | 67, 65, 64 | 29, 28, 27 | 39, 37, 36 | 99.6, 99.9, 100.0 |
| after | 67, 65, 62 | 29, 27, 27 | 38, 37, 35 | 99.9, 100.0, 100.0 |

- **In `market` at 0.1, the bench's own share fell from 353 to 273 µs a query:** 42 by raw system calls, 34 by packs, and 4 that is noise. The dispatchers' median moved by 3%, which is within their range.
- **`market` at 0.2 still doesn't hold.** The host is full either way, so each role takes what it can get, and its µs a query say little. All three runs before, and one after, were invalid.
- **`peak` by gRPC gained nothing that can be measured.** It keeps a process for each machine, and its generators' time is grpc-go's own.
- **The bench still takes over half of the host:** 273 of 490 µs in `market`, and 92 of 133 in `peak` by gRPC.

To compare a later commit with an earlier release, give it `--pack 1` to take the packs' part out. The dispatchers' µs a query, below a full host, need no correction.

## Raw system calls in the callers

A generator runs on one thread. When Go's runtime is told of a system call, it wakes its monitor thread, which hands the generator to another
thread if the call lasts over 20 µs. A write of 35 KB on loopback does, since the kernel delivers it to the receiver on the spot. `rawConn` in `lab/stock` makes the same calls
without telling the runtime. Small queries' writes gained nothing.

The product's model client has such a socket too. It isn't shared, because it is tied to that client's acknowledgements and lent bodies.

## Packs by default

`--pack` existed, but `market` couldn't use it, since a packed machine couldn't fall silent with its zone. Now a pack holds one zone's machines, and is stopped as a whole, with its sockets open.
Packs keep their usual priority, so they no longer starve first. On 4 overloaded cores of a busy host, at scale 0.02, two runs each:

| machines in a process | 1 | 8 | 25 |
| --- | --- | --- | --- |
| workers, µs a query | 173, 191 | 139, 161 | 114, 122 |

Larger packs are cheaper, but a pack has one thread. So it is filled to an estimated half a core: 0.005 cores a machine, and one more for each GB of features a second.
That is a fit to these runs. It gave 8 packs for 427 machines, at 0.34 cores each, and the p99 latency didn't move. A pack has since become [one loop](floods.md#the-bench), at 0.002 cores a machine.

| when to pack unasked | verdict |
| --- | --- |
| always | No. That `peak`'s machines are separate processes is part of what it shows |
| by a key of the scenario | No. Users' copies of `market` would lack it |
| **with several models, and over 4 machines a core** | Their batches are short, so a wake-up for each costs most. Small runs stay as they were |

Nothing is packed on separate hosts, for `up`, with `--outside-faults`, or if an event pauses, partitions or restarts workers or adds noise. A packed machine can still be killed.

**A scare.** With a zone lost at scale 0.01 on a busy host, three packed runs had 93, 96 and 97% in time, and three unpacked ones 99.0 to 99.6%. The worst two had a lower rating sooner, 1,099 queries a second against 1,924.
I suspected the stopped pack. But in a fourth pair both fell to 1,099, with the same 19 workers dropped and the same steps, each after the leader measured jitter. So packs aren't the only cause of that fall. Whether they make it likelier wasn't settled.

## Not done

| idea | why not |
| --- | --- |
| Unpacked workers at their usual priority | A prototype helped `market` just past the limit, which packs now do, and took `peak --scale 0.3` from 96 to 93% |
| Fewer and fuller generators | It is the next gap: 11 generators take 182 µs a query at half a core each, and full ones about 150. But a full generator falls behind, which spoils the run |
| Reading answers without protobuf | It is 5% of a generator, and the callers would no longer be stock |
