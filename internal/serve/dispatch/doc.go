// Package dispatch is the dispatcher role. It starts the process's ingress stage, which owns each query, and is itself the cell that
// scores them: it admits a query, has a policy match it to machines, and joins the results. It keeps nothing on disk.
//
// The cell knows no IDs. It ends each query once, with scores or with a cause, and package ingress decides whether and when
// that reaches the caller.
//
// # A query's life
//
//  1. The ingress stage reads it from a client's connection (client.go), and has the cell check and open it (open.go).
//  2. The stage starts it (call.go), usually without waiting for its ID.
//  3. place gives it to its version's policy (place.go, versions.go). If this cell has no machine or no room for it, it
//     may go to another (relay.go), be cut short (short.go), or be refused.
//  4. At the end of a turn the policy forms batches, which the sink sends (batch.go). One that is overdue is hedged
//     (hedge.go). One that fails is split or tried again (failure.go, lane.go).
//  5. Its last scores, its deadline or a failure end it, with a cause (cause.go).
//  6. Once its ID is won too, the stage writes its reply, and the cell counts its outcome (reply.go).
//
// A query is reused only when nothing refers to it, which may be long after its reply: a batch that is late still holds
// its products. query.held counts those references, and query.release drops them.
//
// # Parts
//
// The packages below this one hold state and rules that need no access to the cell: health (paths and heartbeats), blame (whose fault
// a model's failure is), partition (when to give the machines up), explain and tally (records and counts), buffer and alarm.
// The files here tell them what has happened, and act on what they say.
//
// # Words
//
//   - A cell is one dispatcher and the machines attached to it. A worker is the process that runs one machine.
//   - A batch is one run of the model. It holds parts of one or more queries.
//   - A holding is one model version on one machine. A shared machine has several.
//   - A trip is the time that a batch and its result spend on the network, without the time at the worker.
//   - A turn is one pass of the event loop. A review is the adjustment of every protection, ten times a second.
//   - The weight is the load that the cell asks clients for: its capacity, in products a second.
package dispatch
