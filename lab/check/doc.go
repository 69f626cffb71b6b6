// Package check judges a run against the four promises.
//
// Its invariant is that a verdict follows from the run's record alone. It asks nothing of a live cluster, so simulated
// and real runs are judged by the same code. It takes a pool's limit from the planner, but has its own figures for what
// is owed, so that the planner can't excuse itself.
//
// docs/promises.md gives each clause and its exact edges. In short:
//
//  1. Each query ID gets one response, and a right one.
//  2. At or below the rating, 99% of the queries are in time.
//  3. The cluster acts only on saved versions of the configuration, in order.
//  4. The ledger stays within the budget.
//
// # From rows to a verdict
//
// A row is the record of how one query ended. Rows stream into a Tally, one for each load generator, which counts them
// in buckets of time and keeps few of them whole. So a tally's size doesn't grow with the load, and tallies that were
// made apart can be added.
//
// Judge reads their sum together with the run's facts: its versions, rentals and faults. From those it first works out
// three things:
//
//   - which version was in force when (history.go),
//   - which nodes could reach each other (reach.go),
//   - which machines could have served (fleet.go).
//
// Most clauses are then arithmetic on sets of time (spans.go): when the clause was broken, less when it was excused. A
// fault excuses the misses of one Window. The hosts' clocks may differ by the run's ClockError, and clauses allow for
// that.
//
// A run that shows nothing, as when its generator fell behind, is invalid. That is neither a pass nor a violation.
package check
