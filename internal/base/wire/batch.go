package wire

import (
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/payload"
)

// Hello introduces a worker. Its name is the connection's peer name.
type Hello struct {
	// Type is the machine's type in the catalog.
	Type  string `json:"type"`
	Model Model  `json:"model"` // that scores every batch on this connection
	// Config is the Model's.
	Config SoleConfig `json:"config,omitzero"`
	// Compares says that the worker takes KindCompare.
	Compares bool `json:"compares,omitempty"`
	// Shared says that the machine holds whichever versions an Order names. Its Model then says only whether they are Real.
	Shared bool `json:"shared,omitempty"`
	// Ordered says that such a machine has had an Order.
	Ordered bool `json:"ordered,omitempty"`
	// LargestBatch, unless it is 0, is the most products that it takes in a batch, whatever the catalog says by now.
	LargestBatch int `json:"largest_call,omitempty"`
	// Described says that only the worker's own catalog names its version: no order, flag or server does.
	Described bool `json:"described,omitempty"`
	// Own marks a machine that the operator started, and that no cloud bills.
	Own bool `json:"own,omitempty"`
	// Insist says that every dispatcher has rejected the worker, so any that isn't stopping should take it.
	Insist bool `json:"insist,omitempty"`
	// Evicted says that its dispatcher can't use it and the others have rejected it, so even a slow one should take it.
	Evicted bool `json:"evicted,omitempty"`
	// Settled says that it has a dispatcher, and is only asking a better one.
	Settled bool `json:"settled,omitempty"`
	// Membership is the version of the membership that it has. It is sent only later ones, or another Cluster's.
	Membership uint64 `json:"membership,omitempty"`
	Cluster    string `json:"cluster,omitempty"`
}

// Move is a dispatcher's request that a worker attach elsewhere, and says how urgent that is.
type Move byte

// The moves, weakest first.
const (
	Stay  Move = iota // an earlier request is withdrawn
	Offer             // it would be of more use elsewhere
	Evict             // it is of no use here
)

// Notes are what a dispatcher has learned about a machine: its speed, noise and credit. The worker keeps the latest for
// its next dispatcher, and doesn't read them.
type Notes [16]byte

// Attach hands a worker to a dispatcher.
type Attach struct {
	Now time.Duration `json:"now"` // on the worker's clock
	// Notes came with the latest batch, NotesAge ago. They are zero on a worker that has had no batch.
	Notes    Notes         `json:"notes"`
	NotesAge time.Duration `json:"notes_age"`
	// Running lists the batches that an earlier dispatcher left unfinished, oldest first.
	Running []Running `json:"running,omitempty"`
	// Warned is the time left until the machine is reclaimed, or 0.
	Warned time.Duration `json:"warned,omitempty"`
	// Holdings is zero unless the machine is shared.
	Holdings Holdings `json:"holdings,omitzero"`
}

// Running is an unfinished batch.
type Running struct {
	Products int           `json:"products"`
	For      time.Duration `json:"for"` // since it started; 0 if it waits for a slot
}

// Batch is one run of the model.
type Batch struct {
	// ID comes back in the Result.
	ID         uint64
	Version    uint64        // the Model.Key of the version that must score it, or 0 on a machine that isn't shared
	Sent       time.Duration // on the dispatcher's clock
	StartBy    time.Duration // likewise. The worker doesn't start it later, and answers Expired.
	FlushDelay time.Duration // how long its result may wait for those of the other slots
	Notes      Notes
	Unsplit    bool // every part is a whole query
	// Alone says that the server must run nothing else meanwhile. Another batch can crash it, take its memory, or be merged with
	// this one there, and this batch's failure may end its query.
	Alone bool
	// Control says that the batch only tests the server. The worker changes its rows slightly, so that no cache can have their scores.
	// If it can't, it answers Expired.
	Control bool
	// Parts are slices of queries. The Result has their scores in this order.
	Parts []Rows
}

const batchHeader = 58

// Send writes the batch.
func (c *Batch) Send(conn node.Conn) {
	size := batchHeader
	for i := range c.Parts {
		size += c.Parts[i].size()
	}
	d := node.Begin(conn, KindBatch, size, 0)
	b := d.Append(batchHeader)
	le.PutUint64(b, c.ID)
	putTime(b[8:], c.Sent)
	putTime(b[16:], c.StartBy)
	putTime(b[24:], c.FlushDelay)
	copy(b[32:], c.Notes[:])
	b[48], b[49] = flag(c.Unsplit), flag(c.Alone)|flag(c.Control)<<1
	le.PutUint64(b[50:], c.Version)
	appendParts(&d, c.Parts)
}

