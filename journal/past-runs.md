# Past runs

These are the measurements of releases `ae0c69b` and `ea6c255`, and of the commits between them. "This version" is `ae0c69b` or the commit named, "the release" is `ea6c255`, and `pack` is the policy that is now
`pack-by-load`. [Performance](../docs/performance.md) has the current figures.

Figures are from real processes, one for each machine, with every score checked, unless marked *simulator* or *planned*. Hosts are AMD EPYC virtual machines whose hypervisors had other guests.
*Withheld* is the cores that those took. Dollars are for simulated scoring machines, and leave out dispatchers, registrars and controllers.

Four comparisons below were not like with like:

| as published | measured alike, at `ae0c69b` |
| --- | --- |
| KAIROS would cost $707 a billion at the peak | That was a plan. By `sim --find-capacity`, with 99% by queries and products in every 10 s, it is $661, `kairos-guarded` $590 and `pack` $476 |
| A day costs 40% of KAIROS's | That KAIROS pool was sized for the peak all day. Under the same scaler it is 64% |
| A dispatcher core carries twice what HAProxy relays | That set our batched protocol against HTTP/1.1. By gRPC it carries about an eighth |
| 81 to 95% in time on separate hosts | Those hosts had 4 cores, shared with busy tunnels. With 8 cores each, the peak had 97.7 to 99.6%, with a median of 99.0% |

## The peak

300,000 queries a second, on 3,758 workers: 400 `accel`, 359 `mid` and 2,999 `small`, at $536 an hour. The floor is $469 a billion, and the pool
that `kairos` needs costs $707 (*planned*).

`larkspur bench peak --duration 20s`, on one otherwise idle 32-core host, with the workers at idle priority. Three runs of each version, alternately, with new seeds.

| | this version | `ea6c255` |
| --- | --- | --- |
| in time | 99.999, 99.997, 99.997% | 99.995, 99.998, 99.986% |
| $ a billion | 496.6 to 496.9 | 487 |
| p99 | 51.0 ms, with a median of 44 | 57.3 ms |
| dispatcher cores | 3.7, or about 81,000 queries a second for each. The largest process has 130 MB | 3.1 |
| worker cores | 7.7 to 8.0 | 6.2 to 6.4 |
| p99 with `--rated 0.7`, in three more runs | 36.2, 38.3, 36.6 ms, with 99.99% or more in time | 57.3 ms |

This version kept every promise in all six runs. Those at the full rate are of `40e1a7d`, and the others of `cd9f889`.

### Faults and noise on one host

One run each at `0ef4af1`, on an otherwise idle 32-core host.

| `larkspur bench` | in time | promises |
| --- | --- | --- |
| `peak --scale 0.1 --seed 8801` | 99.996%, at $496.8 a billion | kept |
| `lost-zone --scale 0.1` | 99.79% in the worst 10 s at or below the rating; back to 99% after 69 s | kept |
| `overload --seed 8802` | 99.99% at the rating | **promise 2 broken:** at three times the rating, 96.7% of the admitted were in time |
| `reclaim --duration 160s --seed 8803`, which has the first reclaim only | 99.68% | **promise 2 broken:** the worst window had 97.2% |
| `shaky --scale 0.1` | 99.31%, which is 0.32 points under the simulator | **invalid, and promises 1 and 2 broken:** the client ended 0.11% of the queries |

### With too few cores

`taskset -c 0-3 larkspur bench peak --scale 0.4 --duration 12s`, alternately, on the same host.

| | this version | `ea6c255` |
| --- | --- | --- |
| in time | 63.7, 43.1 and 56.1%. The second run was invalid | 57.9, 47.8 and 49.4% |
| promise 1 | **broken in two runs**: in the first 0.15 s the client ended 263 and 3,138 queries | kept |

7 to 8% of the queries were late or ended as deadline-exceeded, where they should have been refused at once.

## Stalls and delay

*Simulator,* at `cd9f889`: `larkspur sim NAME`, at scale 1, one run each. Every promise was kept. The stalls and the delay are assumed, not measured.
`rough` and `far` start on a pool that wasn't planned for them, so they are counted with `--from 120s`.

| scenario | what it plays | in time | $ a billion | the whole run | `ea6c255` | at scale 0.1 |
| --- | --- | --- | --- | --- | --- | --- |
| `shaky` | freezes of 10 to 200 ms, now and then | 99.92% | 501 | the same | 98.9%, $493 | 99.63% |
| `rough` | frequent freezes of 5 to 150 ms | 99.77% | 518 | 99.59% | 98.4%, $496 | 99.79% |
| `far` | 6 ms more on every hop | 100% | 523 | 99.74% | 97.5%, $500 | 100% |

The builds just before had 99.88 to 99.92% in `shaky`, over several seeds, so its goal of 99.9% is only just met. At scale 0.1, `shaky` and `rough` each
**break promise 2** in one window, with 96.4 and 98.2%: there are two cells, and one freeze of 200 ms in one of them is 1% of a window.

`larkspur sim lost-zone --scale 0.1` keeps every promise.

## On separate hosts

These are shared virtual hosts, taken as they came. None was left out, and roles were given out by position before any run. They are joined by tunnels in
user space, which take their CPU. Their processors can differ by a factor of two, and their speed changes by the minute. Every link uses TLS.

    larkspur bench peak --scale 1 --dispatchers 16 --generators 8 --listen ADDR --hosts 49 --credentials DIR --witness-idle 5s

Each of the sets B, C and D is 49 hosts of 4 cores: 16 for dispatchers, 8 for load generators, 3 for controllers and registrars, and 22 for workers. The bench has 2 more cores.
The sets ran at the same time. Hypervisors withheld about 8 to 18 of a set's 196 cores. When `ea6c255` had 99.5 to 99.8% on selected hosts, they withheld 2 to 3.

