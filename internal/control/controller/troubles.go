package controller

import (
	"cmp"
	"math"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/control/plan"
)

// A machine is in trouble while it is degraded, an outlier or silent. It is unwell while it is in trouble or slow.
//
// A machine that stays in trouble is replaced: the plan stops counting on it, so another is rented, and it is released once
// that one serves. Until then it is rated for what it can do. It goes sooner only if it has failed, or if the budget has no
// Room for both and most machines are well.
//
// A trouble that most machines share probably has a cause that new ones would meet too, so it replaces none. There are two
// exceptions: machines that answer nothing, and slow machines under a demand, which must be met all the same.
// journal/slow-machines.md has the runs.

// sharedAfter is how long a trouble that most machines share must last before any is replaced, in place of deadAfter. It
// is as long as it can be, since replacements are promised to be booting 20 s after a fault.
const sharedAfter = 13 * time.Second

// coveredAfter is how long an outlier waits to be replaced while the reserve stands in for it. A replacement is paid for
// twice during a boot or two, so it is bought once waiting has cost about as much. Most bad spells of a host end sooner.
const coveredAfter = 90 * time.Second

// troubles is what the leader makes of the dispatchers' reports, as of its latest round.
type troubles struct {
	machines map[string]trouble // those that are in trouble, or were lately
	reviewed time.Duration
	speeds   map[string]float64 // of the degraded machines that are at work, by type; nil before the first sample
	// shared says that over half of the machines are unwell, and mostWell that over half are well.
	shared, mostWell bool
	// unsure says that some are in trouble, and that this leader is too new to have seen whether it lasts.
	unsure bool
}

type trouble struct {
	// net is the time that the machine has spent in trouble, less the time out of it since, from 0 to sharedAfter.
	// So one that is in trouble most of the time is replaced, however often it recovers.
	net time.Duration
	// lasted is the time since net was last 0.
	lasted time.Duration
	// replace is set once the trouble has lasted, and stays set until net is back to 0.
	replace bool
	inWave  bool // see replaceStrays
}

// replacing reports whether a rented machine still serves, but is to be replaced.
func (t *troubles) replacing(m Machine) bool { return m.Stage == Serving && t.machines[m.Name].replace }

// stays reports whether the plan counts on a machine.
func (l *leader) stays(m Machine) bool { return m.lasting() && !l.troubles.replacing(m) }

// rated reports whether a machine that has served may be in the rating.
func (l *leader) rated(name string, now time.Duration) bool {
	return l.health.present(name, now) && (!l.health.ailing[name].TooSlow || l.troubles.machines[name].net < missingAfter)
}

// countDegraded counts the degraded machines that are in the rating, by type.
func (l *leader) countDegraded(d *draft) map[string]int {
	degraded := map[string]int{}
	for name, m := range l.troubles.machines {
		if report := l.health.ailing[name]; report.Degraded && m.net >= missingAfter && l.rated(name, l.env.Now()) {
			listed, _ := d.machine(name)
			degraded[report.Type] += count(!listed.leaving())
		}
	}
	return degraded
}

// meanSpeeds returns what Rating.Degraded should be, for the machines that a pool's rating is based on.
func (l *leader) meanSpeeds(p *poolRound, healthy plan.Pool, degraded map[string]int) map[string]float64 {
	const (
		minChange = 0.02 // the least change, as a share of the speed
		least     = 1e-3 // since a speed of 0 stands for 1
	)
	t, saved := &l.troubles, p.rating.Degraded
	if t.speeds == nil {
		return saved
	}
	means := map[string]float64{}
	for name, all := range healthy {
		if share := min(1, float64(degraded[name])/float64(all)); share > 0 {
			others := cmp.Or(p.settings.Speeds[name], 1)
			meanAt := func(speed float64) float64 { return share*speed + (1-share)*others }
			speed, sampled := t.speeds[name]
			mean := max(least, meanAt(speed))
			if !sampled {
				// The sample may be from before the machines slowed down, or lack their dispatcher. Until the next, all that is
				// known is that a degraded machine has lost half its speed and is no faster than the others, and what was saved.
				mean = min(meanAt(min(config.DegradedSpeed, others)), cmp.Or(saved[name], math.Inf(1)))
			}
			means[name] = mean
			if math.Abs(mean-saved[name]) < minChange*mean {
				means[name] = saved[name]
			}
		}
	}
	return means
}

