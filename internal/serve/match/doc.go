// Package match holds what every matching policy works with: the queries that wait, and a prediction of each machine in
// one cell. A cell is one dispatcher and the machines attached to it. A batch is one run of the model.
//
// Its invariant is that nothing here or in a policy does I/O or reads a clock. So the planner can rate a pool by
// running the very policy that will serve on it, in virtual time.
//
// A policy decides which products go into which batch, on which machine, and when. Whoever runs it goes round this
// loop:
//
//  1. It offers each new query to Policy.Admit, and refuses the query if that returns false.
//  2. It calls Policy.Match after anything has changed, or when the time that Match last returned has come.
//  3. Match hands batches to the Sink, which books each on its Machine and sends it. What can no longer be in time is
//     dropped.
//  4. When a result comes, it calls Machine.Finish, which corrects the prediction, and then Policy.Freed.
//  5. If a batch is lost, its parts go back through Policy.Retry.
//
// Package flow has the default policy, and lab/policies those that it is compared with.
package match
