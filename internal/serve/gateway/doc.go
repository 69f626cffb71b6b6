// Package gateway serves the Open Inference Protocol, over REST and gRPC, from inside a dispatcher's process.
//
// Its invariant is that a response to a query with an ID leaves only while the registrars hold that ID for it. Its
// callers are stock clients, which know nothing of the registrars and retry as they please. So a refusal for load that
// comes before the ID is won is "unavailable", which invites a retry, and never "overloaded", which is a response.
//
// # The life of a query
//
//  1. A listener accepts the connection, unless the door turns it away in a storm, and gives it to a front (conn.go,
//     door.go).
//  2. The front checks the caller's token, finds memory for the call, and reads its body into a Job (call.go,
//     intake.go, meter.go).
//  3. It decodes the body, or has a goroutine decode a large one. If it has no CPU to spare, it reads little more than
//     the ID, and the job is shed (infer.go, shed.go).
//  4. Once in a turn, the front passes its jobs to the backend's loop. There the forwarder works out how long ago each
//     can have been sent (front.go, forwarder.go, dating.go).
//  5. The Backend ends the job. A dispatcher's backend gives it to the process's ingress stage, which holds the result
//     back until the ID is won (pool.go, pooled.go). It prefers the dispatcher's own cell, but any gateway serves the whole pool.
//  6. The job returns to its front, which writes the answer (outcome.go, answer.go).
//  7. The ID stays held until the caller's host has acknowledged the answer. If the hold lapses first, the answer is
//     dropped (outbound.go).
//
// # Goroutines
//
// A Job has one owner at a time: its front, a decoder or the backend's loop. So it has no lock. What the fronts share,
// such as the State and the counts of memory, is in Gateway, and is safe on any goroutine.
//
// The gateway takes its clock, loops, goroutines and sockets from a process.Process, so the simulator runs this same code in virtual
// time. Don't use time.Now, a go statement or a blocking channel operation here, and don't let a map's order decide what is written.
package gateway