// Parse reads a batch in place, reusing Parts.
func (c *Batch) Parse(b []byte) (err error) {
	if len(b) < batchHeader || b[48] > 1 || b[49] > 3 {
		return ErrMalformed
	}
	*c = Batch{
		ID: le.Uint64(b), Sent: getTime(b[8:]), StartBy: getTime(b[16:]), FlushDelay: getTime(b[24:]), Notes: Notes(b[32:48]),
		Unsplit: b[48] == 1, Alone: b[49]&1 != 0, Control: b[49]&2 != 0, Version: le.Uint64(b[50:]), Parts: c.Parts[:0],
	}
	from := reader{piece: b[batchHeader:]}
	if from.left() > 0 {
		c.Parts, err = parseParts(&from, c.Parts, node.MaxFrame)
	}
	if from.left() > 0 {
		return ErrMalformed
	}
	return err
}

// BatchEnd is how a batch ended.
type BatchEnd uint8

// The ends of a batch.
const (
	Scored  BatchEnd = iota
	Expired          // it was never started
	Failed           // the fault is the machine's, so the same batch may succeed on another

	// After these the server is still well, so the batch's content may be the cause.
	Rejected // with a status that blames the request
	Erred    // in any other way

	// After these the server is down, and the worker leaves the pool.
	Unsent     // it was down before the call
	Crashed    // it went down during the call
	Stalled    // it has stopped answering, and may only be busy with the batch
	TurnedAway // it says 503 and isn't ready: it may be draining, or a proxy may be saying that for it
)

// Result ends a batch.
type Result struct {
	ID                         uint64
	Version                    uint64        // as in Batch, of the version that ran it
	Arrived, Started, Finished time.Duration // on the worker's clock
	FlushWait                  time.Duration // how long it then waited for other results
	End                        BatchEnd
	Reshaped                   bool   // the model didn't get the batch's one part in one call and in its own shape
	HungUp                     bool   // if Erred: the server closed the connection during the call, as one does that crashes and is back at once
	Unfit                      bool   // if Rejected: the worker made no call, since the rows don't fit the model's declared inputs
	Naming                     Naming // if Scored
	Body                       []byte // every part's scores in order if Scored; otherwise the cause as text, or nothing
	// Buffer is as in Rows, for Body.
	Buffer payload.Ref
}

const resultHeader = 50

// Send writes the result.
func (r *Result) Send(c node.Conn) {
	d := node.Begin(c, KindResult, resultHeader+len(r.Body), 0)
	b := d.Append(resultHeader)
	le.PutUint64(b, r.ID)
	putTime(b[8:], r.Arrived)
	putTime(b[16:], r.Started)
	putTime(b[24:], r.Finished)
	putTime(b[32:], r.FlushWait)
	b[40], b[41] = byte(r.End), flag(r.Reshaped)|flag(r.HungUp)<<1|flag(r.Unfit)<<2|byte(r.Naming)<<3
	le.PutUint64(b[42:], r.Version)
	appendBytes(&d, &r.Buffer, r.Body)
}

// Borrow is as for Rows.
func (r *Result) Borrow(c node.Conn) { r.Buffer = bufferOf(c, r.Body) }

// Parse reads a result in place.
func (r *Result) Parse(b []byte) error {
	if len(b) < resultHeader || BatchEnd(b[40]) > TurnedAway || Naming(b[41]>>3) > Unnamed {
		return ErrMalformed
	}
	*r = Result{
		ID: le.Uint64(b), Arrived: getTime(b[8:]), Started: getTime(b[16:]), Finished: getTime(b[24:]), FlushWait: getTime(b[32:]),
		End: BatchEnd(b[40]), Reshaped: b[41]&1 == 1, HungUp: b[41]&2 != 0, Unfit: b[41]&4 != 0, Naming: Naming(b[41] >> 3),
		Version: le.Uint64(b[42:]), Body: b[resultHeader:],
	}
	return nil
}

// SendHeartbeat writes a frame that holds one time: the sender's clock, or in KindWarn the time left.
func SendHeartbeat(c node.Conn, kind byte, t time.Duration) { putTime(c.Reserve(kind, 8, 0), t) }

// ParseHeartbeat reads such a frame.
func ParseHeartbeat(b []byte) (time.Duration, error) {
	if len(b) != 8 {
		return 0, ErrMalformed
	}
	return getTime(b), nil
}
