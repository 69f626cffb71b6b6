package wire

import (
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/payload"
)

// Outcome is how a query ended. Records store these numbers, so a new outcome goes at the end.
type Outcome uint8

// The outcomes.
const (
	Predicted Outcome = iota
	Overloaded
	DeadlineExceeded
	Duplicate
	Unavailable
	Invalid    // it breaks a limit, or the model has refused it with a status that blames the request
	ModelError // the model has failed on it in any other way
	Outcomes   // how many there are
)

// IsResponse reports whether the outcome spends the query's ID. An ID gets one such outcome at most.
func (o Outcome) IsResponse() bool { return o <= DeadlineExceeded || o == ModelError }

func (o Outcome) String() string {
	if o >= Outcomes {
		return "unknown"
	}
	return [...]string{"predicted", "overloaded", "deadline_exceeded", "duplicate", "unavailable", "invalid", "model_error"}[o]
}

// NoSuchModel begins the cause of a query that is Invalid for its ModelVersion.
const NoSuchModel = "the cluster serves no such model or version"

// Reply ends a query.
type Reply struct {
	Tag     uint64
	Version uint64 // of the configuration that the dispatcher was using
	Outcome Outcome
	Model   Model  // that gave the scores, or failed on the query. Otherwise it is zero.
	Body    []byte // a score for each row if Predicted, with the precision Model.Scores; otherwise the cause as text, or nothing
	// Scored is how many of the query's rows a short answer has scored, from the first on. With Ranked, it is how many rows
	// the Body has. It is 0 in any other reply.
	Scored int
	// Ranked is nil unless this is a prediction for a query that named a pipeline, or had a Top.
	Ranked *Ranked
	// Buffer is as in Rows, for Body.
	Buffer payload.Ref
}

const replyHeader = 19

// Send writes the reply, which may wait up to hold to share a write. The bytes of more arrive as the end of Body.
func (r *Reply) Send(c node.Conn, hold time.Duration, more ...payload.Ref) {
	body := r.Body
	if r.Outcome != Predicted && len(body) > MaxErrorBytes {
		body = []byte(ErrorText(string(body)))
	}
	header := replyHeader + r.Model.size()
	if r.Ranked != nil {
		header += r.Ranked.size()
	}
	size := header + len(body)
	for i := range more {
		size += more[i].Len()
	}
	d := node.Begin(c, KindReply, size, hold)
	b := d.Append(header)
	le.PutUint64(b, r.Tag)
	le.PutUint64(b[8:], r.Version)
	b[16] = byte(r.Outcome)
	le.PutUint16(b[17:], uint16(r.Scored))
	if rest := r.Model.put(b[replyHeader:]); r.Ranked != nil {
		b[16] |= replyIsRanked
		r.Ranked.put(rest)
	}
	appendBytes(&d, &r.Buffer, body)
	for i := range more {
		appendBytes(&d, &more[i], more[i].Bytes())
	}
}

// Borrow is as for Rows.
func (r *Reply) Borrow(c node.Conn) { r.Buffer = bufferOf(c, r.Body) }

// Parse reads a reply in place. Model and Ranked stay valid afterwards. A reply without Ranked allocates nothing if r last held the same model.
func (r *Reply) Parse(b []byte) (err error) {
	if len(b) < replyHeader || (Outcome(b[16]) >= Outcomes && b[16] != byte(Predicted)|replyIsRanked) {
		return ErrMalformed
	}
	r.Tag, r.Version, r.Outcome = le.Uint64(b), le.Uint64(b[8:]), Outcome(b[16]&^replyIsRanked)
	r.Scored, r.Buffer = int(le.Uint16(b[17:])), payload.Ref{}
	r.Body, err = r.Model.parse(b[replyHeader:])
	if b[16]&replyIsRanked != 0 && err == nil {
		r.Ranked, r.Body, err = parseRanked(r.Body, r.Scored, r.Ranked)
	} else {
		r.Ranked = nil
	}
	if r.Outcome != Predicted && len(r.Body) > MaxErrorBytes {
		return ErrMalformed
	}
	return err
}
