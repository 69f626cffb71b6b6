package client

import (
	"errors"
	"fmt"

	"larkspur/internal/base/wire"
)

// The ways in which a query can fail. Test for them with errors.Is.
var (
	// ErrOverloaded is a refusal: the pool couldn't have answered in time. The ID is used up, so a retry needs a new one.
	ErrOverloaded = errors.New("overloaded")
	// ErrDeadlineExceeded is a refusal: time ran out, or the query's dispatcher was lost. The ID is used up.
	ErrDeadlineExceeded = errors.New("deadline exceeded")
	// ErrDuplicate means that the ID was already used within IDWindow, or that another query with that ID gets the response.
	ErrDuplicate = errors.New("duplicate ID")
	// ErrUnavailable means that the query wasn't accepted. It may be sent again, with the same ID.
	ErrUnavailable = errors.New("unavailable")
	// ErrInvalid means that the query breaks a limit, or doesn't suit the model.
	ErrInvalid = errors.New("invalid")
	// ErrModel means that the model failed on the query, on two machines if there are two, and didn't blame the request.
	// The Error's Cause has the model server's status and reason. The ID is used up.
	ErrModel = errors.New("model error")
	// ErrClosed means that the client was closed before the query was sent.
	ErrClosed = errors.New("client closed")
)

var kinds = [wire.Outcomes]error{
	wire.Overloaded: ErrOverloaded, wire.DeadlineExceeded: ErrDeadlineExceeded, wire.Duplicate: ErrDuplicate,
	wire.Unavailable: ErrUnavailable, wire.Invalid: ErrInvalid, wire.ModelError: ErrModel,
}

// Error is a query's failure.
type Error struct {
	Kind       error // one of the Err values, or the error of the caller's context
	ID         string
	Cause      string // may be empty
	Dispatcher string // the one that it was sent to, if any
	// Local says that this library gave the outcome, and no dispatcher did.
	Local bool
}

func (e *Error) Error() string {
	text := fmt.Sprintf("%v: query %.*q", e.Kind, wire.MaxIDBytes, e.ID)
	if e.Cause != "" && e.Cause != e.Kind.Error() {
		text += ": " + e.Cause
	}
	return wire.ErrorText(text)
}

// Unwrap returns Kind.
func (e *Error) Unwrap() error { return e.Kind }
