// Package pipeline runs the queries that need more than a model's scores: those that name a pipeline, and those that ask for their
// best products. The second kind is a pipeline of one stage. Any other query never enters this package.
//
// Its invariant is that a query ends once, however many calls it makes. To the ingress stage it is one call, so its ID covers them
// all, and no call has an ID of its own. Every protocol reaches a cell by a wire.Query, so they all get this one implementation.
//
//	caller ──► ingress stage ──► run ──1──► this dispatcher's cell     the whole list, with no copy and no hop
//	                              │ selects the best rows
//	                              └────2──► any cell, by a router      later stages, and a fallback
//
// Callers route a pipeline's query as they would one for its first model, so the first stage is usually scored where the rows arrive.
//
// # What is known of a query
//
// Nothing is inferred from a tensor's shape or from an answer. A pipeline's definition says whether it takes ranking queries or tensors, and which
// of those have a row for each product. So the number of products is known before any call, and every answer is checked against it.
// A stage gets its call in that one form, and a version that can't take that is unfit. See journal/what-a-pipeline-declares.md.
//
// # When a call has no scores
//
//  1. A later stage gets its rows with the best first, and says how few it would take. So a cell that is short of capacity shrinks K
//     as it cuts any list, before it refuses. A model that takes its queries whole is asked again with the fewest rows.
//  2. If it is refused, late or failed all the same, the fallback answers. See config.Pipeline.
//  3. Otherwise the query ends as the call did. So does one that a model calls invalid, since a fallback would hide the caller's mistake.
//
// run.go has those steps, list.go the query's length, timing.go each call's deadline, inputs.go its rows, and scores.go what is kept of its answer.
package pipeline
