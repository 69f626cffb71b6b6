package dispatch

import "larkspur/internal/wire"

// cause is why a query ended as it did.
type cause uint8

const (
	undecided cause = iota
	scored
	backlog
	noMachines
	noSuchVersion
	arrivedLate
	unmatched
	callExpired
	callFailed
	rejected
	noResult
	refusedElsewhere
	lateElsewhere
	seenBefore
	unclaimed
)

var causes = [...]struct {
	outcome wire.Outcome
	text    []byte
}{
	scored:           {wire.Predicted, nil},
	backlog:          {wire.Overloaded, []byte("the queries ahead of it fill the time until its deadline")},
	noMachines:       {wire.Overloaded, []byte("no machine is serving")},
	noSuchVersion:    {wire.Overloaded, []byte("no machine of this cell runs the model version that it names")},
	arrivedLate:      {wire.DeadlineExceeded, []byte("it reached the dispatcher too late")},
	unmatched:        {wire.DeadlineExceeded, []byte("no machine could finish it in time")},
	callExpired:      {wire.DeadlineExceeded, []byte("its machine could not start it in time")},
	callFailed:       {wire.DeadlineExceeded, []byte("the model failed on it")},
	rejected:         {wire.Invalid, []byte("the model rejected it")},
	noResult:         {wire.DeadlineExceeded, []byte("its scores did not come in time")},
	refusedElsewhere: {wire.Overloaded, []byte("the cell that it was passed to refused it")},
	lateElsewhere:    {wire.DeadlineExceeded, []byte("the cell that it was passed to did not score it in time")},
	seenBefore:       {wire.Duplicate, []byte("duplicate ID")},
	unclaimed:        {wire.Unavailable, []byte("no majority of registrars could say that its ID is new")},
}
