package check

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/lab/record"
)

// change is an operator's command, from when it was sent until it was acknowledged.
type change struct {
	Span
	setting, asked string
	// has says what a version has for the setting, and whether that is what was asked. It is empty if the record lacks it.
	has func(*record.Version) (value string, holds bool)
}

func (c *change) heldBy(v *record.Version) bool {
	_, holds := c.has(v)
	return holds
}

// changes lists the operator's commands. Those for one setting are in the order in which they were sent.
func (j *judge) changes() (list []change) {
	for _, f := range j.facts.Faults {
		if f.Kind == record.Budget || f.Kind == record.Price {
			list = append(list, amountChange(f))
		}
	}
	for _, m := range j.facts.Moves {
		list = append(list, moveChange(m))
	}
	return list
}

func amountChange(f record.Fault) change {
	const format = "$%v an hour"
	setting := "budget"
	if f.Kind == record.Price {
		setting = "price of " + f.Type
	}
	return change{Span{f.At, f.Until}, setting, fmt.Sprintf(format, f.Amount.USD()), func(v *record.Version) (string, bool) {
		value, known := v.Budget, true
		if f.Kind == record.Price {
			value, known = v.Prices[f.Type]
		}
		if !known {
			return "", false
		}
		return fmt.Sprintf(format, value.USD()), value == f.Amount
	}}
}

// moveChange holds a rollout to its share, unless it is a canary still, or the leader has rolled it back for a cause.
func moveChange(m record.Move) change {
	asked := "a rollback"
	if m.Version != "" {
		asked = fmt.Sprintf("version %s to %g", m.Version, m.To)
	}
	return change{Span{m.At, m.Until}, strings.TrimSuffix("rollout of "+m.Model, " of "), asked, func(v *record.Version) (string, bool) {
		r := v.RolloutOf(m.Model)
		value, back := fmt.Sprintf("%+v", r), (r.Phase == "rolling back" || r.Phase == "rolled back") && r.Goal == r.Before
		if m.Version == "" {
			return value, back
		}
		pastCanary := r.Phase == "shifting" || r.Phase == "done"
		forward := r.Phase == "canary" || pastCanary && r.Goal == r.To
		sameMove := r.Version == m.Version && math.Abs(r.To-m.To) < 1.0/config.WholeWeight
		rolledBack := back && r.Cause != ""
		return value, sameMove && (forward || rolledBack)
	}}
}

// phasesAfter lists where the leader may take a rollout by itself. One that has ended goes on if its weights leave their goals.
var phasesAfter = map[string][]string{
	"canary":       {"shifting", "done", "rolling back", "rolled back"},
	"shifting":     {"done", "rolling back", "rolled back"},
	"done":         {"shifting"},
	"rolling back": {"rolled back"},
	"rolled back":  {"rolling back"},
}

// rolloutPhases checks that only a command reverses a rollback or a finished rollout, or brings a canary back.
func (j *judge) rolloutPhases(model string) {
	began := j.Versions[0].At
	for k := 1; k < len(j.Versions); k++ {
		before, v := j.Versions[k-1].RolloutOf(model).Phase, &j.Versions[k]
		r := v.RolloutOf(model)
		if r.Phase == before {
			continue
		}
		asked := slices.ContainsFunc(j.facts.Moves, func(m record.Move) bool {
			return m.Model == model && m.Until >= began-j.newsSlack(began) && m.At <= v.At+j.run.ClockError
		})
		if before != "" && !asked && !slices.Contains(phasesAfter[before], r.Phase) {
			j.violate(LatestChange, v.At, "version %d has a rollout of %+v, which was %s, and no command has asked for that", v.Version, r, before)
		}
		began = v.At
	}
}

// operatorChanges checks that once a change has been acknowledged, every later version holds it, or a change that was sent after it.
func (j *judge) operatorChanges() {
	if len(j.Versions) == 0 {
		return
	}
	j.rolloutPhases("")
	for index := 1; index < j.run.Scenario.ModelCount(); index++ {
		j.rolloutPhases(j.run.Scenario.ModelID(index).Model)
	}
	list := j.changes()
	for i, c := range list {
		if c.To == node.Never {
			continue
		}
		for k := j.firstBound(list, i); k < len(j.Versions); k++ {
			v := &j.Versions[k]
			if value, _ := c.has(v); value != "" && !j.askedSince(list, i, v) {
				j.violate(LatestChange, max(v.At, c.To), "version %d has a %s of %s, after a change to %s was acknowledged at %.3f s",
					v.Version, c.setting, value, c.asked, c.To.Seconds())
				break
			}
		}
	}
}

// firstBound returns the index of the first version that an acknowledged change binds. The time of a version is known
// only roughly, so where the version that saved the change can be told by its value, their order decides instead.
func (j *judge) firstBound(list []change, i int) int {
	c := &list[i]
	byTime := j.Versions.index(c.To + j.newsSlack(c.To))
	for k, other := range list {
		repeats := k != i && other.setting == c.setting && other.asked == c.asked
		if repeats && other.From <= j.Versions[byTime].At+j.run.ClockError {
			return byTime
		}
	}
	for k := j.Versions.index(c.From-j.run.ClockError-1) + 1; k < byTime; k++ {
		if before, held := c.has(&j.Versions[k-1]); before != "" && !held && c.heldBy(&j.Versions[k]) {
			return k
		}
	}
	return byTime
}

// askedSince reports whether a version holds change number i, or one that was sent between it and the version.
func (j *judge) askedSince(list []change, i int, v *record.Version) bool {
	c := &list[i]
	for k, other := range list {
		later := other.From > c.From || other.From == c.From && k > i
		since := later && other.From <= v.At+j.run.ClockError
		counts := other.setting == c.setting && (k == i || since)
		if counts && other.heldBy(v) {
			return true
		}
	}
	return false
}
