package check

import (
	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/lab/record"
)

// operatorChanges checks that once a change of the budget or of a price has been acknowledged, every later version
// holds it, or a change that was sent after it.
func (j *judge) operatorChanges() {
	if len(j.Versions) == 0 {
		return
	}
	for i := range j.facts.Faults {
		change := &j.facts.Faults[i]
		if change.Kind != record.Budget && change.Kind != record.Price || change.Until == node.Never {
			continue
		}
		for k := j.firstBound(change); k < len(j.Versions); k++ {
			v := &j.Versions[k]
			if value, known := setting(v, change); known && !j.askedSince(i, v, value) {
				j.violate(LatestChange, max(v.At, change.Until), "version %d has a %s of $%v an hour, after a change to $%v was acknowledged at %.3f s",
					v.Version, change.Kind, value.USD(), change.Amount.USD(), change.Until.Seconds())
				break
			}
		}
	}
}

// firstBound returns the index of the first version that an acknowledged change binds. The time of a version is known
// only roughly, so where the version that saved the change can be told by its value, their order decides instead.
func (j *judge) firstBound(change *record.Fault) int {
	byTime := j.Versions.index(change.Until + j.newsSlack(change.Until))
	for i := range j.facts.Faults {
		if f := &j.facts.Faults[i]; f != change && f.Kind == change.Kind && f.Type == change.Type && f.Amount == change.Amount && f.At <= j.Versions[byTime].At+j.run.ClockError {
			return byTime
		}
	}
	for k := j.Versions.index(change.At-j.run.ClockError-1) + 1; k < byTime; k++ {
		before, known := setting(&j.Versions[k-1], change)
		if value, _ := setting(&j.Versions[k], change); known && value == change.Amount && before != value {
			return k
		}
	}
	return byTime
}

// setting returns a version's value of what a change set, if the record has it.
func setting(v *record.Version, change *record.Fault) (value catalog.Money, known bool) {
	if change.Kind == record.Budget {
		return v.Budget, true
	}
	value, known = v.Prices[change.Type]
	return value, known
}

// askedSince reports whether a version's value is that of fault number i, or of a change sent between it and the version.
func (j *judge) askedSince(i int, v *record.Version, value catalog.Money) bool {
	change := &j.facts.Faults[i]
	for k, f := range j.facts.Faults {
		since := (f.At > change.At || f.At == change.At && k > i) && f.At <= v.At+j.run.ClockError
		if f.Kind == change.Kind && f.Type == change.Type && f.Amount == value && (k == i || since) {
			return true
		}
	}
	return false
}
