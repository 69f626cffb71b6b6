package host

import (
	"bytes"
	"encoding/json"
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"larkspur/internal/base/node"
)

// Frames between an agent and its bench. The agent dials.
const (
	kindHello   byte = iota + 72 // agent: hello
	kindWelcome                  // bench: welcome
	kindBatch                    // either: a batch of requests or events
)

// windowBytes is how much a channel sends before it waits for the other end. A host's load generators all report their tallies
// when a run ends. Together those can outgrow a frame, which the bench would refuse each time that it was sent again.
const windowBytes = 4 << 20

// hello introduces an agent to a bench.
type hello struct {
	Session uint64 `json:"session"` // new each time that the agent starts
	Build   string `json:"build"`
	Profile
}

// Profile says what a host offers.
type Profile struct {
	Cores int `json:"cores"`
	// Roles are those that it runs; empty means all. Load generators have the role client.
	Roles []node.Role `json:"roles,omitempty"`
	Zone  Zone        `json:"zone,omitempty"`
}

// Zone is the zone of the catalog that a host stands in. A host that names none stands in for them all.
type Zone string

// Takes reports whether a node of a zone may run on a host in z. A node that is in no zone may run anywhere.
func (z Zone) Takes(zone string) bool { return z == "" || zone == "" || string(z) == zone }

// welcome answers a hello.
type welcome struct {
	Run uint64 `json:"run"`
	// Known says that this carries on from an earlier connection. Otherwise the agent must have nothing running.
	Known   bool   `json:"known,omitempty"`
	Refusal string `json:"refusal,omitempty"`
	// Later says that the refusal may pass. A host that lost power closed no connection, so it seems present for a while.
	Later bool `json:"later,omitempty"`
}

type batch[T any] struct {
	Sent  time.Duration `json:"sent"`  // on the sender's Clock
	Got   int           `json:"got"`   // how many items the sender has received
	First int           `json:"first"` // how many it sent before these
	Items []T           `json:"items,omitempty"`
	// Cargo has the length of each cargo. They follow the JSON and a newline, in their items' order.
	Cargo []int `json:"cargo,omitempty"`
}

// cargoes lists the bulk bytes that a batch's items send after its JSON. Inside JSON, a record's rows are read at only 90
// MB/s.
func (b *batch[T]) cargoes() (list []*[]byte) {
	for i := range b.Items {
		if item, ok := any(&b.Items[i]).(interface{ cargo() *[]byte }); ok && item.cargo() != nil {
			list = append(list, item.cargo())
		}
	}
	return list
}

func (b *batch[T]) send(conn node.Conn) {
	size := 0
	for _, cargo := range b.cargoes() {
		b.Cargo, size = append(b.Cargo, len(*cargo)), size+len(*cargo)
	}
	head, _ := json.Marshal(b) // items hold nothing that JSON can't
	body := append(append(conn.Reserve(kindBatch, len(head)+1+size, 0)[:0], head...), '\n')
	for _, cargo := range b.cargoes() {
		body = append(body, *cargo...)
	}
}

func (b *batch[T]) parse(body []byte) error {
	head, rest, _ := bytes.Cut(body, []byte{'\n'})
	if err := json.Unmarshal(head, b); err != nil {
		return err
	}
	for i, cargo := range b.cargoes() {
		if i >= len(b.Cargo) || b.Cargo[i] < 0 || b.Cargo[i] > len(rest) {
			return errors.New("a batch lacks some of its cargo")
		}
		*cargo, rest = bytes.Clone(rest[:b.Cargo[i]]), rest[b.Cargo[i]:]
	}
	return nil
}

// channel delivers each item once and in order, over one connection after another. Without it, the versions that a
// host's dispatchers used while the host was cut off would be missing from the record.
type channel[Out, In any] struct {
	conn     node.Conn // nil between connections
	unacked  []Out
	acked    int
	sent     int // of unacked, on this connection
	inFlight int // the bulk of those
	got      int
}

func (c *channel[Out, In]) attach(conn node.Conn) { c.conn, c.sent, c.inFlight = conn, 0, 0 }

func (c *channel[Out, In]) add(item Out) { c.unacked = append(c.unacked, item) }

// flush sends the new items that the window has room for. Unless always is set, it sends no empty batch.
func (c *channel[Out, In]) flush(always bool) {
	if c.conn == nil {
		return
	}
	first := c.sent
	for ; c.sent < len(c.unacked) && c.inFlight < windowBytes; c.sent++ {
		c.inFlight += bulkOf(&c.unacked[c.sent])
	}
	if always || c.sent > first {
		(&batch[Out]{Sent: Clock(), Got: c.got, First: c.acked + first, Items: c.unacked[first:c.sent]}).send(c.conn)
	}
}

// bulkOf returns the bytes of an item's parts that may be long.
func bulkOf[T any](item *T) int {
	if long, ok := any(item).(interface{ bulk() int }); ok {
		return long.bulk()
	}
	return 0
}

// receive returns a batch, without the items that were delivered before.
func (c *channel[Out, In]) receive(body []byte) (b batch[In], err error) {
	if err := b.parse(body); err != nil {
		return b, err
	}
	if n := min(b.Got-c.acked, len(c.unacked)); n > 0 {
		for i := range min(n, c.sent) {
			c.inFlight -= bulkOf(&c.unacked[i])
		}
		clear(c.unacked[:n])
		c.unacked, c.acked, c.sent = c.unacked[n:], c.acked+n, max(c.sent-n, 0)
	}
	b.Items = b.Items[min(max(c.got-b.First, 0), len(b.Items)):]
	c.got += len(b.Items)
	return b, nil
}

// Clock is a monotonic clock that every process on one host shares.
func Clock() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &t) // Linux always has this clock
	return time.Duration(t.Nano())
}

// LedgerClock is the clock of a cloud's ledger, which must carry on when the host boots again.
func LedgerClock() time.Duration { return time.Duration(time.Now().UnixNano()) }
