package fleet

import (
	"cmp"
	"math"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/pool"
	"larkspur/internal/control/presence"
	"larkspur/internal/control/store"
)

// A machine is in trouble while it is degraded, an outlier or silent. It is unwell while it is in trouble or slow.
//
// A machine that stays in trouble is replaced: the plan stops counting on it, so another is rented, and it is released once
// that one serves. Until then it is rated for what it can do. It goes sooner only if it has failed, or if the budget has no
// room for both and most machines are well.
//
// A trouble that most machines share probably has a cause that new ones would meet too, so it replaces none. There are two
// exceptions: machines that answer nothing, and slow machines under a demand, which must be met all the same.
// journal/slow-machines.md has the runs.

// sharedAfter is how long a trouble that most machines share must last before any is replaced, in place of DeadAfter. It
// is as long as it can be, since replacements are promised to be booting 20 s after a fault.
const sharedAfter = 13 * time.Second

// CoveredAfter is how long an outlier waits to be replaced while the reserve stands in for it. A replacement is paid for
// twice during a boot or two, so it is bought once waiting has cost about as much. Most bad spells of a host end sooner.
const CoveredAfter = 90 * time.Second

// wellUnder is the measured speed under which a type counts as short of its capacity.
const wellUnder = 0.9

// troubles is what the leader makes of the dispatchers' reports, as of its latest round.
type troubles struct {
	machines map[string]trouble // those that are in trouble, or were lately
	// reviewed is when the latest summary had come, as of the previous review.
	reviewed time.Duration
	speeds   map[string]float64 // of the degraded machines that are at work, by type; nil before the first sample
	// ailingSince has the types that are short of their capacity, and since when.
	ailingSince map[string]time.Duration
	// shared says that over half of the machines are unwell, and mostWell that over half are well.
	shared, mostWell bool
	// unsure says that some are in trouble, and that this leader is too new to have seen whether it lasts. It also says that more have
	// just slowed down than the reserve covers. Either way, a machine that looks spare may be needed.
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
	inWave  bool // see ReplaceStrays
	// burdened says that it began while another type was short of capacity, which that still is, or that the rest of its own type is.
	// The machine may be sound, and only driven past what its profile has right: into a knee, or to batches that it runs badly. A new one would fare the same.
	burdened bool
}

// Stays reports whether the plan counts on a machine.
func (f *Fleet) Stays(m store.Machine) bool { return m.Lasting() && !f.Replacing(m) }

// Rated reports whether a machine that has served may be in the rating.
func (f *Fleet) Rated(name string, now time.Duration) bool {
	return f.presence.Present(name, now) && (!f.presence.Ailment(name).TooSlow || f.troubles.machines[name].net < presence.MissingAfter)
}

// CountDegraded counts the degraded machines that are in the rating, by type.
func (f *Fleet) CountDegraded(d *store.Draft) map[string]int {
	degraded := map[string]int{}
	for name, m := range f.troubles.machines {
		if report := f.presence.Ailment(name); report.Degraded && m.net >= presence.MissingAfter && f.Rated(name, f.env.Now()) {
			listed, _ := d.Machine(name)
			degraded[report.Type] += sets.OneIf(!listed.Leaving())
		}
	}
	return degraded
}

