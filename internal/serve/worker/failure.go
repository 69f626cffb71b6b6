package worker

import (
	"errors"
	"fmt"

	"larkspur/internal/base/wire"
)

// ErrRejected marks an error that blames a job's content. Its batch ends as wire.Rejected.
var ErrRejected = errors.New("the model rejected it")

// Failure is the error of a job that says how its batch ends. Any other error but ErrRejected ends it as wire.Failed.
type Failure struct {
	End                     wire.BatchEnd
	Reshaped, HungUp, Unfit bool // as in wire.Result
	Cause                   error
}

// Fail returns the error of a job that ends in that way.
func Fail(end wire.BatchEnd, cause error) error { return &Failure{End: end, Cause: cause} }

// Error is what the callers of the job's queries may be told.
func (f *Failure) Error() string {
	switch f.End {
	case wire.Unsent:
		return fmt.Sprint("the model server was down before the call: ", f.Cause)
	case wire.Crashed, wire.Stalled, wire.TurnedAway:
		return fmt.Sprint("the model server went down during the call: ", f.Cause)
	default:
		return fmt.Sprint(f.Cause)
	}
}

func (f *Failure) Unwrap() error { return f.Cause }

// FailureOf returns any error of a job as a Failure.
func FailureOf(err error) *Failure {
	if f, ok := errors.AsType[*Failure](err); ok {
		return f
	}
	if errors.Is(err, ErrRejected) {
		return &Failure{End: wire.Rejected, Cause: err}
	}
	return &Failure{End: wire.Failed, Cause: err}
}
