package controller

import (
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/rollout"
	"larkspur/lab/long"
)

// canaryOf is a rollout to every shopper, after a canary of that weight.
func canaryOf(id string, weight int, bake time.Duration) edits.Edit {
	e := rolloutOf(id)
	e.Rollout.Canary, e.Rollout.Bake = weight, bake
	return e
}

func (r *rig) weight(version string) int { return r.model("").Version(version).Weight }

func (r *rig) awaitWeight(version string, weight int) {
	r.t.Helper()
	r.await("a weight for "+version, time.Minute, func() bool { return r.weight(version) == weight })
}

// canaryGets has each summary say that of version 2's shoppers, and that version 1 answered all of its own.
func (r *rig) canaryGets(u config.VersionUsage) {
	u.ModelID = catalog.ParseModelID("ranker/2")
	r.edit = func(s *config.Summary) {
		s.Versions = []config.VersionUsage{{ModelID: catalog.FirstModel, Queries: 190, InTime: 190}, u}
	}
}

func TestACanaryThatIsAskedForIsGiven(t *testing.T) {
	t.Parallel()
	rolledOut := func(r *rig, e edits.Edit) {
		r.change(e)
		r.awaitPhase(rollout.Done, time.Minute)
	}
	for name, before := range map[string]func(*rig){
		"after a larger one": func(r *rig) {
			r.change(canaryOf("ranker/2", whole/5, time.Hour))
			r.awaitWeight("2", whole/5)
		},
		"after none": func(r *rig) {
			r.change(canaryOf("ranker/2", 0, 0))
			r.await("a first wave", time.Minute, func() bool { return r.weight("2") > whole/20 })
		},
		"in another version's rollback": func(r *rig) {
			rolledOut(r, canaryOf("ranker/bad", 0, 0))
			r.change(edits.Edit{Rollback: &edits.RollbackEdit{}})
		},
		"at the share that it has": func(r *rig) {
			e := canaryOf("ranker/2", 0, 0)
			e.Rollout.Weight = whole / 20
			rolledOut(r, e)
		},
	} {
		r := ready(t, quick(40, 3000))
		began := r.Now()
		before(r)
		r.change(canaryOf("ranker/2", whole/20, time.Hour))
		r.awaitWeight("1", whole-whole/20)
		r.RunFor(20 * time.Second)
		r.expect(r.model("").Rollout.Phase == rollout.Canary && r.weight("2") == whole/20, "%s: %+v", name, r.model(""))
		r.expect(r.lowestRating(began) >= 3000, "%s: the rating fell to %.0f", name, r.lowestRating(began))
	}
}

func TestARepeatedRolloutKeepsTheCanaryThatItPassed(t *testing.T) {
	t.Parallel()
	r := ready(t, quick(40, 3000))
	r.change(rolloutOf("ranker/2"))
	r.awaitPhase(rollout.Shifting, time.Minute)
	r.change(rolloutOf("ranker/2"))
	r.expect(r.model("").Rollout.Phase == rollout.Shifting, "the same command began a second canary")
	r.change(canaryOf("ranker/2", whole/20, time.Hour))
	r.expect(r.model("").Rollout.Phase == rollout.Canary, "a longer canary was skipped")
}

func TestACanaryPassesOnlyIfItsShoppersAreAnswered(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		gets config.VersionUsage
		want rollout.Phase
		says string
	}{
		"takes no query": {config.VersionUsage{Diverted: 10}, rollout.RolledBack, "left to other versions"},
		"is often down":  {config.VersionUsage{Queries: 7, InTime: 7, Diverted: 3}, rollout.RolledBack, "left to other versions"},
		"can't rank":     {config.VersionUsage{Queries: 10, InTime: 10, Unusable: 10}, rollout.RolledBack, "late, lost or rejected"},
		"is a misfit":    {config.VersionUsage{Queries: 1000, InTime: 1000, Diverted: 1, Misfit: 1}, rollout.RolledBack, "doesn't fit a pipeline"},
		"refuses all":    {config.VersionUsage{Queries: 10, Refused: 10}, rollout.Canary, "unanswered"},
		"refuses some":   {config.VersionUsage{Queries: 10, InTime: 9, Refused: 1}, rollout.Canary, "unanswered"},
		"gets no query":  {config.VersionUsage{}, rollout.Canary, "--canary 0"},
	} {
		r := ready(t, quick(40, 3000))
		r.canaryGets(c.gets)
		r.change(rolloutOf("ranker/2"))
		r.RunFor(40 * time.Second)
		detail := r.leader().RolloutDetail(r.model(""))
		r.expect(r.model("").Rollout.Phase == c.want && strings.Contains(detail, c.says), "one that %s: %+v, %q", name, r.model("").Rollout, detail)
		r.edit = nil
		if c.want == rollout.Canary {
			r.awaitPhase(rollout.Shifting, 25*time.Second)
		}
	}
}

