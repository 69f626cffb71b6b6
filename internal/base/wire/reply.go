package wire

import (
	"time"

	"larkspur/internal/base/node"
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
}

const replyHeader = 17

// Send writes the reply, which may wait up to hold to share a write.
func (r *Reply) Send(c node.Conn, hold time.Duration) {
	body := r.Body
	if r.Outcome != Predicted && len(body) > MaxErrorBytes {
		body = []byte(ErrorText(string(body)))
	}
	b := c.Reserve(KindReply, replyHeader+r.Model.size()+len(body), hold)
	le.PutUint64(b, r.Tag)
	le.PutUint64(b[8:], r.Version)
	b[16] = byte(r.Outcome)
	copy(r.Model.put(b[replyHeader:]), body)
}

// Parse reads a reply in place. Model stays valid afterwards. It allocates nothing if r last held the same model.
func (r *Reply) Parse(b []byte) (err error) {
	if len(b) < replyHeader || Outcome(b[16]) >= Outcomes {
		return ErrMalformed
	}
	r.Tag, r.Version, r.Outcome = le.Uint64(b), le.Uint64(b[8:]), Outcome(b[16])
	r.Body, err = r.Model.parse(b[replyHeader:])
	return err
}
