// Package dispatch is the dispatcher role: it admits queries, has a policy match them to the machines of its cell,
// joins the results, and answers once. It keeps nothing on disk.
//
// Its invariant is that a query gets at most one reply, and that a response leaves only while its ID is held, unless
// the sender holds the ID itself or generated it. That is checked in the turn that writes the reply (writeReplies), and
// not when the scores come. A dispatcher that was paused between the two would otherwise answer an ID that another
// attempt has won since.
//
// # A query's life
//
//  1. client.go reads it, checks it, and works out its age from the client's clock.
//  2. admit opens it (query.go), and asks the registrars for its ID (reservation.go). Scoring doesn't usually wait for
//     their verdict.
//  3. place gives it to its version's policy (place.go, versions.go). If this cell has no machine or no room for it, it
//     may go to another (relay.go), be cut short (short.go), or be refused.
//  4. At the end of a turn the policy forms batches, which the sink sends (batch.go). One that is overdue is hedged
//     (hedge.go). One that fails is split or tried again (failure.go, lane.go).
//  5. Its last scores, its deadline or a failure end it, with a cause (cause.go).
//  6. Once the verdict is in too, its reply may wait a moment to share a write (reply.go).
//
// A query is reused only when nothing refers to it, which may be long after its reply: a batch that is late still holds
// its products. query.held counts those references, and query.release drops them.
//
// # Words
//
//   - A cell is one dispatcher and the machines attached to it. A worker is the process that runs one machine.
//   - A batch is one run of the model. It holds parts of one or more queries.
//   - A holding is one model version on one machine. A shared machine has several.
//   - A trip is the time that a batch and its result spend on the network, without the time at the worker.
//   - A turn is one pass of the event loop. A review is the adjustment of every protection, ten times a second.
//   - The weight is the load that the cell asks clients for: its capacity, in products a second.
//   - A query's ID is won when a majority of registrars has reserved it for this attempt.
package dispatch
