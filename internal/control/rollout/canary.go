package rollout

import (
	"fmt"
	"math"
	"time"

	"larkspur/internal/base/config"
)

// A canary passes only on good news: its own shoppers were answered, as often as the others' were. It is rolled back on
// bad news that one ordinary fault can't explain. With neither, it stays a canary.

const (
	// A canary is worse than the other versions if its share of bad outcomes is over theirs by canaryTolerance, which is all
	// that the promise allows, and by canarySigmas standard deviations of the count.
	canaryTolerance, canarySigmas = 0.01, 3
	// minCanaryQueries is the fewest that it must fail to be rolled back, or answer to pass. So one stall, or one bad query
	// and its retries, doesn't fail a canary with little traffic.
	minCanaryQueries = 20
	// maxAbsence is for how many seconds its shoppers may be left to other versions, before that counts as a failure. It
	// covers the loss of a machine or a dispatcher.
	maxAbsence = 10
	// routesSettle is how long routers may still go by the previous weights.
	routesSettle = time.Second
	// retrialFor is the most time that it bakes again for, after a trial that brought neither good news nor bad.
	retrialFor = time.Minute
	// The time baked is saved in bakeSteps steps, of at least minBakeStep.
	bakeSteps, minBakeStep = 10, 10 * time.Second
)

// causeMisfit needs no count or share, since it follows from declarations: once the version is alone, that pipeline fails every query.
const causeMisfit = "it doesn't fit a pipeline that another version fits: compare its tensors with the pipeline's per_row, per_query, score and score_input"

// baking is what a leader has seen of one model's canary.
type baking struct {
	// baked is the time that it has had its weight, as of asOf. running says that it has it now.
	baked, asOf time.Duration
	running     bool
	serves      bool // it has a machine that does
	// all are the counts since it first had a weight, and trial those since its time last began. Nothing is counted at first.
	all, trial comparison
	counting   bool
	// Its weight has been the same since weighed.
	weight  int
	weighed time.Duration
	// absence counts the seconds in which other versions stood in for it. The last of them ends at absentUntil.
	absence     int
	absentUntil time.Duration
	lost        toll
	// copies are those that it has had while it awaits agreement.
	copies config.ShadowUsage
	// waitsFor says why it hasn't passed, once its time is up.
	waitsFor string
}

type comparison struct{ canary, others config.VersionUsage }

// worse returns the shares of bad outcomes, and their number for the canary if its share is too high.
func (c *comparison) worse(judge func(*config.VersionUsage) (bad, of uint64)) (excess uint64, share, usual float64) {
	bad, of := judge(&c.canary)
	othersBad, others := judge(&c.others)
	share, usual = float64(bad)/float64(max(1, of)), float64(othersBad)/float64(max(1, others))
	if allowed := (usual + canaryTolerance) * float64(of); float64(bad) > allowed+canarySigmas*math.Sqrt(allowed) {
		excess = bad
	}
	return excess, share, usual
}

func failedQueries(u *config.VersionUsage) (bad, of uint64) {
	of = u.Queries - u.Refused
	return min(of, of-u.InTime-u.Short+u.Unusable), of
}

func divertedQueries(u *config.VersionUsage) (bad, of uint64) {
	return u.Diverted, u.Queries + u.Diverted
}

func unansweredQueries(u *config.VersionUsage) (bad, of uint64) {
	of = u.Queries + u.Diverted
	return min(of, of-u.InTime+u.Unusable), of
}

// Hear adds one version's counts from a summary to those of the canary that is being judged.
func (r *Driver) Hear(m *Model, u config.VersionUsage, now time.Duration) {
	if r.wave != nil {
		r.wave.hear(m, u, now)
	}
	b := r.baking
	if b == nil {
		return
	}
	if u.Version == m.Rollout.Version && m.awaitsAgreement() {
		b.copies.Add(&u.Shadow)
	}
	if !b.counting { // only the others' outputs count yet. A canary that takes all the shoppers has no other standard
		if u.Version == m.Rollout.Version {
			return
		}
		id := u.ModelID
		u = standardOf(&u).usage()
		u.ModelID = id
	}
	if now < b.weighed+routesSettle {
		u.Diverted = 0
	}
	switch v := m.Version(u.Version); {
	case u.Version == m.Rollout.Version:
		b.all.canary.Add(&u)
		b.trial.canary.Add(&u)
		if u.Diverted > 0 && now >= b.absentUntil {
			b.absence, b.absentUntil = b.absence+1, now+time.Second
		}
	case v != nil && v.Before > 0: // one that is being rolled back is no standard
		b.all.others.Add(&u)
		b.trial.others.Add(&u)
	}
}

