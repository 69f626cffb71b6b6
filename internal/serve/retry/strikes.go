package retry

import (
	"bytes"
	"fmt"

	"larkspur/internal/base/wire"
)

// Failure is a call that held nothing but one query's rows, and failed on a server that then scored its trial batch.
type Failure struct {
	Strike wire.Strike // StrikeRejected or StrikeErred
	// AsSent says that the call held the whole query, in the shape that its caller gave it.
	AsSent bool
	// Retry says that the call was made because of an earlier Failure. The caller of Judge sees to it that the server then runs
	// nothing else, and that it is on another machine if the version has one.
	Retry  bool
	Reason []byte // the server's status and words
}

// Step is what becomes of a query after a Failure.
type Step int

// The steps.
const (
	Again      Step = iota // the same rows are tried again
	Whole                  // the query is tried as it was sent, and its slices no longer count
	Stale                  // the call was a copy from before the latest step, and proves nothing
	Invalid                // the query ends as wire.Invalid, if a machine that has rejected it is well
	ModelError             // the query ends as wire.ModelError
)

// Strikes is one query's failures. The zero value has none.
type Strikes struct {
	last  wire.Strike // against the query as it was sent
	any   bool
	whole bool   // only a Retry of the query as it was sent counts from now on
	first []byte // the first Failure's reason
}

// Told returns the Strikes of a query that another cell has passed on with one strike.
func Told(s wire.Strike) Strikes {
	if s == wire.StrikeRejectedTwice || s == wire.StrikeRejectedBySome {
		s = wire.StrikeRejected
	}
	return Strikes{last: s, any: true, whole: true}
}

// Any reports whether the query has had a Failure, and so may run only as a Retry.
func (s *Strikes) Any() bool { return s.any }

// Last returns the latest strike against the query as it was sent, if it has one.
func (s *Strikes) Last() wire.Strike { return s.last }

// Judge takes a failure, and says what to do next.
func (s *Strikes) Judge(f Failure) Step {
	if s.whole && (!f.Retry || !f.AsSent) {
		return Stale
	}
	if !s.any {
		s.any, s.first = true, bytes.Clone(f.Reason)
	}
	if !f.AsSent {
		// A model may refuse a sliver of a query that it takes whole, as a top-k over fewer than k rows does. But a whole query
		// is slow, so a failure that may be the machine's is first tried elsewhere as it is.
		if f.Strike == wire.StrikeErred && !f.Retry {
			return Again
		}
		s.whole = true
		return Whole
	}
	earlier := s.last
	s.last, s.whole = f.Strike, true
	switch {
	case earlier == wire.NoStrike:
		return Again
	case f.Strike == wire.StrikeErred:
		return ModelError
	case earlier == wire.StrikeRejected:
		return Invalid
	}
	return Again // one machine has erred, and only one has rejected it
}

// Explain returns the text for a caller, given the latest reason. It adds the first if that differs: a query that is too
// large as a whole may have had a slice refused for its real fault.
func (s *Strikes) Explain(latest []byte) []byte {
	if s.first == nil || bytes.Equal(s.first, latest) {
		return bytes.Clone(latest)
	}
	return fmt.Appendf(nil, "%s; and at first, %s", latest, s.first)
}
