package blame_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/dispatch/blame"
)

// cell has machines that all reject the query, and whose controls all end the same way.
type cell struct {
	machines int
	young    bool
	cutOff   bool // from other cells, which may have machines
	controls wire.BatchEnd

	trial   blame.Trial
	batches uint64
}

func (c *cell) IsYoung() bool           { return c.young }
func (c *cell) HasTimeForAnother() bool { return true }
func (c *cell) HasScoredLately() bool   { return true }
func (c *cell) AskAnotherCell() bool    { return false }
func (c *cell) MayHaveAnother() bool    { return false }
func (c *cell) HasAskedAll() bool       { return !c.cutOff && len(c.trial.Witnesses) == c.machines }

func (c *cell) AskAnother() (found, sent bool) {
	n := len(c.trial.Witnesses)
	if n < c.machines {
		c.batches++
		c.trial.Witnesses = append(c.trial.Witnesses, blame.Witness{Name: fmt.Sprint(n), Record: new(blame.Record), Since: c.batches})
	}
	return n < c.machines, n < c.machines
}

func (c *cell) Control(witnesses []blame.Witness) bool {
	for _, x := range witnesses {
		if !x.HasHadControl() {
			c.batches++
			x.Record.EndControl(c.batches, c.controls)
			return true
		}
	}
	return false
}

// try accuses a query, and plays its trial to the end.
func (c *cell) try(hearings *blame.Hearings) (finding blame.Finding, why string) {
	c.AskAnother()
	c.AskAnother()
	for finding == blame.Waiting || finding == blame.Asking {
		finding, why = c.trial.Step(time.Hour, hearings, c)
	}
	return finding, why
}

func TestAQueryIsInvalidOnlyOnTheWordOfEnoughMachinesOfWhichOneIsWell(t *testing.T) {
	for _, c := range []struct {
		cell  cell
		want  blame.Finding
		why   string
		asked int
	}{
		{cell{machines: 9, controls: wire.Scored}, blame.Invalid, "", 3},
		{cell{machines: 9, controls: wire.Scored, young: true}, blame.Invalid, "", 5},
		{cell{machines: 2, controls: wire.Scored}, blame.Invalid, "", 2},
		{cell{machines: 2, controls: wire.Scored, cutOff: true}, blame.Unproven, "too few", 2},
		{cell{machines: 9, controls: wire.Rejected}, blame.Unproven, "also fail rows", 5},
		{cell{machines: 9, controls: wire.Expired}, blame.Unproven, "floating-point", 3},
	} {
		finding, why := c.cell.try(new(blame.Hearings))
		if asked := len(c.cell.trial.Witnesses); finding != c.want || !strings.Contains(why, c.why) || asked != c.asked {
			t.Errorf("%+v: finding %d (%s), after %d machines", c, finding, why, asked)
		}
	}
}

func TestAFloodOfBadQueriesGetsFewFullHearings(t *testing.T) {
	hearings, full := new(blame.Hearings), 0
	for range 100 {
		c := cell{machines: 9, controls: wire.Scored, young: true}
		c.try(hearings)
		if len(c.trial.Witnesses) > blame.LeastWitnesses {
			full++
		}
	}
	if full != 4 {
		t.Errorf("%d of 100 queries at one moment had a full hearing", full)
	}
}
