package check

import (
	"slices"

	"larkspur/lab/record"
)

// isBystander reports whether some model was being flooded when a query was due, and its own was not.
func (l *layout) isBystander(q *record.Query) (is bool) {
	for i := range l.floods {
		if f := &l.floods[i]; f.During(q.Due) {
			if f.Model == int(q.Model) {
				return false
			}
			is = true
		}
	}
	return is
}

// bystanderGroups judges the size quartiles, classes and zones of the other models, in the buckets in which a flood has put the pool above
// its rating. A flood may be short, so a small group is padded as a model's window is.
func (j *judge) bystanderGroups(above []int, loads *tenantLoads) {
	t := j.tally
	if t.bystanders == 0 || len(j.Versions) == 0 {
		return
	}
	overByItself := func(m modelLoad) bool { return m.floods == 0 && !m.isWithin() }
	judged := slices.DeleteFunc(slices.Clone(above), func(bucket int) bool {
		return slices.ContainsFunc(loads.ofModels(t.start(bucket), t.start(bucket+1)), overByItself)
	})
	for i, g := range t.sumGroups(judged)[t.bystanders:] {
		g.JudgedInTime, g.Judged = padded(g.JudgedInTime, g.Judged, g.Judged)
		j.holdGroup(InTimeGroup, t.bystanders+i, g, "queries in time while another model was flooded")
	}
}
