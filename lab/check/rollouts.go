package check

import (
	"slices"
	"time"

	"larkspur/lab/record"
)

// LastAnswer is when the latest query that one version of a model scored was due.
type LastAnswer struct {
	Version string        `json:"version"`
	Due     time.Duration `json:"due"`
}

func noteAnswer(list *[]LastAnswer, a LastAnswer) {
	for i := range slices.Backward(*list) { // the newest version has most of the queries
		if known := &(*list)[i]; known.Version == a.Version {
			known.Due = max(known.Due, a.Due)
			return
		}
	}
	*list = append(*list, a)
}

// Rollouts sums up the operator's rollouts of a version to all of a model's queries, apart from those that the operator took back
// before they were done.
type Rollouts struct {
	Count int
	// Unfinished counts those that the run's end cut short. Each is timed up to that end.
	Unfinished int
	Slowest    time.Duration
}

// timeRollouts times each from its command until a version was saved in which it was done, or until the last query that an
// earlier version scored, if that is later.
func (j *judge) timeRollouts() {
	for i, m := range j.facts.Moves {
		if m.Version == "" || m.To < 1 || m.At >= j.run.End() {
			continue
		}
		// A later rollout of the model that is done has ended this one's work too.
		newer, takenBack := []string{m.Version}, j.run.End()
		for _, other := range j.facts.Moves[i+1:] {
			if other.Model != m.Model {
				continue
			}
			if other.Version == "" {
				takenBack = other.At
				break
			}
			newer = append(newer, other.Version)
		}
		done := j.savedAsDone(&m, newer)
		if takenBack < min(done, j.run.End()) {
			continue
		}
		if takenBack >= j.run.End() {
			done = max(done, j.lastOtherAnswer(m.Model, newer))
		}
		j.Rollouts.Count++
		if done >= j.run.End() {
			j.Rollouts.Unfinished++
		}
		j.Rollouts.Slowest = max(j.Rollouts.Slowest, min(done, j.run.End())-m.At)
	}
}

// savedAsDone returns when the rollout of one of some versions was first done after a command, or else the run's end.
func (j *judge) savedAsDone(m *record.Move, versions []string) time.Duration {
	for i := range j.Versions {
		v := &j.Versions[i]
		r := v.RolloutOf(m.Model)
		complete := r.Phase == "done" && r.To == 1
		if v.At >= m.At && complete && slices.Contains(versions, r.Version) {
			return v.At
		}
	}
	return j.run.End()
}

// lastOtherAnswer returns when the last of a model's queries was due that none of some versions scored.
func (j *judge) lastOtherAnswer(model string, versions []string) (last time.Duration) {
	for index, answers := range j.tally.LastAnswers {
		if named := j.run.Scenario.ModelID(index).Model == model || index == 0 && model == ""; !named {
			continue
		}
		for _, a := range answers {
			if !slices.Contains(versions, a.Version) {
				last = max(last, a.Due)
			}
		}
	}
	return last
}
