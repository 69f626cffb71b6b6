package controller

import (
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/tensor"
	"larkspur/internal/control/rollout"
)

func TestACanaryMayGiveNaNOrInfinityOnlyWhereTheOthersDo(t *testing.T) {
	t.Parallel()
	type flawed = [tensor.NumFlaws]uint64
	for name, c := range map[string]struct {
		old, canary flawed // of 19,000 answers in a summary, and of 1,000
		says        string // if it is rolled back
	}{
		"all are NaN":           {canary: flawed{tensor.HasNaN: 1000}, says: "100% of the canary's answers had NaN, against 0%"},
		"one in 1,000 is":       {canary: flawed{tensor.HasInfinity: 1}, says: "had infinity"},
		"both mask products":    {old: flawed{tensor.HasMinusInfinity: 19000}, canary: flawed{tensor.HasMinusInfinity: 1000}},
		"both get bad inputs":   {old: flawed{tensor.HasNaN: 190}, canary: flawed{tensor.HasNaN: 13}},
		"NaN where masks were":  {old: flawed{tensor.HasMinusInfinity: 19000}, canary: flawed{tensor.HasNaN: 1000}, says: "had NaN"},
		"every product, masked": {old: flawed{tensor.HasMinusInfinity: 19000}, canary: flawed{tensor.HasMinusInfinity: 1000, tensor.NoneFinite: 1000}, says: "no finite value"},
	} {
		r := ready(t, quick(40, 3000))
		r.edit = func(s *config.Summary) {
			s.Versions = []config.VersionUsage{
				{ModelID: catalog.FirstModel, Queries: 19000, InTime: 19000, Scanned: 19000, Flawed: c.old},
				{ModelID: catalog.ParseModelID("ranker/2"), Queries: 1000, InTime: 1000, Scanned: 1000, Flawed: c.canary},
			}
		}
		r.change(rolloutOf("ranker/2"))
		r.await("the verdict", time.Minute, func() bool { return r.model("").Rollout.Phase != rollout.Canary })
		got := r.model("").Rollout
		r.expect((got.Phase == rollout.Shifting) == (c.says == "") && strings.Contains(got.Cause, c.says), "%s: %+v", name, got)
	}
}

func TestACanaryIsComparedWithTheAnswersThatTheOthersGave(t *testing.T) {
	t.Parallel()
	type flawed = [tensor.NumFlaws]uint64
	masks := config.VersionUsage{Queries: 100, InTime: 100, Scanned: 100, Flawed: flawed{tensor.HasMinusInfinity: 100}}
	broken := config.VersionUsage{Queries: 100, InTime: 100, Scanned: 100, Flawed: flawed{tensor.HasNaN: 100}}
	for name, c := range map[string]struct {
		weight      int
		old, canary config.VersionUsage
		passes      bool
	}{
		"it has all the shoppers, and masks too": {whole, masks, masks, true},
		"it has all the shoppers, and gives NaN": {whole, masks, broken, false},
		"the old version fails most queries": {
			whole / 20, config.VersionUsage{Queries: 100, InTime: 10, Scanned: 10, Flawed: flawed{tensor.HasMinusInfinity: 10}}, masks, true,
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := ready(t, quick(40, 3000))
			c.old.ModelID, c.canary.ModelID = catalog.FirstModel, catalog.ParseModelID("ranker/2")
			r.change(canaryOf("ranker/2", c.weight, 10*time.Second))
			r.edit = func(s *config.Summary) {
				switch weight := r.weight("2"); {
				case weight == 0:
					s.Versions = []config.VersionUsage{c.old}
				case c.weight == whole:
					s.Versions = []config.VersionUsage{c.canary}
				default:
					s.Versions = []config.VersionUsage{c.old, c.canary}
				}
			}
			r.await("the verdict", 2*time.Minute, func() bool { return r.model("").Rollout.Phase != rollout.Canary })
			got := r.model("").Rollout
			r.expect((got.Cause == "") == c.passes, "the rollout is %+v", got)
		})
	}
}

