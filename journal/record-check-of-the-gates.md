# A check of the three gates against what callers saw

A model that wrote none of the code wrote this file and ran the check. **It found no wrong answer, second response, lost cut, overspend or panic.** A flood past the dispatchers' CPU still costs a quiet tenant many answers.

## The method

It extends [the last check](record-check-of-the-fixes.md), with the same real processes, stand-ins for Triton, operator and faults. These are new:

- Callers used the Go client, REST, gRPC and streams, the last three also through the proxy. They repeated IDs across those ways, and checked every score.
- Floods of 6 or 7 s, at 1,000 to over 30,000 queries a second, varied in tenant, protocol, size, deadline and `least_scored`. Some went to simulated machines with a `query_time`. For floods past the CPU, two dispatchers shared one core with up to five busy loops.
- One catalog was 1.5 to 5 times too quick. Shared models had their own `per_row`, and one had none, with scores that show any merge or split.

| code | runs | attempts | predictions | repeats | floods | faults |
| --- | --- | --- | --- | --- | --- | --- |
| eight builds while changes were landing | 14 | 5,197,828 | 3,155,399 | 793,569 | 122 | 178 |
| `2538b320`, for up to 6 minutes each | 4 | 1,578,050 | 583,558 | 226,996 | 54 | 95 |

## Verdicts

| promise | verdict |
| --- | --- |
| An ID gets at most one response, by any protocol | Held, for 5.4 million IDs |
| A refusal wins its ID | Held, for 221,826 IDs that were refused and sent again. In all, 226,853 attempts were turned down for want of CPU |
| A prediction has the named version's scores, and a short answer at least its caller's share | Held. 365,865 were short. After a change of `config.pbtxt`, unshared machines answered as `(unknown)` |
| Only a bad query is `invalid` | Held. As in 0.6.0, the Go client also gets `invalid` without a token once the default tenant is revoked |
| No dispatcher's version falls, and a version has one content | Held, for about 2,200 versions |
| A cut or revocation outlasts restores | Held, for 110 changes of the budget, 36 revocations and 32 restores. A dispatcher that was cut off honoured a revoked token until it heard |
| No rental takes the ledger over the budget | Held, for 188 rentals. The slowest cuts took 14.5 and 19 s, as the controllers were lost at once and restored. The second waited for the operator to repeat it, since the registrars were lost too |
| A flood past the pool leaves a quiet tenant its 99% | Held, with 99.2 to 100% in time in every flood. A quiet model had 100%. From 1 s after a flood, all had 100% |
| So does a flood past the CPU | **Broken,** as below |

## What stays open

**A stock flood past the CPU.** A tenant of weight 0 offered up to 12,000 queries a second to two dispatchers on one starved core. These are the shares of a quiet tenant's 120 a second that came within 300 ms, in one run each:

| the flood came by | `7b7934f4` | with the host's gate and the fair queue | `7733e4dd` |
| --- | --- | --- | --- |
| the Go client, which the core could carry | 99% | 100% | 100% |
| gRPC | 92% | 88% | 84% |
| a stream | 65% | 66% | 65% |
| REST | 69% | 65% | 62% |

The host was noisy, and the first column's busy loops ended at some unknown time, so the columns can't be ranked. A flood by every protocol at once left 43%. Up to a quarter of the quiet tenant's queries were refused because the cell's queue was full, while the flooder's were still admitted.
After gRPC and streams, service was back within a second. After REST it was not, but that flooder was still sending its backlog. No test reproduces this for a tenant.

**A sound version had no copy for about 160 s,** after every shared server had said 400 three times in a minute, and servers had crashed. Its canary, which gave NaN, had the shoppers meanwhile, under its own name.

**Without tenants, a REST flood on loopback counts as hundreds of senders,** as the manual says. A quiet caller had 85% in time.

**An idle type's measured times were half of its real ones,** with the rest in its speed. The manual now says so.

## Not covered

The host was crowded, so deadlines were mostly 200 ms or more. Neither 99% at the full rating nor refusal at once was judged. Some flooders saw outcomes of the Go client over 250 ms after two deadlines, probably since they were short of CPU themselves. No quiet caller did.
Nor were these played: wide rows, real model servers, `apply`, `accept-config`, `members release-ids`, a host's loss of power, EC2, Kubernetes, upgrades, or separate hosts.