// failure says how a canary with that many machines has failed, or returns "".
func (b *baking) failure(machines int) string {
	if b.all.canary.Misfit > 0 {
		return causeMisfit
	}
	if bad, share, usual := b.all.worse(failedQueries); bad >= minCanaryQueries {
		return fmt.Sprintf("%.1f%% of the canary's queries were late, lost or rejected, against %.1f%% of the others", 100*share, 100*usual)
	}
	if bad, share, _ := b.all.worse(divertedQueries); bad >= minCanaryQueries && b.absence > maxAbsence {
		return fmt.Sprintf("%.1f%% of the canary's queries were left to other versions, because it was down or doesn't take their inputs", 100*share)
	}
	if cause := b.all.flawFailure(b.weight == config.WholeWeight); cause != "" {
		return cause
	}
	if b.lost.condemns(machines) {
		return fmt.Sprintf("%d of the canary's machines died or never came up", b.lost.machines)
	}
	return ""
}

// retry has a canary whose time is up compared again, for a while.
func (b *baking) retry(bake time.Duration, why string) {
	b.waitsFor = "it is compared again, since " + why
	b.trial, b.baked = comparison{}, bake-min(max(bake, time.Second), retrialFor)
}

// judgeCanary ends the canary phase, one way or the other, when it is time to. The time runs while the canary has its
// weight, or as much of it as the budget or the operator's workers can carry, and a machine that serves.
func (s *step) judgeCanary(b *baking) {
	m, now := s.Model, s.Now
	v := m.Version(m.Rollout.Version)
	machines := s.capacityOfRolled()
	b.lost.add(&s.Losses, now)
	if cause := b.failure(machines.Rented); cause != "" {
		s.giveUp(cause)
		return
	}
	b.serves = machines.Rating.QPS > 0 || len(machines.Rating.Healthy) > 0
	if m.awaitsAgreement() {
		s.judgeAgreement(b)
		return
	}
	if v.Weight != b.weight {
		b.weight, b.weighed = v.Weight, now
		m.Rollout.Standard = standardOf(&b.all.others)
	}
	if b.running && b.serves {
		b.baked += s.Watched(b.asOf)
	}
	weighted := v.Weight > v.Before || v.Weight >= v.Goal
	grown := v.Weight >= v.Goal || !machines.Growing
	b.running = weighted && (b.running || grown)
	b.counting = b.counting || weighted
	b.asOf = max(b.asOf, s.Heard)

	unanswered, share, usual := b.trial.worse(unansweredQueries)
	flaw, isNew := b.newFlaw()
	switch bake := m.Rollout.Bake; {
	case !b.running:
	case b.baked < bake:
		if unanswered == 0 && !isNew && b.baked >= m.Rollout.Baked+max(minBakeStep, bake/bakeSteps) {
			m.Rollout.Baked = b.baked.Truncate(time.Second)
			s.note("%s has been a canary for %v", m.ID(v), b.baked.Truncate(time.Second))
		}
	case unanswered > 0:
		b.retry(bake, fmt.Sprintf("it left %.1f%% of its shoppers' queries unanswered, against %.1f%% of the others", 100*share, 100*usual))
	case isNew:
		b.retry(bake, fmt.Sprintf("it gave %v, and the others haven't", flaw))
	case b.trial.canary.InTime < minCanaryQueries:
		b.waitsFor = fmt.Sprintf("waiting for it to answer %d queries. Without traffic, roll it out with --canary 0", minCanaryQueries)
	default:
		m.Rollout.Phase, m.Rollout.Passed = Shifting, v.Goal
		m.aim(m.Rollout.Weight)
		s.note("%s has passed as a canary", m.ID(v))
	}
}
