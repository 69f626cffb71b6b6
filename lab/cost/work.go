// Package cost says how much CPU time the work of an event loop takes, so that the simulator can charge for it.
//
// The model is linear: CPU time = Σ count(item) × price(item). The items are what can be counted from outside a role, at its
// sockets and its turns, so they stay the same when a role is rewritten. Real processes and simulated ones count the same items.
// tools/fitcosts fits the prices to the counts and the CPU time of real runs.
//
// The product must never import this package: it has to measure its costs, on whatever host it runs.
package cost

import (
	"encoding/json"
	"fmt"
	"slices"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
)

// Item is a kind of work.
type Item int

// The items.
const (
	Wake   Item = iota // the loop's thread has slept, and gets a core again
	Turn               // the loop polls its sockets, and runs its timers and hooks
	Read               // a system call that reads a socket
	Write              // a system call that writes one. On loopback that includes delivering the packet
	Byte               // read or written
	Frame              // of the nodes' own protocol, in or out
	Query              // that arrives as a frame, or the reply to one
	Call               // a request by REST or gRPC, whether it is answered or refused
	Batch              // sent to a worker, with its result
	Part               // one query's share of a batch
	Second             // for which a process lives: what its runtime and its other threads do whatever the load
	Items              // counts them
)

var itemNames = [Items]string{"wake", "turn", "read", "write", "byte", "frame", "query", "call", "batch", "part", "second"}

func (i Item) String() string { return itemNames[i] }

// Work has a number for each item: a count, or a count a second. In JSON it is an object, without the zeros.
type Work [Items]float64

// Add adds factor × other.
func (w *Work) Add(other *Work, factor float64) {
	for i := range w {
		w[i] += factor * other[i]
	}
}

// MarshalJSON implements json.Marshaler.
func (w Work) MarshalJSON() ([]byte, error) {
	byName := map[string]float64{}
	for i, n := range w {
		if n != 0 {
			byName[itemNames[i]] = n
		}
	}
	return json.Marshal(byName)
}

// UnmarshalJSON implements json.Unmarshaler.
func (w *Work) UnmarshalJSON(b []byte) error {
	var byName map[string]float64
	if err := json.Unmarshal(b, &byName); err != nil {
		return err
	}
	*w = Work{}
	for name, n := range byName {
		i := slices.Index(itemNames[:], name)
		if i < 0 {
			return fmt.Errorf("%q is no kind of work; the kinds are %v", name, itemNames)
		}
		w[i] = n
	}
	return nil
}

// Prices has the nanoseconds of CPU time that each item takes.
type Prices = Work

// Frames finds the queries, batches and parts in frames. The zero value is ready. It is not safe for concurrent use.
type Frames struct {
	batch  wire.Batch // kept for its capacity
	bundle wire.Bundle
}

// CarriesRows reports whether queries or batches pass between two roles. Other links give the kinds of frames other meanings.
func CarriesRows(a, b node.Role) bool {
	if b == node.Dispatcher {
		a, b = b, a
	}
	return a == node.Dispatcher && (b == node.Dispatcher || b == node.Client || b == node.Worker)
}

// Sent calls count for the items that a frame costs its sender, beyond the frame itself and its bytes.
func (f *Frames) Sent(from, to node.Role, kind byte, body []byte, count func(Item, int)) {
	// A bundled query costs its dispatcher about half as much as two frames of its own, and its client nearly as much.
	if kind == wire.KindBundle && from == node.Client && to == node.Dispatcher && f.bundle.Parse(body) == nil {
		count(Frame, f.bundle.Len())
	}
	if kind == wire.KindBatch && from == node.Dispatcher && to == node.Worker && f.batch.Parse(body) == nil {
		count(Batch, 1)
		count(Part, len(f.batch.Parts))
	}
}

// Received does the same for its receiver.
func (f *Frames) Received(from, to node.Role, kind byte, body []byte, count func(Item, int)) {
	if (kind == wire.KindQuery || kind == wire.KindReply) && CarriesRows(from, to) {
		count(Query, 1)
	}
	if refusals := (wire.Refusals{}); kind == wire.KindRefusals && to == node.Client && refusals.Parse(body) == nil {
		count(Frame, refusals.Tags.Len())
	}
	f.Sent(from, to, kind, body, count)
}