func TestACanaryOutlastsOneShortAbsence(t *testing.T) {
	t.Parallel()
	r := ready(t, quick(40, 3000))
	r.change(rolloutOf("ranker/2"))
	r.awaitWeight("2", whole/20)
	r.RunFor(2 * time.Second)
	r.canaryGets(config.VersionUsage{Diverted: 10})
	r.RunFor(4 * time.Second)
	r.edit = nil
	r.awaitPhase(rollout.Shifting, 20*time.Second)
}

func TestACanaryWhoseMachinesKeepDyingIsRolledBack(t *testing.T) {
	t.Parallel()
	for _, lives := range []time.Duration{0, 3 * time.Second} {
		r, born := ready(t, quick(40, 3000)), map[string]time.Duration{}
		r.change(canaryOf("ranker/2", whole/20, time.Hour))
		r.await("a rollback", 4*time.Minute, func() bool {
			for name, m := range r.running {
				if _, seen := born[name]; !seen {
					born[name] = r.Now()
				}
				if m.Runs != nil && r.Now() >= born[name]+lives {
					delete(r.running, name)
				}
			}
			return r.model("").Rollout.Phase == rollout.RolledBack
		})
		r.expect(strings.Contains(r.model("").Rollout.Cause, "died or never came up"), "%+v", r.model("").Rollout)
	}
}

func TestAVersionWithNoCanaryIsRolledBackOnlyIfItsMachinesKeepFailingToStart(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for failsFor, want := range map[time.Duration]rollout.Phase{3 * time.Second: rollout.Done, time.Hour: rollout.RolledBack} {
		r := ready(t, quick(40, 3000))
		r.change(canaryOf("ranker/2", 0, 0))
		began := r.Now()
		r.await("the rollout's end", 4*time.Minute, func() bool {
			for name, m := range r.running {
				if m.Runs != nil && r.Now() < began+failsFor {
					delete(r.running, name)
				}
			}
			return !r.model("").Rollout.Active()
		})
		end := r.model("").Rollout
		r.expect(end.Phase == want, "%+v", end)
		r.expect(strings.Contains(end.Cause, "died or never came up") == (want == rollout.RolledBack), "%+v", end)
		r.expect(r.lowestRating(began) >= 3000, "the rating fell to %.0f", r.lowestRating(began))
		t.Logf("%s after %v", end.Phase, r.Now()-began)
	}
}

func TestTimeBakedOutlastsLeadersAndSilences(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*rig){
		"a new leader": func(r *rig) {
			i := r.leading()
			r.nodes[i].Kill()
			r.RunFor(3 * time.Second)
			r.start(i)
		},
		"no summaries": func(r *rig) {
			for _, d := range r.dispatchers {
				d.node.Kill()
			}
			r.RunFor(3 * time.Second)
			for _, d := range r.dispatchers {
				d.boot()
			}
		},
	} {
		r := ready(t, quick(40, 3000))
		r.change(canaryOf("ranker/2", whole/20, time.Minute))
		r.awaitWeight("2", whole/20)
		r.RunFor(45 * time.Second)
		fault(r)
		r.RunFor(10 * time.Second)
		r.expect(r.model("").Rollout.Phase == rollout.Canary, "after %s, it passed early", name)
		r.awaitPhase(rollout.Shifting, 20*time.Second)
	}
}

func TestAFailedCanaryLosesItsShoppersEvenIfTheOthersAreShort(t *testing.T) {
	t.Parallel()
	r := ready(t, quick(50, 3000))
	r.change(canaryOf("ranker/2", whole/5, time.Hour))
	r.awaitWeight("2", whole/5)
	r.change(edits.Edit{Budget: new(20 * catalog.Dollar)})
	r.RunFor(10 * time.Second)
	r.canaryGets(config.VersionUsage{Queries: 50})
	r.awaitPhase(rollout.RolledBack, 3*time.Second)
	r.expect(r.weight("2") == 0, "%+v", r.model(""))
}

func TestACanaryWhoseMachinesKeepCrashingAndComingBackIsRolledBack(t *testing.T) {
	t.Parallel()
	r := ready(t, quick(40, 3000))
	r.change(canaryOf("ranker/2", whole/20, time.Hour))
	r.awaitWeight("2", whole/20)
	r.await("a rollback", 4*time.Minute, func() bool {
		for name, m := range r.running {
			r.frozen[name] = m.Runs != nil && r.Now()%(4*time.Second) > time.Second
		}
		return r.model("").Rollout.Phase == rollout.RolledBack
	})
}