// failed reports whether a machine has answered nothing for so long that it may go whatever ails the others.
func (l *leader) failed(name string) bool {
	return l.cloudAnswers() && l.health.unseen(name) >= sharedAfter
}

// expendable reports whether a machine that is to be replaced may go first, where the budget has no room for both.
// An outlier still does most of its work, so a demand can't spare it.
func (l *leader) expendable(d *draft, name string) bool {
	h := l.health
	return l.failed(name) || l.troubles.machines[name].inWave || (l.troubles.mostWell && l.cloudAnswers() &&
		(h.ailing[name].Degraded || !h.present(name, l.env.Now()) || (h.ailing[name].Outlier && d.settings().DemandQPS == 0)))
}

// reviewTroubles decides which machines to replace. Its work grows only with the machines that aren't simply serving.
func (l *leader) reviewTroubles(d *draft, now time.Duration) {
	t, h := &l.troubles, l.health
	suspects := map[string]string{} // their types, by name
	suspect := func(name string) {
		if m, listed := d.machine(name); m.Stage == Serving || m.Stage == Warned {
			suspects[name] = m.Type
		} else if own, ok := h.own[name]; ok && !listed && h.present(name, now) {
			suspects[name] = own.Type
		}
	}
	for name := range h.ailing {
		suspect(name)
	}
	for name := range h.lost {
		suspect(name)
	}
	for name := range t.machines {
		suspect(name)
	}

	unwell, outliers, all := 0, 0, len(h.own)
	for g, tally := range d.base.tallies {
		all += tally.count * count(g.stage == Serving || g.stage == Warned)
	}
	for name := range suspects {
		report, ailing := h.ailing[name]
		outliers += count(report.Outlier && t.machines[name].net >= deadAfter) // while a bad spell moves on, both sets look bad
		unwell += count(ailing || !h.attached(name) || t.machines[name].net >= missingAfter)
	}
	t.shared, t.mostWell = 2*unwell > all && all > 1, 2*unwell < all
	covered := float64(outliers) < (d.settings().ReserveState().Share-plan.StartingReserve)*float64(all)

	elapsed, was := h.watched(t.reviewed), t.machines
	t.machines, t.reviewed, t.unsure = map[string]trouble{}, h.heard, false
	for name, machineType := range suspects {
		m, report := was[name], h.ailing[name]
		if report.Degraded || report.Outlier || !h.attached(name) {
			m.net = min(max(m.net+elapsed, h.unseen(name)), sharedAfter)
			if report.Degraded && now-h.began < 2*silentAfter {
				m.net = max(m.net, missingAfter) // the previous leader may have rated it so
			}
			t.unsure = t.unsure || (h.attached(name) && now-h.began < sharedAfter+2*silentAfter)
		} else {
			m.net -= elapsed
		}
		m.lasted += elapsed
		switch speed := d.settings().Speeds[machineType]; {
		case report.Slow && h.attached(name) && speed != 0 && speed < config.DegradedSpeed:
			m.replace = false // new machines of its type have turned out slow too, and the plan allows for that
		case t.shared:
			m.replace = m.replace || l.failed(name) || (m.net == sharedAfter && report.Slow && d.settings().DemandQPS > 0)
		case covered && report.Outlier && !report.Degraded && m.lasted < coveredAfter:
			m.net = min(m.net, deadAfter) // or it would be replaced as soon as it recovered
		default:
			m.replace = m.replace || (m.net > deadAfter && h.attached(name)) // or it is about to be dead
		}
		if m.net > 0 {
			t.machines[name] = m
		}
	}
}
