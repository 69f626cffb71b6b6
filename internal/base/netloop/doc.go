// Package netloop is node.Env on real sockets.
//
// Its invariant is that every callback runs on one goroutine, in turns, and that a turn's frames are all delivered
// before its timers fire. The first half spares the roles any locks. The second matters after a pause: a dispatcher
// that fired its timers first would take every worker for silent, while their results lay unread in its sockets.
//
// # A turn
//
//  1. A busy loop waits for its pace, so that one wake-up serves many frames (pace.go). Then it waits in epoll
//     (poller.go).
//  2. It reads each ready connection, up to an allowance, and gives the frames to their handlers (read.go, inflow.go).
//  3. It runs the functions that other goroutines have posted.
//  4. It fires the timers that are due, and then the hooks of EachTurn.
//  5. It writes each connection that has frames due (write.go). A frame that was given a hold may wait for a later
//     turn, and share a write with others.
//
// Small frames cost one read and one write for each ready connection in a turn, on the loop's goroutine. Large ones
// land in buffers of their own and leave by reference, and the loop shares their reads, writes and TLS with its crew,
// on the process's other cores (crew.go). A dispatcher's loop that is short of time gives the crew its small writes too
// (turns.Strain). Dials and handshakes run on goroutines of their own, which hand the finished
// socket to the loop (connect.go, link.go).
//
// journal/transport.md has the designs that were tried.
package netloop
