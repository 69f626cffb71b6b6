# The market on real processes

## The problem

`market` held its shares in the simulator, but a whole `bench market --scale 0.1` gave no result. All figures here are single runs on a virtual machine with 32 cores. Runs with TLS use `--listen` and one host agent at the host's own address, since loopback is in the clear.

## A run that never ended

We suspected a slow check of 22 million rows, but the checker reads only tallies. A tally grows with the models and the run's length, and all 22 load generators send theirs at once. The agent put all that waited into one frame, and sent it all again after a refusal, so a batch of over 64 MB could never arrive.
A channel now waits for an acknowledgement after 4 MB. We found this by reading, and have no dump of the stuck run. The next whole run ended 25 s after its 660 s, its start included.

## A start that never ended

In 4 of about 25 starts, one to four of 427 machines stayed booting. Our first guess was a machine that is judged too slow before it holds a version, which no probe could clear. A build that ruled that out stuck at its fifth start.
The leader's state showed an order that it sent every second, with no report. A worker may attach to one cell and move on at once, and the first cell's summary can come last. The leader took the last word of an arrival, and ignored the departure that followed it.
It now keeps the cell before, and goes back to that when the later one says that the machine has gone. That costs a string for each machine.

## What a query costs

| run | generators | dispatchers | workers | withheld | in time |
| --- | --- | --- | --- | --- | --- |
| 30,000 a second, TLS, grpc-go's codec, profiled | 9.0 cores | 9.3 | 5.2 | 0.3 | 99.94% |
| the same with our buffers, not profiled | 7.8 | 9.0 | 5.1 | 1.2 | 99.30% |
| 40,000, TLS, profiled | 7.4 | 10.5 | 7.8 | 0.2 | 94.9% |
| 50,000, TLS | 7.4 | 10.9 | 7.5 | 0.3 | 37% |
| 50,000, in the clear | 8.0 | 9.0 | 6.5 | 1.7 | 86% |

grpc-go's codec clears a megabyte for each request of over 32 KiB, which was 11% of a generator's profile, and is now 1%. A generator also gathers up to 256 KB for a write, and not 32, which took its writes from 1.87 to 0.84 a query. The requests on the wire are the same.
A dispatcher's profile is 30% system calls, 14% AES and 9% copies, and nothing else has over 2%. We found no quick third to cut, which is what the surge to 50,000 would need on one host.

## Whole runs

| run | withheld | result |
| --- | --- | --- |
| `market --scale 0.1`, in the clear | 0.08 | It scored 0.913. Each 30 s up to the surge had over 99.3% answered, through the lost zone and its return, but one 10 s near the start had 98.0% in time. In the surge the lowest shares were 0.66, and 0.57 for a model |
| `dark-zone --scale 0.07`, TLS | 0.96 | It scored 0.957. The lowest share was 0.79, from bursts of a few seconds at 43 s and 367 s. The surge lost 0.02% |
| `many-models --scale 0.1`, at the same time | 0.97 | It was invalid, with 72% in time |

Running the last two together was a mistake, and neither says much. `many-models` has one cell, whose loop is nearly full, so it needs a fast core to itself. Alone for 25 s, its worst model had 0.998, or 0.973 with TLS.
`dark-zone` alone, with its events moved into 110 s, answered 0.9935 and lost nothing at the zone's return. Its callers use their own zone's gateways, so the loss of their xDS server cost them nothing.

## What is left

- Past about 26 busy cores the host collapses, and the cluster doesn't shed its way out: generators and gateways pay for every byte of a query that is then refused.
- Several runs lost up to a few per cent for a second or two, 10 to 21 s after the start. We don't know why.
- The first second is often poor. Each worker then touches about 250 new pages, which is slow on a fresh virtual machine. We touched 48 GB before the whole runs.
