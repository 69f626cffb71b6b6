package predlog

import (
	"strings"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/payload"
	"larkspur/internal/base/wire"
)

// entryBytes is about what an entry takes, beside its ID, its rows and its answer.
const entryBytes = 1 << 10

// The protocols.
const (
	Native = "native" // the Go client
	Proxy  = "proxy"  // a stock client, through a proxy
	GRPC   = "grpc"
	REST   = "rest"
)

// Query is what is known of a query as it arrives, beside its rows.
type Query struct {
	ID       string // empty by the node protocol, which carries only the Digest
	Digest   wire.Digest
	Protocol string
	Tenant   *config.Tenant // nil where none is declared
	Target   uint64         // its wire.Query.ModelVersion
	Arrived  time.Time      // when its deadline began to run
	Deadline time.Duration
}

// Entry is one sampled query. It has its own reference to every byte, so the caller may reuse what it has lent.
// It has one owner at a time: the protocol until Close, and then the writer. Respond and Close do nothing for nil.
type Entry struct {
	Query
	Rows wire.Kept
	// Snapshot is the configuration that was in use as it arrived.
	Snapshot *config.Snapshot
	// Reply is the response, without its body: see AppendBody. It began to leave after Latency.
	Reply   wire.Reply
	Latency time.Duration

	log  *Log
	body []payload.Ref
	// queryBytes and bodyBytes are its part of Log.held. isCut says that there was no room for the body.
	queryBytes, bodyBytes int
	isCut                 bool
}

// Open starts the entry of a query that is sampled. It returns nil if there is no room for one.
func (l *Log) Open(q Query, rows *wire.Rows) *Entry {
	bytes := entryBytes + len(q.ID)
	if !l.reserve(bytes + rows.PayloadBytes()) { // before anything is copied
		l.Count(config.Logged{NoMemory: 1})
		return nil
	}
	q.ID = strings.Clone(q.ID)
	e := &Entry{Query: q, Rows: rows.Keep(), Snapshot: l.snapshot.Load(), Reply: wire.Reply{Outcome: wire.Unavailable}, log: l}
	e.queryBytes = bytes + rows.PayloadBytes()
	// Rows that share a buffer keep all of it alive.
	if more := bytes + e.Rows.Footprint() - e.queryBytes; l.reserve(more) {
		e.queryBytes += more
		return e
	}
	e.Release()
	l.Count(config.Logged{NoMemory: 1})
	return nil
}

// Respond notes the outcome that is being written, in place of any before. The pieces are as in wire.Reply.Send.
func (e *Entry) Respond(latency time.Duration, r *wire.Reply, pieces ...payload.Ref) {
	if e == nil {
		return
	}
	e.releaseBody()
	e.Latency, e.Reply = latency, wire.Reply{Outcome: r.Outcome, Model: r.Model, Scored: r.Scored, Ranked: r.Ranked}
	if r.Outcome != wire.Predicted {
		return
	}
	e.keep(r.Buffer, r.Body)
	for _, piece := range pieces {
		e.keep(piece, piece.Bytes())
	}
}

// keep adds bytes to the body. The buffer is as in wire.KeepBytes.
func (e *Entry) keep(buffer payload.Ref, b []byte) {
	if e.isCut {
		return
	}
	kept := wire.KeepBytes(buffer, b)
	e.body = append(e.body, kept)
	if e.log.reserve(kept.Footprint()) {
		e.bodyBytes += kept.Footprint()
	} else {
		e.releaseBody()
		e.isCut = true
	}
}

// Close gives the entry to the writer, if its caller has been sent a response. It is the protocol's last use of the entry.
func (e *Entry) Close() {
	if e != nil {
		e.close()
	}
}

func (e *Entry) close() {
	switch l := e.log; {
	case !e.Reply.Outcome.IsResponse():
		e.Release()
	case e.isCut:
		e.Release()
		l.Count(config.Logged{NoMemory: 1})
	default:
		l.mu.Lock()
		l.ended = append(l.ended, e)
		l.mu.Unlock()
	}
}

// AppendBody appends the wire.Reply.Body of a prediction.
func (e *Entry) AppendBody(b []byte) []byte {
	for _, piece := range e.body {
		b = append(b, piece.Bytes()...)
	}
	return b
}

// Release gives the entry's memory back.
func (e *Entry) Release() {
	e.releaseBody()
	e.Rows.Release()
	e.log.held.Add(int64(-e.queryBytes))
	e.queryBytes = 0
}

func (e *Entry) releaseBody() {
	for i := range e.body {
		e.body[i].Release()
	}
	e.log.held.Add(int64(-e.bodyBytes))
	e.body, e.bodyBytes, e.isCut = e.body[:0], 0, false
}