The witness columns are the percentages of its round trips over 5, 20 and 60 ms. `ea6c255` has no witness. A run is [invalid](../docs/promises.md#when-a-run-is-invalid) if a load generator
fell behind (G), or the client library ended over 0.1% of the queries (L). No run had a wrong score or a second response, or broke promise 3 or 4.
These are all the whole runs of `cd9f889`. Two later changes to the dispatcher, `8f8e90d` and `0ef4af1`, have no whole run here. [The journal](ordinary-hosts.md) has those of earlier builds.

| hosts | commit, seed | withheld | in time | refused | late | p99 | $ a billion | promises broken | witness: run | idle before | idle after |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| C | `cd9f889`, 9121 | 16.0 | 81.9% | 16.0% | 1.2% | 62 ms | 641 | 2 | 29.8 / 4.2 / 0.42 | 12.0 / 1.3 / 0.08 | 9.3 / 0.8 / 0.01 |
| C | `ea6c255`, 9121 | 12.5 | 83.1% | 9.8% | 4.3% | 66 ms | 586 | 1, 2 |  |  |  |
| B | `cd9f889`, 9122 | 17.2 | 80.8% | 11.7% | 4.3% | 71 ms | 650 | 1, 2; invalid (G, L) | 41.5 / 2.6 / 0.13 | 17.3 / 0.3 / 0.03 | 13.2 / 0.6 / 0.01 |
| B | `ea6c255`, 9122 | 13.1 | 89.7% | 2.4% | 4.1% | 74 ms | 543 | 1, 2; invalid (G) |  |  |  |
| B | `cd9f889`, 9123 | 12.2 | 84.8% | 9.2% | 2.7% | 68 ms | 617 | 1, 2; invalid (G, L) | 26.5 / 1.8 / 0.16 | 10.5 / 1.0 / 0.09 | 9.0 / 0.9 / 0.14 |
| B | `ea6c255`, 9123 | 10.2 | 84.1% | 5.9% | 6.9% | 72 ms | 579 | 1, 2; invalid (G) |  |  |  |
| B | `cd9f889`, 9124 | 10.0 | 92.9% | 3.5% | 2.9% | 67 ms | 562 | 1, 2; invalid (L) | 22.6 / 1.0 / 0.05 | 5.5 / 0.0 / 0.00 | 3.3 / 0.1 / 0.01 |
| B | `ea6c255`, 9124 | 8.6 | 96.3% | 1.2% | 2.0% | 63 ms | 506 | 1, 2 |  |  |  |
| B | `cd9f889`, 9125 | 10.8 | 95.1% | 3.3% | 1.2% | 61 ms | 549 | 1, 2 | 20.1 / 0.6 / 0.00 | 4.7 / 0.0 / 0.00 | 5.0 / 0.0 / 0.00 |
| B | `ea6c255`, 9125 | 9.9 | 87.6% | 4.9% | 4.8% | 70 ms | 556 | 1, 2; invalid (G) |  |  |  |
| B | `cd9f889`, 9126 | 8.3 | 91.3% | 1.2% | 3.3% | 77 ms | 560 | 1, 2; invalid (G, L) | 16.7 / 1.7 / 0.25 | 2.3 / 0.0 / 0.00 | 4.5 / 0.4 / 0.01 |
| B | `ea6c255`, 9126 | 7.8 | 96.2% | 0.5% | 2.2% | 66 ms | 507 | 1, 2 |  |  |  |

Over 6 pairs this version had 80.8 to 95.1% in time, and `ea6c255` 83.1 to 96.3%. It was ahead in 2 of them, with 1.16 times the misses in all.
The goal is a fifth of the misses, at $510 a billion, with no violation in five runs of six. **All three are missed:** it cost $549 to $650, and no run kept every promise.

So on these hosts it is no better than the release. It refuses more, and in three pairs of six fewer of its answers were late. The first pool has about 3% to spare, and more machines take 40 s to boot, so a run of 60 s mostly
shows the first pool. The comparison has two flaws: this version always ran first, and only it had the witness beside it, which takes 3.6 cores in all.
The idle witness doesn't excuse the share in time: about 0.1% or less of its round trips took over 60 ms.

### Faults

`lost-zone` has 30 dispatchers on those 16 hosts. Both it and `faults` offer more than the rating for part of the run, and those refusals count as misses here.

| hosts | scenario | commit, seed | withheld | in time | refused | late | p99 | $ a billion | promises broken | witness: run | idle before | idle after |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| D | `faults` | `cd9f889`, 9303 | 13.3 | 86.4% | 9.9% | 2.3% | 64 ms | 627 | 1, 2 | 33.1 / 2.6 / 0.23 | 7.1 / 0.6 / 0.01 | 4.6 / 0.1 / 0.00 |
| D | `lost-zone` | `cd9f889`, 9502 | 15.4 | 44.8% | 49.2% | 2.5% | 71 ms | 1255 | 1, 2; invalid (G, L) | 33.9 / 3.3 / 0.29 | 6.1 / 0.0 / 0.00 | 10.3 / 0.5 / 0.00 |
| C | `reclaim` | `cd9f889`, 9402 | 14.1 | 90.3% | 6.7% | 2.0% | 64 ms | 616 | 1, 2 | 31.0 / 2.7 / 0.16 | 12.1 / 0.9 / 0.01 | 13.4 / 0.8 / 0.00 |

In `faults` the cluster never got back to 99% in the 30 s after the dispatcher's death, against a goal of 1 s. It wasn't at 99% before it either: the first 10 s had 87 to 98%.

`lost-zone` is the worst run. For a minute after the first loss it answered 20 to 30% in time, where its rating allowed about 65%, and refused nearly all the rest. The limit on calls had engaged on most surviving dispatchers.

### Two sites

`bench peak --scale 0.05 --dispatchers 2 --duration 170s --from 120s`, on eight 4-core hosts. The load generator and half of the workers are a round trip of 8 ms away, with up
to 4 ms of jitter and 0.1% of packets lost each way. The witness includes that delay. The network's MTU is 60,000 bytes, so fewer packets are lost than at 1,500.

| calls by | commit, seed | withheld | in time | from 120 s | refused | late | p99 | $ a billion | promises broken | witness: run | idle before | idle after |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| TCP | `cd9f889`, 9207 | 2.3 | 91.3% | 95.2%, $565 | 6.5% | 1.8% | 62 ms | 576 | 1, 2 | 63.9 / 0.7 / 0.10 | 57.1 / 0.1 / 0.12 | 55.1 / 0.2 / 0.11 |
| UDP | `cd9f889`, 9207 | 1.7 | 96.5% | 98.0%, $527 | 1.7% | 1.5% | 61 ms | 537 | 1, 2 | 59.7 / 0.4 / 0.11 | 54.1 / 0.2 / 0.14 | 54.9 / 0.1 / 0.14 |
| TCP | `cd9f889`, 9208 | 1.8 | 94.5% | 95.4%, $555 | 3.5% | 1.7% | 62 ms | 552 | 1, 2 | 61.5 / 0.6 / 0.11 | 54.4 / 0.2 / 0.16 | 57.9 / 0.1 / 0.11 |
| UDP | `cd9f889`, 9208 | 2.2 | 94.7% | 89.9%, $584 | 3.0% | 1.8% | 62 ms | 545 | 1, 2 | 59.7 / 0.9 / 0.11 | 58.6 / 0.2 / 0.16 | 60.1 / 0.8 / 0.07 |

The goal of 99.5% from 120 s on is missed. Each of TCP and UDP (`--datagrams`) won one pair. UDP was ahead in three of the four pairs of this length, earlier builds included, but it
always ran second, and the runs differ by less than the hosts do. So TCP stays the default.

### A million a second

`bench peak --scale 3.33 --dispatchers 51 --generators 24`, for 60 s on the 147 hosts of all three sets, with a process for each of about 12,500 workers.

| hosts | commit, seed | withheld | in time | refused | late | p99 | $ a billion | promises broken | witness: run | idle before | idle after |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| B+C+D | `cd9f889`, 9601 | 45.9 | 64.6% | 18.9% | 6.3% | 77 ms | 815 | 1, 2; invalid (G, L) | 49.9 / 9.2 / 0.97 | 12.3 / 0.8 / 0.01 | 15.4 / 1.0 / 0.03 |
| B+C+D | `cd9f889`, 9602 | 46.5 | 66.1% | 19.1% | 6.3% | 78 ms | 797 | 1, 2; invalid (G, L) | 50.5 / 7.4 / 0.78 | 13.5 / 0.9 / 0.06 | 11.1 / 0.5 / 0.00 |
| B+C+D | `cd9f889`, 9603 | 47.5 | 57.0% | 24.7% | 5.5% | 77 ms | 926 | 1, 2; invalid (G, L) | 50.5 / 7.1 / 0.72 | 13.3 / 0.6 / 0.01 | 10.8 / 0.8 / 0.03 |

The goal of 99% is missed in all three runs, and the cost with it. All are invalid. The control plane had no trouble: 12,520 workers came up in the first, and the controllers took 0.3 cores.

## Memory

`go test ./e2e -v -run MemoryCap` puts a kernel limit (`RLIMIT_DATA`, a third above [what to allow](../docs/security.md#memory)) on the processes of a small cluster,
and reads their peak resident memory. Each figure is the highest of three or four runs on a shared 32-core host, one of them on 2 cores.
The last two rows are a controller's, and the rest a dispatcher's. The test doesn't flood the node protocol's port, or use TLS.

| sent | peak |
| --- | --- |
| one gRPC message of 32 MiB: empty tensors, or varints | 136 MiB, refused in 0.1 to 0.3 s |
| 24 to 48 such messages at once: unary, compressed or on streams | 942 MiB |
| 6,000 streams | 961 MiB |
| 48 REST bodies of up to 32 MiB, JSON or binary; 1,000 compressed ones | 1,007 MiB |
| 48 gRPC and REST senders among 8,000 connections and 700 open streams | 1,014 MiB |
| a catalog of 300,000 keys | 60 MiB, refused in under 0.1 s |
| 16 catalogs with the most tokens; 64 bodies of 8 MiB | 496 MiB |

`go run ./test/audit/flood --binary B --protocol grpc --connections 64 --products 1000 --deadline 60s --for 15s` has one client send all it can and read
nothing, beside others that offer half the rating of 37 machines. In one run on a busy host the dispatcher peaked at 695 MiB, the others had 79.8% in time, and promise 1 was kept.

## What each technique is worth

*Simulator,* at `41b7b84`: dollars per billion, from `larkspur sim NAME --scale 0.04 --seed 7 --policy P`, one run each. Each policy gets its own best pool,
which hides much of the worth of merging.

| policy | `peak` | `tight` | `mixed` | `overload` |
| --- | --- | --- | --- | --- |
| `pack` | 500 | 516 | 566 | 489 |
| `pack-no-merge` | 527 | 530 | 667 | 518 |
| `pack-no-split` | 517 | carries a third of the load | 611 | 552, and breaks promise 2 |
| `pack-no-rest` | 508 | 516 | 605 | 565, and breaks promise 2 |
| `pack-no-learn` | 500 | 516 | 565, and breaks promise 2 | 490 |
| `pack-oldest-first` | 503 | 514 | 583 | 492 |
| `pack-min-cost` | 510 | 537 | 604 | 496 |
| `pack-no-margin` | 500 | 516 | 562 | 489 |
| `pack-no-hedge` | 500 | 516 | 566 | 489 |

Margin and hedging pay only where hosts stall. With `larkspur sim shaky --scale 0.1 --seed 7`, `pack` has 99.61% in time, 99.54% without hedging, and
98.78% without margin. Chance moves these by about 0.1, and all three break promise 2 at that scale.

## Other workloads

*Simulator,* at `41b7b84`: `larkspur sim scenarios/extra/NAME.yaml [--policy kairos-guarded]`, one run each. These were written after the first tuning.
[The journal](other-workloads.md) has hundreds of random scenarios.

| scenario | rating ÷ limit | in time | $ a billion | under `kairos-guarded` |
| --- | --- | --- | --- | --- |
| `bursty-classes` | 97% | 99.99% | 403 | 480 |
| `cache-cliff` | 96% | 100% | 260 | 764 |
| `large-queries` | 95% | 100% | 1,799 | 4,373 |
| `noisy` | 90% | 99.99% | 172 | 254 |
| `quotas` | 94% | 100% | 329 | no pool was found that is rated for the load |
| `wrong-knee` | 96% of the catalog's. That is over the real limit, and [breaks promise 2](../docs/promises.md#where-the-promises-end) | 100% | 371 | 428 |

## Goals that are missed

- [On shared hosts](#on-separate-hosts) taken as they came, every goal is missed: the peak's share in time, cost and promises; promises 1 and 2 in `faults`,
  `lost-zone` and `reclaim`; recovery within 1 s; and 99.5% between two sites. This version does no better there than the release.
- [A million queries a second](#a-million-a-second) had 57 to 66% in time, against a goal of 99%, and all three runs were invalid.
- [With too few cores](#with-too-few-cores) the goal is 70% in time, with the rest refused at once and promise 1 kept. All three are missed.
- At scale 0.1, `shaky` and `rough` break promise 2 in the simulator.
- At scale 0.1, `shaky` in `bench` is further than 0.2 points from the simulator. `rough` and `far` have no whole run in `bench`.
- The [independent audit](audit-rerun.md) failed in 1 of its 68 cases. It found no second response and no wrong score, and promises 3 and 4 held.
- At scale 1 on one host, `reclaim` and `overload` [break promise 2](#faults-and-noise-on-one-host), as they did in the release.
- On the three `paper-*` scenarios the goal is 1.4 times `kairos`, and a rating within 95% of the capacity. [The release](#other-scenarios-and-kairos) missed both, with ratings at 91, 86 and 93%.
- The release's [simulator](#the-simulators-speed) reached a million queries a second only at full scale, on 8 cores or more.

## What limits the next tenfold step

- **Fan-out.** Every client talks to every dispatcher, so frames for each write fall as dispatchers are added. Clients would need subsets.
- **Stalls.** A long stall loses what that host held, and ten times the hosts stall ten times as often.
- **Registrars.** Each sees every ID, holds 4,000,000 a second by default, and needs about 130 MB for each million. Past that they would be split by key, which isn't built.
- **System calls.** Most of a dispatcher's time is in the kernel, mostly a read and a write for each call to a one-slot machine.

## Measured only for the release

These are from `ea6c255`, or the commits before it that they name. Since then the query path has changed, it takes more CPU, and the peak's pool costs about 2% more.

### Against HAProxy

`tools/haproxy-compare` ran just before each of six runs of `bench peak`, on one 32-core host, with bodies of the same size. A dispatcher core carried 87,300 to
95,600 queries a second, which was 2.1 to 2.8 times what HAProxy relayed. A host's speed moves by half from hour to hour, and the ratio with it: see
[the journal](dispatch-cost.md#with-nine). TLS on every hop added about 18% of CPU.

### A million a second on one host

`larkspur bench peak --scale 3.33 --pack 500`, on 32 cores. **These workers are packed:** 12,400 machines share 25 processes, since a host with
32,768 process IDs can't give each its own. It fits only in the host's fast hours, when the peak takes 2 dispatcher cores and not 3.3.

| commit, seed | set-up | busy cores | in time | worst 10 s | p99 | p99.9 | $ a billion | promises |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `f3c44e9`, 507 | 15 s, in a fast hour | 22 | 99.82% | 99.77% | 57.5 ms | 61.9 ms | 487.6 | kept |
| 506 | the same on 28 cores, with `--dispatchers 18 --generators 10` | 19 | 99.85% | 99.78% | 57.4 ms | 61.3 ms | 487.5 | kept |
| 503 | 20 s, on 28 cores | 26 | 70.8% | 71.5% | 67.0 ms | 72.0 ms | 687 | 2 broken |
| `10f3769`, 604–606 | 60 s, in a slow hour | 27–28 | 38.5, 39.3, 39.8% | 37–41% | 68 ms | 79–83 ms | 1,223–1,265 | 1 and 2 broken |

In the fast hour, `--pack 4` on 28 cores was invalid with 34% in time, and `--pack 2000` had 3%, since a process has one core.

### Other scenarios, and KAIROS

`larkspur bench NAME --scale 0.1 --duration 20s` at `10f3769`, with seeds 611 to 613 on a 32-core host.

| scenario | in time | $ a billion | floor | rating ÷ limit | promises |
| --- | --- | --- | --- | --- | --- |
| `tight` | 99.99–100% | 510–512 | 486 | 97% | kept |
| `wide-deep` | 100% | 212–213 | 203 | 96% | kept |
| `mixed` | 99.98–100% | 551–555 | | 96% | one run broke `1.local-outcome` |
| `few-large`: one run of 15 s at scale 1, `3f0066e`, seed 614 | 99.99% | 502 | | 95% | kept. Its 64 dispatchers take 4.4 cores |

The next figures are from `f6150ea`. For `peak` at scale 0.1, `--find-capacity` holds 30,851, so the rating is 97.3% of that. With `--rated 0.3` the median is 19 ms.

`larkspur bench NAME --find-capacity --seed 91 [--policy kairos]`, at scale 1 on 2-core hosts. `kairos` is counted as its paper does, by queries
over the whole 30 s. `pack` must also hold by products, and in every 10 s.

| scenario | `pack`: capacity, $ a billion | `kairos`: the same | ratio | rated under promise 2: `pack`, `kairos` | *simulator:* ratio with both counted by queries |
| --- | --- | --- | --- | --- | --- |
| `paper-rm2` | 151, 4,340 | 129, 5,323 | 1.23 | 137, 2 | 1.26 |
| `paper-dien` | 768, 868 | 581, 1,193 | 1.37 | 664, 437 | 1.48 |
| `paper-wnd` | 1,719, 387 | 1,288, 518 | 1.34 | 1,602, 972 | 1.50 |

The last column is at the rates that half of 28 seeds held, by `larkspur sim NAME --qps Q --seed N`. On `paper-rm2` a pool at its limit would give 1.31.

*Simulator:* `larkspur sim day --scale 0.01`, whose floor is $65.54. The KAIROS rows need a budget of $10 an hour to carry the peak.

| | billed | promises |
| --- | --- | --- |
| `pack` | $77.34, or 1.18 times the floor | kept |
| `kairos`, under the same scaler | $120.86 | 2 broken in two windows |
| `kairos`, sized for the peak all day (*planned*) | $195.65 | |

### Many dispatchers

Goodput with 64 dispatchers, as a percentage of one dispatcher's, in virtual time: `larkspur views peak` (5 minutes on 6 cores) and
`larkspur views few-large`. Each figure is the worse of even clients and one client sending 90%. "When full" is offered 105% of the limit.
One dispatcher serves 299,800 and 304,300 queries a second on peak, and 50,470 and 50,990 on few-large, where five machines hold 80% of
the capacity. No design throttled a call. `cells` is the product: on few-large it uses 2 of the 64 dispatchers, and the rest stand by.
[The journal](cells.md) describes the others. Both tables predate gangs; with them, `cells` has 99.1 on few-large when full.

| design | peak: at the rating | when full | messages a query | few-large: at the rating | when full | messages a query |
| --- | --- | --- | --- | --- | --- | --- |
| `cells` | 100.0 | 99.9 | 1.0 | 100.0 | 99.8 | 0.3 |
| `cells-by-id` | 100.0 | 99.8 | 1.0 | 100.0 | 99.9 | 0.3 |
| `cells-no-standby` | 100.0 | 99.9 | 1.0 | 93.1 | 95.1 | 0.5 |
| `reports-10ms` | 98.2 | 98.9 | 83.7 | 99.9 | 99.0 | 35.5 |
| `reports-50ms` | 95.0 | 93.5 | 21.4 | 100.0 | 93.6 | 8.7 |
| `reports-100ms` | 95.5 | 93.5 | 13.3 | 100.0 | 92.0 | 5.3 |
| `reports-500ms` | 96.2 | 93.6 | 7.0 | 99.9 | 91.3 | 2.7 |
| `probes` | 99.6 | 100.3 | 20.5 | 100.0 | 101.3 | 7.8 |
| `credits` | 100.0 | 99.6 | 2.0 | 86.4 | 95.4 | 1.1 |
| `credits-standby` | 100.0 | 99.6 | 2.0 | 100.0 | 99.8 | 0.5 |

| `larkspur sim`, the whole product | 1 dispatcher | 64 dispatchers |
| --- | --- | --- |
| peak's pool at 300,053 a second, 20 s: in time | 100% | 99.997% |
| the same, offered 325,795: goodput | 306,200 | 305,200 (99.7%) |
| `few-large` at its rating, 30 s: in time | 100% | 100% |
| the same, offered 55,932: goodput | 50,960 | 50,910 (99.9%) |

The peak rows are `larkspur sim FILE --dispatchers N --qps Q --duration 20s`, where FILE is `peak.yaml` with
`pool: {accel: 400, mid: 337, small: 2996}` in place of its demand. The others are `larkspur sim few-large --dispatchers N [--qps Q]`.
Left to plan for 64 cells, `larkspur sim peak --dispatchers 64 --duration 30s` rents 2% more ($537 an hour) and has 99.998% in time.

### What each interface adds

Milliseconds for one query after another, through real sockets on loopback, with all roles in one process and machines that
take 0.01 ms. From `go test -run - -bench Interfaces ./internal/serve/gateway` on a shared 32-core AMD EPYC virtual machine.

| products | Go package | REST, JSON | REST, binary | gRPC | gRPC stream |
| --- | --- | --- | --- | --- | --- |
| 10 | 0.6 | 1.2 | 1.0 | 1.1 | 0.8 |
| 250 | 0.5 | 1.3 | 1.2 | 1.1 | 1.0 |
| 10,000 | 0.8 | 3.7 | 1.5 | 2.2 | 1.8 |

Queries of 250 products answered for each second of CPU time, with 128 callers. The time is the whole server side's: gateway,
dispatchers, registrars and workers. REST is HTTP/1.1, and TLS is on the callers' connections, which stay open. From
`go test -run - -bench Throughput -benchtime 100000x -cpu 2 ./internal/serve/gateway` on the same machine, while other
work kept it busy: the range of four runs. That noise is as large as the cost of TLS.

| | REST, JSON | REST, binary | gRPC |
| --- | --- | --- | --- |
| plain | 4,700 to 5,900 | 5,600 to 9,400 | 7,300 to 11,500 |
| TLS and a token | 3,600 to 5,200 | 5,600 to 8,000 | 8,300 to 11,600 |

### The simulator's speed

Queries a second of wall time, at commit 2921d18 with `--seed 7`, under `taskset` on a 32-core AMD EPYC virtual machine that was
busy with other work. A range covers two to five runs. Each command printed the same result on every number of cores.

| command | 1 core | 2 cores | 8 cores | 16 cores |
| --- | --- | --- | --- | --- |
| `sim peak` | 130,000 | 260,000 | 960,000 to 1,020,000 | 1,400,000 |
| `sim reclaim --scale 0.1` | 230,000 | 360,000 | 750,000 | |
| `sim peak --scale 0.1` | 150,000 to 170,000 | 230,000 to 320,000 | 500,000 to 720,000 | |
| `sim peak --scale 0.01` | 140,000 to 230,000 | | 160,000 | |
| `sim day --scale 0.01 --duration 3h` | 170,000 to 220,000 | | | |

A million a second takes a large pool and about 8 cores. A run that peaks under 15,000 queries a second uses one core.

The KAIROS policies are far slower on large pools, because they solve an assignment for each match: 12,000 a second on `peak` at scale 0.1.

## Stock protocols at a tenth of the peak

`larkspur bench peak --scale 0.1 --pack 200 --duration 10s --protocol NAME` gave these on 16 cores of a busy AMD EPYC virtual machine, with two dispatchers. Each figure is one run, at `701850a`.

| protocol | in time | $ a billion, all in | cores that the dispatchers used | violations |
| --- | --- | --- | --- | --- |
| `grpc` | 100% | 511 | 1.3 | none |
| `grpc-stream` | 100% | 511 | 0.9 | none |
| `rest` | 99.99% | 511 | 2.7 | none |
| `rest-binary` | 100% | 512 | 2.2 | none |

## Release 0.4.0

The HAProxy here had its default settings, and relayed empty answers.

### On one host

The host is an AMD EPYC virtual machine with 32 cores and no other work, though its hypervisor sometimes withholds CPU. **The simulated workers run at a lower priority** than the other roles, since they share this host with them.

These have three runs each, in turn with release `c2b517d`, after one to warm the host up. Every run kept every promise, except one of `c2b517d`'s by gRPC. The hypervisor withheld up to 0.2 cores, more of it from `b211ab1d`.

| `larkspur bench` | commit | in time | $ a billion | all-in | dispatchers' cores |
| --- | --- | --- | --- | --- | --- |
| `peak --duration 20s` | `b211ab1d` | 99.992% (99.939) | 499.7 (500.0) | 500.3 | 3.80 (3.81) |
| | `c2b517d` | 99.998% (99.998) | 498.0 (498.8) | 498.6 | 3.77 (4.00) |
| `peak --scale 0.1 --duration 20s --protocol grpc`, under `taskset -c 0-7` | `b211ab1d` | 99.875% (99.782) | 504.3 (504.4) | 511.4 | 1.35 (1.42) |
| | `c2b517d` | 99.997% (99.438) | 502.8 (506.3) | 509.9 | 1.28 (1.29) |

These have three runs each at `b211ab1d`. The first runs of `faults` and `reclaim` were [invalid](cost-of-the-fixes.md#faults-at-full-scale), on a host that withheld CPU, and the table has the others. Each valid run kept every promise.

| `larkspur bench` | in time | $ a billion |
| --- | --- | --- |
| `faults`, with the excused windows | 98.44 and 98.42% | 517.7 and 519.6 |
| `reclaim --duration 160s` | 99.991 and 99.983% | 531.8 and 529.6 |
| `overload`, which offers up to three times the rating, with refusals as misses | 75.2% (75.1) | 484.5 (484.9) |

The other figures on this page are from before this release's fixes, whose [costs](cost-of-the-fixes.md) are in the journal. Rows with `N` have three runs, in turn with release `ae0c69b`.

| `larkspur bench` | commit | in time | $ a billion | all-in | promises | `ae0c69b`: in time, $ |
| --- | --- | --- | --- | --- | --- | --- |
| `peak --scale 0.1 --duration 10s --seed N`, 301 to 303 | `715b613` | 100% | 499.3 (499.9) | | kept | 100%, 496.3 |
| `peak --scale 0.4 --duration 10s --seed N`, 210 to 212, with too few cores: under `taskset -c 0-3` | shortly before `3ff3766` | 54.6% (49.5) | 912 (1,006) | | all kept 1, and broke 2 | 49.9% (45.3), 1,004; two broke 1 |
| `peak --scale 0.1 --duration 20s --protocol grpc-stream` | `f8cd0d2` | 100% | 502.4 | 509.5 | kept | |
| the same by `rest-binary` | `f8cd0d2` | 99.88% | 503.0 | 511.7 | kept | |
| the same by `rest` | `f8cd0d2` | 99.95% | 502.6 | 511.3 | kept | |

**The peak needs about 14 cores, and a hypervisor that gives them.** With 1.5 or more withheld, this build's predecessors and `ae0c69b` both had 94% in time or less. The [journal](margin-and-cpu.md) has those runs, and runs on 16 cores.

### A real model beside HAProxy

[`tools/leastconn`](../docs/model-servers.md) finds the rate at which each answers 99% in 60 ms, from the same LightGBM servers of unequal speeds. These are three runs at `79194a7`, with `--runs 1 --trial 4s --maxconn 2,4`
and seeds 31 to 33, on a busy host whose speed drifted. The last row had `--maxconn 2`. There the dispatcher seems to be the limit, at about 0.5 GB a second.

| products in a query | larkspur's rate, as a multiple of HAProxy's | runs in which the planned rating held |
| --- | --- | --- |
| 15 | 1.55, 1.60, 1.89 | 2 |
| 250 | 1.15, 1.04, 1.04 | 3 |
| 250, with 301 features each | 0.65, 0.57, 0.70 | 0 |

### On separate hosts

    larkspur bench SCENARIO --dispatchers 16 --generators 8 --listen ADDR --hosts 49 --credentials DIR

The [49 hosts](../docs/benchmarking.md) are shared virtual machines with 8 cores each: 16 for dispatchers, 8 for load generators, 22 for workers, and 3 for controllers, registrars and the cloud. They are joined by tunnels in user space,
every link uses TLS, and no host is left out. Their hypervisors now and then [starve](../docs/benchmarking.md) a few of them, so two runs of one build can differ by more than two builds do.
The first two rows are six pairs of runs in alternating order, with commit `ca32e42`. The others are one run each, unless they say otherwise.

| SCENARIO | in time | without starved clients | $ a billion | all-in | busy cores | withheld cores | main cause of misses | promises |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `peak --duration 20s` | 99.61% (98.83) | 99.61% (98.93) | 502.6 (506.9) | 503.5 | 71 (77) | 7 (12) | trip | kept in four; one broke 2, and one was invalid and broke 1 and 2 |
| the same, by release `ae0c69b` | 99.74% (99.37) | | 499.5 (502.0) | | 78 (81) | 7 (13) | | kept in four; two broke 1, and one of those 2 |
| `peak --duration 20s` at `b4fe138`, seeds 402 and 403. The results of one more, and of `ae0c69b` beside it, were lost | 99.71%, 99.57% | 99.57% in the second | 505.1 in the second | 504.5, 506.0 | 72, 74 | 8, 9 | trip | the first kept them; the second broke `2.group` |
| `lost-zone --duration 100s --from 20s` | 84.83% | 84.88% over the whole run | 623.7 | 624.8 | 69 | 7 | backlog | broke 1 and 2 |
| `faults` | 97.83% | 98.29% | 525.8 | 526.7 | 74 | 8 | backlog | broke 1 and 2 |
| `reclaim --duration 160s` | 99.68% | 99.68% | 547.1 | 547.9 | 71 | 8 | trip | broke 2 |
| `peak --duration 20s --protocol grpc`, with 32 generators on 12 hosts | 49.7% | 49.7% | 1,035 | 1,043 | 136 | 8 | way back | invalid; broke 1 and 2 |
| `peak --scale 3.33 --duration 30s` on 153 hosts (52, 26, 72 and 3), three runs at `5dad823` | 98.16% (95.35) | 98.63% (97.25) | 513.8 (532.1) | 514.5 | 247 (249) | 29 (30) | way back | two were invalid; all broke 1 and 2 |

No answer was wrong. `lost-zone` and `faults` offer more than the rating for part of the run, and those refusals count as misses. In `lost-zone`, 100% of the rating was answered in time.

**Unary gRPC doesn't hold the peak on these hosts.** Each call takes a packet of its own, which fills their tunnels: a tenth of the witness's pings took over 10 ms. On such a network, use the Go client or the [proxy](../docs/stock-clients.md).

### Dispatcher CPU

Each row is three runs on the one host above, with about 250 products in a query. **Compare within a protocol:** the Go client's protocol puts many queries in one write, which HTTP doesn't.
The stock rows are from `larkspur bench peak --scale 0.25 --pack 200 --dispatchers 1 --protocol P --qps Q --duration 5s` at `76dafb2`, in turn with `tools/haproxy-compare --grpc`, which needs `haproxy`, `nghttp2-client` and Go.
The last column is from `--rated 3 --duration 10s`. Memory stayed under 330 MB.

| server and protocol | Q, in thousands | queries for each second of CPU | share of HAProxy's by gRPC | at three times its rating: the share of the rating that is in time |
| --- | --- | --- | --- | --- |
| the Go client's, in `bench peak --duration 20s` | 300 | 75,400 to 78,900; `ae0c69b` has 76,300 to 80,600 | | |
| unary gRPC | 50 | 33,000 to 37,100 | 0.70 to 0.81 | 169 to 183% |
| a gRPC stream | 55 | 42,800 to 53,600 | 0.91 to 1.14 | 178 to 183% |
| REST with binary tensors | 42 | 16,400 to 19,300 | 0.35 to 0.41 | 207 to 213% |
| REST with JSON | 35 | 12,500 to 13,500 | 0.28 to 0.29 | 191 to 205% |
| HAProxy, gRPC | | 44,600 to 47,300 | | |
| HAProxy, HTTP/1.1, by `tools/haproxy-compare`, on another day | | 36,300 to 42,700 | | |

Each Q is above the first rating, and four of those twelve runs broke promise 2. **Every flood broke `2.shedding`, and eight of twelve broke promise 1**, by outcomes that came late or from the client. The first rating is only 47 to 59% of what a flood carried.
The journal has the [roofline](stock-path.md) and the [floods](stock-floods.md).
In the Go client's `bench`, each query took 0.11 socket writes by clients, 0.35 by dispatchers, 0.26 by workers and 0.006 by registrars (`writes_per_query`).

`go test -run - -bench Interfaces ./internal/serve/gateway` prints the latency that each interface adds.

### Registrars

`go test -run - -bench RealSockets -benchtime 1x ./internal/serve/registrar` runs three registrar processes over TLS on loopback, and takes 9 minutes. These are one registrar's figures on a 32-core AMD EPYC virtual machine, from the worst of three runs. The hop includes up to 16 ms of batching, which passes while the query is scored.

| IDs a second | dispatchers, each with an idle gateway | cores | memory | writes a second | hop: median, p99 |
| --- | --- | --- | --- | --- | --- |
| 300,000 | 16 | 0.10 | 125 MB | 1,150 | 9, 18 ms |
| 1,000,000 | 52 | 0.25 | 225 MB | 3,700 | 10, 21 ms |
| 3,000,000 | 160 | 0.70 | 515 MB | 11,500 | 10, 22 ms |
| 3,000,000 | 160, all refusing queries | 1 | 554 MB | 31,000 | 10, 18 ms |

A steady 4,000,000 a second is carried too, and is all that the default `--max-keys` holds. Past the registrars' limit, the excess is `unavailable` at once. Generated IDs don't count. The journal has the rooflines of the [registrars](registrars-at-scale.md), and of the [controllers, workers and planner](control-at-scale.md).

### Fan-out

`larkspur sim peak --scale F --duration 10s --seed 7`, and the same with 300 clients for each unit of scale. Every run had 100% in time for $497 to $498 a billion.
No client that sends under a tenth of a cell's load used more than 8 dispatchers. Each cell is the socket writes for each query, by clients, dispatchers, workers and registrars.

| F | 32 clients | 300 × F clients |
| --- | --- | --- |
| 1 | 0.12, 0.42, 0.32, 0.006 | 0.45, 0.69, 0.31, 0.006 |
| 3.33 | 0.08, 0.41, 0.31, 0.005 | 0.43, 0.68, 0.31, 0.005 |
| 10 | 0.07, 0.42, 0.31, 0.005 | 0.41, 0.69, 0.31, 0.005 |

## Overload in the simulator, up to release 0.4.0

Each cell is the queries answered in time, as a share of the first pool's rating, in one run of `larkspur sim NAME --scale 0.1 --rated F --duration 30s --seed 101`.
`peak` kept every promise. `rough` broke promise 2 at each load: above the rating, 1.5 to 2.7% of what it admitted was late.

| NAME | F = 1 | 1.1 | 1.5 | 3 |
| --- | --- | --- | --- | --- |
| `peak` | 100% | 105% | 105% | 105% |
| `rough` | 99% | 100% | 101% | 101% |

## Before the work on load steps

These are three runs each on one quiet 32-core host, as the median and the worst. [load-steps](load-steps.md) has what changed afterwards.

| `larkspur bench` | build | in time | $ a billion | all-in | dispatchers' cores | registrars' cores |
| --- | --- | --- | --- | --- | --- | --- |
| `peak --duration 20s` | `6cc189ed` | 99.992% (99.969) | 498.9 (499.6) | 499.5 (500.2) | 3.93 (4.11) | 0.69 (0.79) |
| | 0.4.0 | 99.989% (99.974) | 498.9 (498.9) | 499.5 (499.5) | 3.58 (3.79) | 0.24 (0.27) |
| `fast` | `6cc189ed` | 99.39% (99.21) | 55.9 (56.0) | 60.1 (60.2) | 4.61 (4.76) | 0.17 (0.18) |
| `peak --scale 0.5 --protocol grpc --duration 6s` | `dd1ecb71` | 88.3% (75.8) | 568 (662) | | 7.82 (7.93) | 0.35 (0.36) |
| | 0.4.0 | 95.2% (91.8) | 527 (548) | | 7.73 (7.74) | 0.16 (0.17) |

`fast` offers 40,000 wide queries a second to two machines, and is rated for 34,079. Each run broke one clause, with 98.4 to 98.9% in its worst 10 s.
By gRPC, neither build keeps promise 2 at scale 0.5, where the callers take 14 or 15 cores. One pair of runs at `d6b3f653` had 50% against 81% there, and both kept every promise at scale 0.25.

## Last measured for release 0.4.0 or earlier

### On a real cloud's habits

`real-cloud` plays [lagging listings, late calls, rate limits and a moving spot price](../docs/formats.md#a-real-clouds-habits). In `dry-pools`, one of 12 spot pools in 3 [zones](../docs/zones.md) after another runs dry. Every run kept every promise.

| `larkspur` | in time | cost |
| --- | --- | --- |
| `sim real-cloud` | 100% until the first kill of workers | at most $649.90 of a budget of $650 |
| `bench real-cloud --scale 0.1 --duration 480s` | the same | at most $64.87 of $65 |
| `sim scenarios/extra/dry-pools.yaml --scale 0.1`, seeds 7 and 11 | 100% | 1.7% over the cheapest uninsured pool, in calm times |

### Tenants

In `tenants`, `partner` floods the pool with tiny queries and then with huge ones, and `bulk` has weight 0. `bulk` can pass 100% of the spare, because a cell lends 1% over its rating.

| `larkspur … tenants --scale 0.1` | `web` in time | in its worst 10 s | `bulk`'s part of the spare | machines rented or released | violations |
| --- | --- | --- | --- | --- | --- |
| `sim`, seeds 101 to 103 | 100% | 100% | 105 to 107% | 0 | 0 |
| `bench` on the one host above, seed 106 | 100% | 100% | 105% | 0 | 0 |

### Rollouts

A [rollout](../docs/rollouts.md) and a rollback, at 90% of the rating, with each checked score compared with the version that its answer names. No run broke a promise.

| `larkspur … scenarios/extra/quick-rollout.yaml` | in time | the lowest rating, as a share of the demand |
| --- | --- | --- |
| `sim`, seed 22 | 99.9997% | 99.4% |
| `bench --scale 0.1`, two seeds | 99.996% or more | 100% |
| `bench --scale 0.05 --protocol grpc`, three runs | 99.994% or more | 96.7 to 98.4% |

## On one host, before the last runs

[The last runs](last-runs.md) replaced these. "Today's" is the commit named.

`peak`, `market` and `many-models` are three runs each of `dfc28957`, in turn with release 0.6.0. *Held* counts the runs that kept every promise. 0.6.0's worst `peak` had 1.6 cores withheld by the hypervisor, and no other run of these had over 0.5. Today's `market` has fewer dispatchers, and [a lighter bench](a-lighter-bench.md): of the 5.9 cores that it saves at scale 0.1, the dispatchers save 2.4, and the bench's callers and workers most of the rest. In 20 s the registrars fill little of their [memory](../docs/ids.md#memory). The other rows are three runs each of `d1076fdf`, in turn with 0.4.0.

| `larkspur bench` | build | held | in time | $ a billion | all-in | dispatchers' cores |
| --- | --- | --- | --- | --- | --- | --- |
| `peak --duration 20s` | today's | 3 | 99.98% (99.98) | 499.7 (500.3) | 500.3 (500.9) | 4.26 (4.56) |
| | 0.6.0 | 2 | 99.96% (97.9) | 500.4 (521.7) | 501.0 (522.3) | 3.84 (4.79) |
| `market --scale 0.1 --duration 20s` | today's | 3 | 99.998% (99.98) | 459.7 (459.7) | 472.6 (473.2) | 3.59 (4.13) |
| | 0.6.0 | 3 | 99.999% (99.997) | 460.5 (460.6) | 484.8 (484.9) | 6.04 (6.55) |
| `market --scale 0.2 --duration 20s` | today's | 2 | 99.75% (96.0) | 459.0 (494.0) | 472.6 (506.9) | 9.17 (9.61) |
| | 0.6.0 | 0 | 40.5% (27.1) | 1,133 (1,693) | 1,173 (1,755) | 10.35 (10.43) |
| `many-models --scale 0.2 --duration 30s` | today's | 2 | 99.94% (99.90) | 183.6 (183.6) | 186.6 (186.7) | 3.01 (3.09) |
| | 0.6.0 | 1 | 99.48% (89.7) | 184.4 (228.8) | 195.4 (234.5) | 1.87 (2.39) |
| `fast` | today's | 3 | 99.85% (99.64) | 55.6 (55.9) | 59.8 (60.0) | 4.47 (4.63) |
| `peak --scale 0.5 --protocol grpc --duration 20s` | today's | 1 | 99.55% (84.6) | 518 (629) | 522 (633) | 6.02 (6.87) |
| | 0.4.0 | 0 | 95.8% (64.3) | 547 (888) | 551 (893) | 7.69 (7.79) |

The [first version](first-version.md), `0465d65`, cost $601 a billion at scale 0.1 when it was made.
`fast` offers 40,000 wide queries a second to two machines, is rated for 40,864, and kept every promise. The planner's cost of a byte was fitted to it.
By gRPC, one run kept every promise, and none of 0.4.0's, which had more cores withheld. Today's callers [share their writes](load-steps.md) and 0.4.0's don't, which explains part of the saving in cores. Two later runs, at `e1a26b6e`, had 98.7 and 99.3% in time, and broke promise 2. [Where the time goes](where-the-time-goes.md) has each hop and each role's shares.

**The peak needs about 14 cores, and a hypervisor that gives them.** With 0.9 withheld, a run had 98% in time, and broke promises 1 and 2. With 1.5 or more, 65 to 97% were in time.
At full scale, three runs each of `faults` and `reclaim --duration 150s` at `b3dde4cb` kept every promise. [`overload` mostly doesn't](cost-of-the-fixes.md#overload-at-full-scale).

### Beside HAProxy and KAIROS

These are the ranges of three runs at `d1076fdf`. HAProxy's sockets use the host's BBR and larkspur's use Reno, which may favour larkspur.

| features | 0 | 32 | 128 | 300 |
| --- | --- | --- | --- | --- |
| unary gRPC: µs a query | 12 to 13 | 29 to 31 | 69 to 82 | 133 to 180 |
| the same, over HAProxy's | 0.63 to 0.70 | 0.59 to 0.61 | 0.59 to 0.62 | 0.48 to 0.59 |
| the same with `--tls` | 0.47 to 0.58 | 0.55 to 0.67 | 0.49 to 0.69 | 0.52 to 0.59 |
| the Go client, over HAProxy's | 0.28 to 0.30 | 0.44 to 0.45 | 0.41 to 0.45 | 0.40 to 0.45 |

An idle cluster added 0.8 to 0.9 ms to the median of a direct call. 0.4.0 added about 3.

At capacity, at release 0.4.0 or earlier, `pack` cost $478.0 a billion, `kairos-guarded` $575.7 and `kairos` $659.0.
