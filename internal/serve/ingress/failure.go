package ingress

import (
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/registrar"
)

// Failure is why a query may have no response. It overrules whatever the host and the cell have decided.
type Failure uint8

// The failures.
const (
	NoFailure Failure = iota
	Duplicate         // another attempt has the ID
	NoVerdict         // too few registrars answered in time
	NoRoom            // its sender has had its share of the registrars' memory
	Lapsed            // the ID was won, but could not be held until the response left
	Used              // the ID is among the old ones, which the registrars know only by their fingerprints
	Untimely          // the time in the ID is too early or too late
	Failures          // how many there are
)

var failureOf = [...]Failure{
	registrar.Duplicate: Duplicate, registrar.Unknown: NoVerdict, registrar.NoRoom: NoRoom, registrar.Used: Used, registrar.Untimely: Untimely,
}

var failureTexts = [...][]byte{
	Duplicate: []byte("duplicate ID"),
	NoVerdict: []byte("too few registrars answered in time to tell whether the ID is new"),
	NoRoom:    []byte(registrar.CauseNoRoom),
	Lapsed:    []byte("its ID could not be held until its answer, so another attempt may have it"),
	Used:      []byte(registrar.CauseUsed),
	Untimely:  []byte(registrar.CauseUntimely),
}

// Outcome is what the caller gets. It is never a response.
func (f Failure) Outcome() wire.Outcome {
	if f == Duplicate {
		return wire.Duplicate
	}
	return wire.Unavailable
}

// Miss is the cause that the query counts under among those that were missed. A repeat is owed no answer.
func (f Failure) Miss() wire.Miss {
	if f == Duplicate || f == Used {
		return wire.NoMiss
	}
	return wire.MissID
}

// Text explains the outcome to the caller. It must not be changed.
func (f Failure) Text() []byte { return failureTexts[f] }
