package blame

import (
	"slices"
	"time"

	"larkspur/internal/base/wire"
)

// LeastWitnesses is how many machines must reject a query before it is called invalid. mostWitnesses bounds the calls that it takes
// in one cell while none of them can be shown to be well.
const LeastWitnesses, mostWitnesses = 3, 5

// A full hearing asks mostWitnesses machines even if fewer would do. Witnesses that reject only a few good queries pass for well, and only
// another machine's word can show them up, which then protects the later queries too. A version holds one every hearingEvery, and up to
// hearingBurst at once, which bounds what bad queries cost.
const hearingEvery, hearingBurst = time.Second, 4

// Hearings rations one version's full hearings.
type Hearings struct {
	paidAt time.Duration // when those so far are within the ration
}

func (h *Hearings) take(now time.Duration) bool {
	if h.paidAt-now > (hearingBurst-1)*hearingEvery {
		return false
	}
	h.paidAt = max(h.paidAt, now) + hearingEvery
	return true
}

// Witness is a machine that has rejected a query, alone and as it was sent.
type Witness struct {
	Name   string
	Record *Record // the machine's, for the query's version
	Since  uint64  // the ID of the cell's latest batch at that time
	Unfit  bool    // as in wire.Result. The server had no part in such a rejection, so it needs no control.
	// Owner belongs to the cell, which finds the machine by it.
	Owner any
}

// HasHadControl reports whether a control has ended that was sent after the rejection.
func (x Witness) HasHadControl() bool { return x.Record.lastControl > x.Since }

func (x Witness) isWell() bool {
	return x.Unfit || (x.HasHadControl() && x.Record.controlEnd == wire.Scored)
}

// takesNoControl reports whether the worker has found nothing in the control that it could change.
func (x Witness) takesNoControl() bool {
	return x.HasHadControl() && x.Record.controlEnd == wire.Expired
}

// witnessesElsewhere is the least number of machines that have rejected a query which comes with each strike.
var witnessesElsewhere = map[wire.Strike]int{wire.StrikeRejected: 1, wire.StrikeRejectedBySome: 1, wire.StrikeRejectedTwice: 2}

// Trial is the evidence against one query.
//
// Machines fall sick together, as when a store that they share fails, so two rejections only accuse a query. It is invalid only if
// both of these hold, and is otherwise a model error:
//
//   - It has LeastWitnesses, or its version is known to have no other machine.
//   - One of them has since scored a control (see Specimen), which shows that it is well.
//
// Until then the query goes to one machine after another, since any of them may score it. See journal/two-strikes.md.
type Trial struct {
	Inherited   wire.Strike // what it came with from another cell
	Witnesses   []Witness   // in this cell
	fullHearing bool
}

// HasWitness reports whether the machine of that name is one, though it may have attached again since.
func (t *Trial) HasWitness(name string) bool {
	return slices.ContainsFunc(t.Witnesses, func(x Witness) bool { return x.Name == name })
}

// Cell is what a trial can ask of the cell that has its query, at one moment.
type Cell interface {
	// IsYoung reports whether the query has over half of its deadline left.
	IsYoung() bool
	// HasTimeForAnother reports whether one more try would leave ample time for a verdict.
	HasTimeForAnother() bool
	// HasScoredLately reports whether any machine of the query's version has.
	HasScoredLately() bool
	// AskAnother sends the query to a machine that is no witness. One may be found that can't take it yet.
	AskAnother() (found, sent bool)
	// AskAnotherCell passes the query to a cell that hasn't had it, and reports whether there is one.
	AskAnotherCell() bool
	// MayHaveAnother reports whether a further machine may be about to show.
	MayHaveAnother() bool
	// HasAskedAll reports whether the version is known to have no machine but the witnesses, in any cell.
	HasAskedAll() bool
	// Control has one of the witnesses run a control, if one needs it and there is time. It reports whether any is running one.
	Control([]Witness) bool
}

// Finding is where a trial stands.
type Finding uint8

// The findings.
const (
	Waiting  Finding = iota // look again soon
	Asking                  // the query has gone to another machine or cell
	Invalid                 // the query is at fault
	Unproven                // it ends as a model error
)

// Step takes the next step with an accused query. With Unproven it says why, in words that follow "the query may be at fault, but".
func (t *Trial) Step(now time.Duration, hearings *Hearings, cell Cell) (_ Finding, why string) {
	if t.hearsMore(now, hearings, cell) {
		return Asking, ""
	}
	credible := slices.DeleteFunc(slices.Clone(t.Witnesses), func(x Witness) bool { return !x.Record.Credible(now) })
	enough := len(credible)+witnessesElsewhere[t.Inherited] >= LeastWitnesses
	if enough {
		if finding, why, decides := judge(credible, cell); decides {
			return finding, why
		}
	}
	// Where no machine has scored anything, none is known to be better than the witnesses, so the search ends in time for their reason.
	if len(t.Witnesses) < mostWitnesses && (cell.HasTimeForAnother() || cell.HasScoredLately()) {
		switch found, sent := ask(cell); {
		case sent:
			return Asking, ""
		case found || cell.MayHaveAnother():
			return Waiting, ""
		}
	}
	if !enough && (t.Inherited == wire.StrikeRejectedBySome || !cell.HasAskedAll()) {
		return Unproven, "too few of its machines could be asked"
	}
	// If every machine has rejected it, even the word of one that has been overruled will do.
	if finding, why, decides := judge(t.Witnesses, cell); decides {
		return finding, why
	}
	if slices.ContainsFunc(t.Witnesses, Witness.HasHadControl) {
		return Unproven, "its servers also fail rows like those that they have scored"
	}
	return Unproven, "nothing shows that its servers are well"
}

// ask sends the query to another machine of this cell, or if there is none, to another cell.
func ask(cell Cell) (found, sent bool) {
	found, sent = cell.AskAnother()
	if found {
		return found, sent
	}
	sent = cell.AskAnotherCell()
	return sent, sent
}

// judge ends a trial that has enough witnesses, or has it wait for a control. It doesn't decide if they may all be sick.
func judge(witnesses []Witness, cell Cell) (_ Finding, why string, decides bool) {
	switch {
	case slices.ContainsFunc(witnesses, Witness.isWell):
		return Invalid, "", true
	case slices.ContainsFunc(witnesses, Witness.takesNoControl):
		return Unproven, "only a model with floating-point inputs can be shown to be well", true
	}
	return Waiting, "", cell.Control(witnesses)
}

// hearsMore sends the query to a further machine, if it has ample time and a full hearing, and reports whether it has.
func (t *Trial) hearsMore(now time.Duration, hearings *Hearings, cell Cell) bool {
	if len(t.Witnesses) >= mostWitnesses || !cell.IsYoung() || !cell.HasTimeForAnother() {
		return false
	}
	t.fullHearing = t.fullHearing || hearings.take(now)
	if !t.fullHearing {
		return false
	}
	_, sent := ask(cell)
	return sent
}