func TestACanaryWithOneNaNIsComparedAgain(t *testing.T) {
	t.Parallel()
	r := ready(t, quick(40, 3000))
	r.canaryGets(config.VersionUsage{Queries: 10, InTime: 10})
	r.change(rolloutOf("ranker/2"))
	r.awaitWeight("2", whole/20)
	r.RunFor(2 * time.Second)
	clean := r.edit
	r.edit = func(s *config.Summary) {
		clean(s)
		s.Versions[1].Flawed[tensor.HasNaN], r.edit = 1, clean
	}
	r.await("a second trial", 15*time.Second, func() bool { return strings.Contains(r.leader().RolloutDetail(r.model("")), "it gave NaN") })
	r.awaitPhase(rollout.Shifting, 15*time.Second)
}

func TestAFileThatGoesBackHasNoCanary(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, modelsFile)
	r.apply(modelsFile.with("v1", "v2"))
	r.await("the rollout", time.Minute, func() bool { return !r.model("search").Rollout.Active() })
	r.nodes[r.leading()].Kill()
	r.apply(modelsFile.with("canary: 0", "canary: 0.3, bake: 1h"))
	r.await("the way back", time.Minute, func() bool { return r.model("search").Version("v1").Weight == whole })
}

// Every answer of both versions has some NaN.
func TestACanaryMayNotGiveFarMoreNaNInEachAnswer(t *testing.T) {
	t.Parallel()
	withNaN := func(id string, answers uint64, share float64) config.VersionUsage {
		u := config.VersionUsage{ModelID: catalog.ParseModelID(id), Queries: answers, InTime: answers, Scanned: answers}
		u.Flawed[tensor.HasNaN], u.FlawedShare[tensor.HasNaN] = answers, share*float64(answers)
		return u
	}
	for share, says := range map[float64]string{0.012: "", 0.1: "had NaN in 10% of their values, against 1%"} {
		r := ready(t, quick(40, 3000))
		r.edit = func(s *config.Summary) {
			s.Versions = []config.VersionUsage{withNaN("ranker/1", 1900, 0.01), withNaN("ranker/2", 100, share)}
		}
		r.change(rolloutOf("ranker/2"))
		r.await("the verdict", time.Minute, func() bool { return r.model("").Rollout.Phase != rollout.Canary })
		got := r.model("").Rollout
		r.expect((got.Phase == rollout.Shifting) == (says == "") && strings.Contains(got.Cause, says), "with a share of %v: %+v", share, got)
	}
}

func TestACanaryWithEveryShopperIsJudgedThoughTheOthersAnswerNoMore(t *testing.T) {
	t.Parallel()
	answers := func(n, flawed uint64, flaw tensor.Flaw) config.VersionUsage {
		u := config.VersionUsage{Queries: n, InTime: n, Scanned: n}
		u.Flawed[flaw] = flawed
		return u
	}
	clean, masks, broken := answers(100, 0, 0), answers(100, 100, tensor.HasMinusInfinity), answers(100, 100, tensor.HasNaN)
	for name, c := range map[string]struct {
		old, canary       config.VersionUsage
		newLeader, passes bool
	}{
		"NaN, and no queries before":          {canary: broken},
		"rare NaN, and few queries before":    {old: answers(1, 0, 0), canary: answers(100, 1, tensor.HasNaN)},
		"no flaw, and no queries before":      {canary: clean, passes: true},
		"NaN, under a new leader":             {old: clean, canary: broken, newLeader: true},
		"the usual masks, under a new leader": {old: masks, canary: masks, newLeader: true, passes: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := ready(t, quick(100, 3000))
			c.old.ModelID, c.canary.ModelID = catalog.FirstModel, catalog.ParseModelID("ranker/2")
			r.change(canaryOf("ranker/2", whole, 10*time.Second))
			r.edit = func(s *config.Summary) { s.Versions = []config.VersionUsage{c.old} }
			r.awaitWeight("2", whole)
			r.edit = func(s *config.Summary) { s.Versions = []config.VersionUsage{c.canary} }
			if c.newLeader {
				r.nodes[r.leading()].Kill()
			}
			r.await("the verdict", 2*time.Minute, func() bool { return r.model("").Rollout.Phase != rollout.Canary })
			got := r.model("").Rollout
			r.expect((got.Cause == "") == c.passes, "the rollout is %+v", got)
			if !c.passes {
				r.awaitWeight("2", 0)
			}
		})
	}
}
