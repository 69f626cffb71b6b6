// Package controller is the controller role. It joins the replicated configuration (package store) to a leader that keeps the
// pool true to it.
//
// Its invariant is that nothing is rented, released or promised before a version that says so is saved, within the budget.
//
// # A leader's round
//
// The leader works in rounds (leader.go), and each round saves at most one version. A round serves either one operator's edit
// (queue.go, package edits) or the leader's own work, in which it:
//
//  1. notes what the dispatchers (package presence) and the cloud (package ledger) say of each machine, and moves the machines
//     on in their lives (package fleet);
//  2. reads what the traffic has done (gauges.go, package watch).
//
// Either kind of round then:
//
//  1. divides the budget among the pools (stakes.go, package budget);
//  2. has each pool choose and rate its machines (pools.go, package pool);
//  3. moves the model versions' weights (rollout.go, package rollout), and their copies on shared machines (placing.go);
//  4. saves all that as one change (package consensus);
//  5. sends the new version to the dispatchers (link.go), and calls the cloud (package ledger).
//
// None of those packages can reach the leader. The ledger and the editor see it through small interfaces (keeper.go, host.go).
// After a majority of controllers has restarted, a roll call (rollcall.go) comes before the first round.
//
// # Words
//
//   - A version is one saved state of the configuration. A draft is the next version, while a round works on it. A model's
//     versions are ModelVersions in the code.
//   - The pool is the rented machines. The target is the pool that the planner wants. The demand is the load to rent
//     for.
//   - A pool's limit is its throughput by arithmetic on its profiles. Its rating is the load that it promises to answer
//     in time, found by a rehearsal: a short simulation of the real policy. Its efficiency is the rating ÷ the limit.
//   - The reserve is capacity that the rating leaves out, so that queries stay in time on hosts that stall.
//   - A notice is the cloud's warning that it will reclaim a machine, which is then warned.
//   - The ledger is what the cloud bills. An orphan is a machine that is on the ledger and in no saved pool.
package controller
