// Package plan chooses a pool of machines and rates it, from profiles alone.
//
// Its invariant is that a plan rents nothing beyond the budget and the quotas, and that its rating rests on a rehearsal.
// Arithmetic only proposes, since it can't see queues. A rehearsal is a short simulation of the real policy on one
// cell.
//
// Every function is deterministic and safe for concurrent use.
//
// # Words
//
//   - A pool's limit is the most queries a second that any policy could serve on it, by arithmetic.
//   - Its rating is the load that it promises to serve with 99% in time, in every window of 10 s. That is "the
//     promise".
//   - Its efficiency is the share of its limit that it holds in rehearsal.
//   - A baseline is a policy that is kept for comparison, such as KAIROS.
//   - The type model is a linear estimate of a pool's capacity. It has nothing to do with the models that workers run.
//
// # The life of a plan
//
//  1. Solve checks that some pool could serve the workload, and settles the dispatchers if they must come first
//     (solve.go, check.go).
//  2. A method proposes a mix of types: the cheapest whose estimate meets a target, or the strongest within the budget.
//     That is an integer programme over what the market offers (method.go, model.go, market.go).
//  3. The mix is cut into cells, and one is rehearsed. The rating is what it held, less an allowance for slow machines
//     and uneven cells (rating.go).
//  4. The gap between estimate and rating corrects the target, and steps 2 and 3 repeat. If the first method's mix
//     rehearses poorly, others are tried.
//  5. For a demand that is met, the pool is spread over types and insured against reclaims (insure.go).
//  6. Its machines are given zones (zones.go, deal.go, lostzone.go), and the result is described as a Plan.
package plan
