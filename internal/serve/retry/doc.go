// Package retry has the rules for queries that a model server has failed on. Its invariant is that no query is judged on
// one machine's word: a query ends on the model's account only after two strikes, which come from two machines wherever
// its version has two. Until then it is tried again, apart from other queries.
//
//   - Strikes judges a query that fails on servers which stay up.
//   - Suspicion judges one that servers go down under, and Crashes remembers its content, since its caller may send it again.
//   - Sender prices a tenant's failures, so that they cost the others nothing.
//
// The package has no clock and does no I/O. Package dispatch feeds it the results of batches, and does what it says.
// journal/two-strikes.md has the options that lost.
package retry
