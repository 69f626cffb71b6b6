package dispatch

import (
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/ingress"
)

// cause is why a query ended as it did.
type cause uint8

const (
	undecided cause = iota
	scored
	backlog
	overShare
	noMachines
	noSuchVersion
	arrivedLate
	unmatched
	batchExpired
	batchFailed
	notRetried
	lostTwice
	withheld
	modelFailed
	rejected
	noResult
	refusedElsewhere
	lateElsewhere
	unread
	noRoom
	laterStage
	unordered
	firstCancelled // and those after it: see cancelled
)

// cancelled is the cause of a query whose outcome the ingress stage has overruled.
func cancelled(why ingress.Failure) cause { return firstCancelled + cause(why) }

// ending is what a cause means to the caller, and to the counts.
type ending struct {
	outcome wire.Outcome
	miss    wire.Miss // NoMiss if it is no miss, or if missCause must work it out from the hops' times
	text    []byte
}

func init() {
	for why := range ingress.Failures {
		causes[cancelled(why)] = ending{why.Outcome(), why.Miss(), why.Text()}
	}
}

var causes = [firstCancelled + cause(ingress.Failures)]ending{
	scored:           {wire.Predicted, wire.NoMiss, nil},
	backlog:          {wire.Overloaded, wire.MissBacklog, []byte("the queries ahead of it fill the time until its deadline")},
	overShare:        {wire.Overloaded, wire.MissBacklog, []byte("the machines are busy, and its sender has had its share of them")},
	noMachines:       {wire.Overloaded, wire.MissNoMachines, []byte("no machine is serving")},
	noSuchVersion:    {wire.Overloaded, wire.MissNoMachines, []byte("no machine of this cell runs the model version that it names")},
	arrivedLate:      {wire.DeadlineExceeded, wire.MissToDispatcher, []byte("it reached the dispatcher too late")},
	unmatched:        {wire.DeadlineExceeded, wire.NoMiss, []byte("no machine could finish it in time")},
	batchExpired:     {wire.DeadlineExceeded, wire.NoMiss, []byte("its machine could not start it in time")},
	batchFailed:      {wire.DeadlineExceeded, wire.NoMiss, []byte("the model failed on it")},
	notRetried:       {wire.DeadlineExceeded, wire.MissModelFailed, []byte("no machine could try it again in time")},
	lostTwice:        {wire.DeadlineExceeded, wire.MissModelFailed, []byte("two machines were lost while they ran it")},
	withheld:         {wire.DeadlineExceeded, wire.MissModelFailed, []byte("two machines have just been lost while they ran the same inputs")},
	modelFailed:      {wire.ModelError, wire.MissModelFailed, []byte("two model servers have lately gone down under the same inputs")},
	rejected:         {wire.Invalid, wire.NoMiss, []byte("the model rejected it")},
	noResult:         {wire.DeadlineExceeded, wire.NoMiss, []byte("its scores did not come in time")},
	refusedElsewhere: {wire.Overloaded, wire.MissOtherCell, []byte("the cell that it was passed to refused it")},
	lateElsewhere:    {wire.DeadlineExceeded, wire.MissOtherCell, []byte("the cell that it was passed to did not score it in time")},
	unread:           {wire.Overloaded, wire.MissDispatcherFull, []byte("too many answers wait to be read")},
	laterStage:       {wire.Overloaded, wire.MissBacklog, []byte("the machines of a later stage are busy")},
	unordered:        {wire.ModelError, wire.MissModelFailed, []byte("the model declares no inputs: give its workers their order with --ranking-inputs, or send its own tensors")},
	noRoom:           {wire.Overloaded, wire.MissDispatcherFull, []byte("this dispatcher holds as many queries as it can")},
}

func describeCause(c uint8) (wire.Outcome, []byte) { return causes[c].outcome, causes[c].text }

// causeOf names the end of a batch that has no scores.
func causeOf(end wire.BatchEnd) cause {
	switch end {
	case wire.Expired:
		return batchExpired
	case wire.Rejected:
		return rejected
	default:
		return batchFailed
	}
}
