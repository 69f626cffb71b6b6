# One owner for a query

**Problem.** In 0.6.0 no part of the code owned a query. The steps for its ID (reserve, vet repeats, hold, pin, check for a lapse, release) were written twice: in `gateway/pool.go` for REST and gRPC, and in `dispatch/reservation.go` for the Go client and the proxy.
Each copy had its own connections to the registrars, and its own estimate of how common repeats were. They had drifted apart: the same failure had two texts, and a lapse overruled `invalid` in one copy only.
The cell's record of a query held the ID's state too, so ending a query, freeing it and draining a cell each had to ask whether the registrars had answered.

Top K, two stages of ranking, a fallback model and shadow calls all put several calls under one ID. Each would have been written twice.

## The design

Package `ingress` has one `Stage` for each process, with one reserver. It stands between two interfaces.

| side | interface | who implements it |
| --- | --- | --- |
| the protocol | `Caller`: `Won`, `PinBy`, `Pinned`, `Respond` | `ingress.Conn` for the node protocol, and the gateway's pool for REST and gRPC |
| the scoring | `Call`: `Start`, `Defer`, `Refuse`, `Cancel`. It ends with `Query.End` | the cell, and the gateway's pool, which sends the rows to any cell |

`Stage.Admit` has the three gates in order: host, cell, ID. The cell imports no `registrar`, which the linter enforces.

One difference between the protocols is real, and `Caller` carries it. The Go client and the proxy follow the hold themselves, and drop a response that comes after it. So their responses may leave without a pin. A stock client takes whatever reaches it, so its response needs the pin, and its ID is held until its host has acknowledged the bytes.

**What stays outside the stage:**

- A Go client whose dispatcher is silent must end the query itself, so that logic stays in `route/doubt.go`. It wins the ID through another dispatcher's stage.
- A token becomes a tenant where the tenants' accounts are, in the cell and on the gateway's fronts. The stage is told the tenant.
- The outcomes are still counted by the cell, which the stage tells of any that it has overruled.

## Options

| option | result |
| --- | --- |
| The Go client's queries go through the gateway's pool, which already sent rows to cells without IDs | Not built. Each would be framed and parsed once more, and get a router's slot. A query of `peak` has about 12 µs in all |
| The cell calls a library of ID steps | Not built. The steps are written once, but their order still is twice, and the cell still knows IDs |
| The stage allocates its own record of each query | Not built. It needs a second pool, and its cache lines would be missed at the verdict, the result and the reply |
| **The stage calls the cell through an interface, and its record lives inside the cell's or the gateway's** | Chosen. There is no allocation, and one prefetch fetches both records |

A stock query still reaches even its own cell through the router and an in-memory pipe. A direct call there needs the router's balancing to count it, which belongs with several cells in one process.

**For pipelines,** the stage sees one `Call` and never looks inside it. A pipeline is a `Call` that starts others, and ends once. `Cancel` reaches it when the ID is lost. A shadow call is one whose end is ignored.

## What it cost

**Behaviour.** With the Go client, `sim faults` and `sim overload` at scale 0.01 gave the same report before and after, down to the number of turns. By gRPC the process has one reserver less. One simulated run each:

| scenario | in time before | after | registrars' writes a query before | after |
| --- | --- | --- | --- | --- |
| `peak --scale 0.05 --duration 15s --cores 3` | 73.9% | 76.6% | 0.106 | 0.092 |
| `overload --scale 0.02` | 77.1% | 77.1% | 0.115 | 0.107 |
| `bad-hosts --scale 0.02 --duration 40s` | 90.7% | 91.0% | 0.131 | 0.120 |

**CPU.** The host was shared and busy. Alternate runs of `BenchmarkReservedQuery` ranged from 8.7 to 17 µs on both sides, and three pairs of `bench peak --scale 0.03` gave the dispatchers 0.48 to 0.60 cores before, and 0.53 to 0.55 after. Neither could show 2%.
What could was to run both binaries at once on one core, so that they meet the same noise, and compare their CPU times. Each figure is the mean of eight such pairs, and two figures are two repeats.

| change | CPU of a query, with its router, worker and registrars |
| --- | --- |
| the stage, as first written | +1.8%, +2.5% |
| prefetching all of the cell's record before a reply is written | −1.8%, −2.0% |
| clearing less of the parsed query, and another order of fields | +0.9%; dropped |
| package `health` | +0.1% |
| packages `explain` and `tally` | −0.2% |

**Wrong guesses.** The interface calls and the clearing of structs looked like the cost. It was one lost prefetch. A profile had seemed to clear the writing of replies, since its share had not grown, but two profiles of a noisy host can't be compared so closely.

## Splitting the cell

Seven packages were then taken out of `dispatch`, one at a time. Go forbids import cycles, so none can reach the dispatcher, a query or a machine. Across the moves, eight scenarios with faults, noise, zones, tenants and gRPC gave the same JSON reports byte for byte. Those have no real model, so `blame` rests on the dispatcher's tests of failing models.

| package | what it decides or keeps | how it meets the cell |
| --- | --- | --- |
| `partition` | when a dispatcher that is cut off gives its machines up | facts in, advice out |
| `health` | paths, allowances, heartbeats, and which outliers to eject | times in, figures out |
| `blame` | a query's trial, a machine's record, a version's debut | events in. A trial asks the cell through an interface |
| `explain` | where a query's time went | ages in |
| `tally` | the counts for a summary | counts in |
| `buffer` | a query's rows and answer, and the count of their bytes | bytes in and out |
| `alarm` | the timing wheel | a callback |

A struct that is embedded counts as one field. The later figures include what other changes added meanwhile, such as the host's gate and the learning of curves.

| type | fields in 0.6.0 | methods | fields after | methods |
| --- | --- | --- | --- | --- |
| `dispatch.Dispatcher` | 43 | 129 | 39 | 118 |
| `dispatch.worker` | 27 | 124 | 25 | 126 |
| `dispatch.query` | 36 | 106 | 39 | 91 |
| `dispatch.client` | 32 | 36 | 15 | 26 |
| `gateway.pool` | 12 | 18 | 11 | 16 |
| `ingress.Stage` | | | 7 | 15 |
| `ingress.Query` | | | 13 | 11 |
| `ingress.Conn` | | | 14 | 22 |

`dispatch` went from 10,450 lines to 8,930. Its seven parts have 2,220, and `ingress` 960. So there is more code than before: interfaces, accessors and their comments outweigh the copy that was deleted.

**The three largest types are still large.** What moved was state and rules. What remains is mostly the code that acts on them: sending a retry, a hedge or a control needs the batch, the machine, the version and the query together.
An interface for that would have had about as many methods as it hid, so `blame` asks only the eight questions that a trial needs, and the sending stays in the cell.

**There is no package `cell`.** `dispatch` is now the cell, together with the code that starts it, tells clients of its capacity and reports to the leader. Those two still share `Dispatcher`. Parting them touches nearly every file, and admission was being rewritten at the same time.
