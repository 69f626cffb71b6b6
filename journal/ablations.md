# Switching off each mechanism of a cell

## The problem

A cell had gathered many small rules, each added for one failure. With [one fair queue](one-fair-queue.md) in front of the policy, some might have nothing left to do.

## The method

Each rule got a temporary switch. It was played in the simulator, with the fair queue, on the runs that could show it: ten with shared machines, nine overloads and mixes of one model, and 36 floods by a tenant. The tests of `flow` and the simulator's were played with several switched off together.
**Each run has one seed,** so a difference of a few tenths of a point means nothing.

## Deleted

| mechanism | without it |
| --- | --- |
| yielding: a flooded version's later deadline | The worst calm model had 97.6%, against 95.8% with a delay of a fifth of the deadline. Nothing else moved |
| yielding: its own room, lead, excess and harmless share; `Spare`; `excess`; the ramp and leeway of short answers | The fair queue replaces them |
| a flooded rival's work goes last in the others' plans | 20 overloaded models had 99.5% answered, against 99.2%, and kept `2.shorten-first`. The worst of 30 models on a few accelerators had 97.7%, against 98.7% |
| the spare share's feedback | A fixed share of 0.35 left a calm tenant 99.3 to 99.4% beside queries that fill the cell, and 0.5 left it 99.8%. The feedback gave 99.5%. It is now 0.4 |
| room aside for patient queries; the margin while lending | With these and three others off, 3 of 36 floods broke a clause, against 5 |
| a shared version's demand, told as if its weight were its rating | Nothing moved. Of the bytes, 0.33% and 1.1% crossed zones, against 0.33% and 1.5% |

## Kept

| mechanism | without it |
| --- | --- |
| patience | `overload` has 72.4% in time, against 77.2%, and breaks `2.goodput` and `2.shedding` |
| wariness | `2.shedding` has 98.9%, 97.8% and 98.5% in `overload-stalls`, `overload-noisy` and `bad-hosts` |
| express | A rare urgent class has 85% in time |
| chance | 0.87% and 2.8% of the bytes cross zones, against 0.33% and 1.5% |
| a small cell's lull | Two small pools are rated 7% and 21% lower |
| tiers | Three tests of short deadlines among long batches fail. The nine runs don't move |
| rush | The test of a step from no load fails. The nine runs don't move |
| padding a borrowed query's plan, with patient queries' short batches | A calm tenant has 84% beside queries that fill the cell |
| guarding favored queries from urgent ones | A calm tenant has 94% beside small urgent queries. None of the 36 floods showed that |
| a short queue for borrowed work in a large cell | An urgent flood had 92.9% of what was admitted in time, against 98.6%. None of the 36 floods showed that either |
| refusing behind a stale queue on shared machines | 30 models on a few accelerators have 99.7% in time, against 99.9%, and break two more clauses |

## Not decided

These three stay, though the nine runs didn't need them. Those runs are too few, as the guard shows.

| mechanism | without it |
| --- | --- |
| refusing a query that a stall has held up | `overload-stalls` has 49.7% of its products in time, against 50.0% |
| one limit for all classes in an overload | `mixed` at 1.5 times its rating has 81.7% of its queries in time, against 73.4%, with the same products |
| trying a query that an idle cell's profiles allow | Nothing moved |

`one-fair-queue-before.patch` has the code of all that was deleted.