// MeanSpeeds returns what Rating.Degraded should be, for the machines that a pool's rating is based on.
// speeds are the pool's measured ones, and saved is the Rating.Degraded that it has now.
func (f *Fleet) MeanSpeeds(healthy plan.Pool, degraded map[string]int, speeds, saved map[string]float64) map[string]float64 {
	const (
		minChange = 0.02 // the least change, as a share of the speed
		least     = 1e-3 // since a speed of 0 stands for 1
	)
	t := &f.troubles
	if t.speeds == nil {
		return saved
	}
	means := map[string]float64{}
	for name, all := range healthy {
		if share := min(1, float64(degraded[name])/float64(all)); share > 0 {
			others := cmp.Or(speeds[name], 1)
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

// Failed reports whether a machine has answered nothing for so long that it may go whatever ails the others.
func (f *Fleet) Failed(name string) bool {
	return f.cloudAnswers() && f.presence.Unseen(name) >= sharedAfter
}

// Expendable reports whether a machine that is to be replaced may go first, where the budget has no room for both.
// An outlier still does most of its work, so a demand can't spare it.
func (f *Fleet) Expendable(d *store.Draft, name string) bool {
	h := f.presence
	if f.Failed(name) || f.troubles.machines[name].inWave {
		return true
	}
	if !f.troubles.mostWell || !f.cloudAnswers() {
		return false
	}
	if f.troubles.machines[name].burdened && d.Settings().DemandQPS == 0 {
		return false
	}
	doesLittle := h.Ailment(name).Degraded || !h.Present(name, f.env.Now())
	return doesLittle || (h.Ailment(name).Outlier && d.Settings().DemandQPS == 0)
}

// ReviewTroubles decides which machines to replace. Its work grows only with the machines that aren't simply serving.
func (f *Fleet) ReviewTroubles(d *store.Draft, now time.Duration) {
	t, h := &f.troubles, f.presence
	suspects := map[string]string{} // their types, by name
	suspect := func(name string) {
		if m, listed := d.Machine(name); m.Stage == store.Serving || m.Stage == store.Warned {
			suspects[name] = m.Type
		} else if own, ok := h.OwnMachine(name); ok && !listed && h.Present(name, now) {
			suspects[name] = own.Type
		}
	}
	for name := range h.Ailing() {
		suspect(name)
	}
	for name := range h.Lost() {
		suspect(name)
	}
	for name := range t.machines {
		suspect(name)
	}

	unwell, outliers, all := 0, 0, h.OwnCount()
	for g, tally := range d.Base.Tallies() {
		all += tally.Count * sets.OneIf(g.Stage == store.Serving || g.Stage == store.Warned)
	}
	for name := range suspects {
		report, ailing := h.Ailment(name), h.IsAiling(name)
		outliers += sets.OneIf(report.Outlier && t.machines[name].net >= presence.DeadAfter) // while a bad spell moves on, both sets look bad
		unwell += sets.OneIf(ailing || !h.Attached(name) || t.machines[name].net >= presence.MissingAfter)
	}
	t.shared, t.mostWell = 2*unwell > all && all > 1, 2*unwell < all
	covered := float64(outliers) < (d.Settings().ReserveState().Share-plan.StartingReserve)*float64(all)

	f.reviewTypes(d, suspects)
	undecided := 0 // degraded machines that the plan still counts at full speed
	elapsed, was := h.Watched(t.reviewed), t.machines
	t.machines, t.reviewed, t.unsure = map[string]trouble{}, h.Heard(), false
	for name, machineType := range suspects {
		m, report := was[name], h.Ailment(name)
		if report.Degraded || report.Outlier || !h.Attached(name) {
			m.net = min(max(m.net+elapsed, h.Unseen(name)), sharedAfter)
			if report.Degraded && now-h.Began() < 2*presence.SilentAfter {
				m.net = max(m.net, presence.MissingAfter) // the previous leader may have rated it so
			}
			t.unsure = t.unsure || (h.Attached(name) && now-h.Began() < sharedAfter+2*presence.SilentAfter)
		} else {
			m.net -= elapsed
		}
		m.lasted += elapsed
		m.burdened = t.otherAiledBy(machineType, t.reviewed-m.lasted) || cmp.Or(d.Settings().Speeds[machineType], 1) < wellUnder
		speed := d.Settings().Speeds[machineType]
		typeIsSlow := speed != 0 && speed < config.DegradedSpeed
		onlyOutlier := report.Outlier && !report.Degraded
		switch {
		case report.Slow && h.Attached(name) && typeIsSlow:
			m.replace = false // new machines of its type have turned out slow too, and the plan allows for that
		case t.shared:
			longSlow := m.net == sharedAfter && report.Slow && d.Settings().DemandQPS > 0
			m.replace = m.replace || f.Failed(name) || longSlow
			if d.Settings().DemandQPS == 0 && h.Attached(name) {
				m.net = min(m.net, presence.MissingAfter) // or the last to recover would be replaced as soon as they were few
			}
		case covered && onlyOutlier && m.lasted < CoveredAfter:
			m.net = min(m.net, presence.DeadAfter) // or it would be replaced as soon as it recovered
		default:
			m.replace = m.replace || (m.net > presence.DeadAfter && h.Attached(name)) // or it is about to be dead
		}
		if m.net > 0 {
			t.machines[name] = m
		}
		undecided += sets.OneIf(report.Degraded && !m.replace && m.lasted <= sharedAfter)
	}
	t.unsure = t.unsure || float64(undecided) > plan.StartingReserve*float64(all)
}

// reviewTypes notes which types have a slow machine, or run well under their profile. suspects has machines' types, by name.
func (f *Fleet) reviewTypes(d *store.Draft, suspects map[string]string) {
	was, is := f.troubles.ailingSince, map[string]time.Duration{}
	note := func(machineType string) { is[machineType] = cmp.Or(was[machineType], f.presence.Heard()) }
	for name, machineType := range suspects {
		if f.presence.Ailment(name).Slow {
			note(machineType)
		}
	}
	for machineType, speed := range d.Settings().Speeds {
		if speed < wellUnder {
			note(machineType)
		}
	}
	f.troubles.ailingSince = is
}

// otherAiledBy reports whether another type of the same pool has been short of its capacity since before a time.
func (t *troubles) otherAiledBy(machineType string, at time.Duration) bool {
	for other, since := range t.ailingSince {
		if other != machineType && catalog.TagOf(other) == catalog.TagOf(machineType) && since < at {
			return true
		}
	}
	return false
}

// Replacing reports whether a rented machine still serves, but is to be replaced.
func (f *Fleet) Replacing(m store.Machine) bool {
	return m.Stage == store.Serving && (m.Stray || f.troubles.machines[m.Name].replace)
}

// Condemned reports whether a machine, rented or not, has been marked for replacement.
func (f *Fleet) Condemned(name string) bool { return f.troubles.machines[name].replace }

// NoteDegradedSpeeds takes the latest sample of the degraded machines' speeds, by type.
func (f *Fleet) NoteDegradedSpeeds(speeds map[string]float64) { f.troubles.speeds = speeds }

// ReplaceStrays has each stray replaced. Where the budget has no room for both, they go first in waves, once that buys anything.
// A pool's last machine waits for room, since its model would have none for a boot.
func (f *Fleet) ReplaceStrays(d *store.Draft) {
	t, room := &f.troubles, 1+d.Base.Version.Machines/pool.DipWaves
	going := map[string]int{} // by tag
	for _, name := range d.Base.Strays() {
		m, tag := t.machines[name], catalog.TagOf(d.Base.Machine(name).Type)
		m.replace, m.inWave = true, room > 0 && going[tag]+1 < d.Base.RentedIn(tag) && d.Base.Counted() && d.Base.AllServing()
		if m.inWave {
			room, going[tag] = room-1, going[tag]+1
		}
		t.machines[name] = m
	}
}
