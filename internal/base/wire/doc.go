// Package wire encodes the frames on a query's path: client to dispatcher, and dispatcher to worker.
//
// Its invariant is that parsing copies no payload and trusts no length. What Parse returns points into the frame, and
// is valid only while that is. A caller that needs it for longer uses Rows.Keep or KeepBytes. A frame whose lengths
// don't fit is ErrMalformed.
//
// Frames sent for every query or batch are fixed little-endian layouts. The rare ones are JSON. The nodes' clocks don't
// agree, so each time in a frame says whose clock it is on.
//
// A client may send one query ID several times, and each sending is an attempt. An attempt wins the ID when a majority
// of the registrars has reserved it for that attempt. Only the winner gets a response.
//
// # Between a client and a dispatcher
//
//  1. The client sends a Ping, and gets a Status. The dispatcher can now map the client's clock onto its own, and so
//     tell a query's age. The pings go on, and their answers bring the cell's weight.
//  2. The client sends each Query under a tag of its own. Its Reply has the same tag, and replies come in any order.
//  3. If a dispatcher falls silent, the client sends another a Reservation for each of its open queries. The Verdict
//     says whether the client may end that query itself.
//
// # Between a worker and a dispatcher
//
//  1. The worker dials and sends a Hello, which is welcomed or rejected.
//  2. It sends Attach, and from then on takes batches from this dispatcher alone.
//  3. Each Batch is answered by one Result with the same ID. Heartbeats fill the silences.
//  4. To move, the worker sends KindLeave. KindRelease then tells it that no more batches will come.
package wire
