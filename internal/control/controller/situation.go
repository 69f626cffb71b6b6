package controller

import (
	"iter"
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/plan"
)

const (
	// bootMargin is the time, beyond its boot, from planning a machine until it is in the rating.
	bootMargin = 4 * time.Second
	// briefNotice is a notice so short that waiting for the quota to come free beats booting another type.
	briefNotice = 10 * time.Second
	// maxMachines is the most machines in a pool, and maxOfType of one type. The leader drafts a version in one turn of its
	// loop, and a larger one would keep it from its followers until they chose another.
	maxMachines, maxOfType = 60_000, 40_000
)

// situation is all that the choice of moves depends on. It shares nothing that changes, so it can leave the node's
// goroutine. It holds no time, so that it stays equal from round to round until something calls for a new choice.
type situation struct {
	Settings    Settings
	Dispatchers int
	Zones       []string // of the dispatchers, if the catalog has any
	Stock       []stock  // in the catalog's order
	Free        catalog.Money
	Ration      *ration // nil if launches have no limit
	// Waves is how many swaps, one after another, fit in the shortest notice. The last starts when the notice ends.
	Waves int
	// Brief says that the shortest notice is under briefNotice.
	Brief bool
	// MostWell says that over half of the machines are well. Unsure says that this leader is too new to know which to replace.
	MostWell, Unsure bool
	// Unheard says that a dispatcher with machines has just stopped reporting, so that any of those may be gone.
	Unheard bool
	// MeetsDemand says that the saved rating, which is for the traffic that really arrives, reaches the demand.
	MeetsDemand bool
	// Shifting says that the pool is one model version's, in a rollout. If the demand is for a weight that the version
	// doesn't have yet, Growing is set, and CarriesQPS is the rating that it needs meanwhile.
	Shifting, Growing bool
	CarriesQPS        float64
	// KeepsHeld asks for a target that gives no machine up.
	KeepsHeld bool
}

// stock counts one type's machines.
type stock struct {
	Coming    int // requested or booting
	Requested int // of those. It is counted only if launches have a limit.
	Serving   int
	Quiet     int           // of those: they have stopped answering, though not yet for long enough to leave the rating
	Missing   int           // meant to be serving, but at no dispatcher
	HeldPrice catalog.Money // of those three
	Warned    int           // and still in the rating
	Leaving   int           // no longer in the rating, but still in the quota
	Own       int
	Others    int // of other model versions, if the type has a quota
	// Unwell machines are being replaced, and are in none of the counts above. Expendable ones among them may go first if
	// money is short. Failed ones, which are expendable too, answer nothing, and may also go to free the quota.
	Unwell, Expendable, Failed int
	UnwellRated                int // those that are in the rating, the operator's own too
	Probing                    int // they boot during an outage, so they are in none of the counts above

	SoldOut bool // none can be rented, for whatever reason
	Scarce  bool // it is sold out only for now
	Refused bool // the cloud has refused it lately
	Probe   bool // one is to be rented, to find out whether an outage is over
	Slow    bool // it boots too slowly to replace the warned machines
	OnTrial bool // its speed is still to be measured, after it expired or the profile changed
}

func (s stock) held() int { return s.Coming + s.Serving + s.Missing }

// forgetComing stops counting on the machines that are still to come up.
func (s *stock) forgetComing(price catalog.Money) {
	s.HeldPrice = max(0, s.HeldPrice-money(s.Coming)*price)
	s.Coming, s.Requested = 0, 0
}

// answering counts the machines that serve, and can be relied on to take the place of others.
func (s stock) answering() int { return s.Serving - s.Quiet }

// room is how many more machines the quota and an amount of money allow.
func (s stock) room(t *catalog.Type, free catalog.Money) int {
	n := catalog.MaxMachines
	if t.Price > 0 {
		n = int(free / t.Price)
	}
	if t.MaxCount > 0 {
		n = min(n, t.MaxCount-s.held()-s.Warned-s.Leaving-s.Unwell-s.Others)
	}
	return max(0, n)
}

// survey returns the situation that a draft describes. Its work grows only with the machines that aren't simply serving.
func (l *leader) survey(d *draft) *situation {
	now, settings := l.env.Now(), d.settings()
	s := &situation{
		Settings: *settings, Dispatchers: len(d.membership().Dispatchers), Free: d.free(),
		Stock: make([]stock, len(settings.Catalog.Types)), MostWell: l.troubles.mostWell, Unsure: l.troubles.unsure,
		MeetsDemand: d.base.Rating.machinesQPS() >= settings.DemandQPS, Unheard: l.health.overdue(now),
	}
	if d.scope == nil || d.scope.version == "" {
		s.Settings.Budget = d.spendable()
	}
	s.Settings.Catalog = plan.Bounded(settings.Catalog, s.Settings.Budget, maxOfType)
	s.Zones, s.Ration = dispatcherZones(d), l.ration(d, now)
	of := func(machineType string) *stock {
		if i := slices.IndexFunc(settings.Catalog.Types, func(t catalog.Type) bool { return t.Name == machineType }); i >= 0 {
			return &s.Stock[i]
		}
		return new(stock)
	}
	for i, t := range settings.Catalog.Types {
		saved := d.base.tallies[group{t.Name, Serving}]
		supply := l.ledger.Supply(t.Name)
		rents, scarce := l.rents(settings, t.Name), supply.Scarce
		s.Stock[i] = stock{
			Serving: saved.count, HeldPrice: saved.price, SoldOut: !rents || scarce, Scarce: rents && scarce, OnTrial: l.onTrial(&t),
			Refused: supply.Lately,
		}
	}
	if in := d.scope; in != nil {
		s.Shifting, s.Growing, s.CarriesQPS = in.shifting, in.growing, in.carriesQPS
		for i, t := range settings.Catalog.Types {
			s.Stock[i].Others = in.others[plainType(t.Name)] * count(t.MaxCount > 0)
		}
	}
	notice := node.Never
	for name := range l.exceptions(d) {
		if saved := d.base.machines[name]; saved.Stage == Serving {
			of(saved.Type).Serving--
			of(saved.Type).HeldPrice -= saved.Price
		}
		m, ok := d.machine(name)
		if !ok || m.Own || !d.has(m.Type) {
			continue
		}
		k, present := of(m.Type), l.rated(name, now)
		if l.stays(m) {
			k.HeldPrice += m.Price
		}
		switch {
		case m.coming():
			k.Coming++
			k.Requested += count(m.Stage == Requested && s.Ration != nil)
		case l.troubles.replacing(m):
			k.Unwell++
			k.Expendable += count(l.expendable(d, name))
			k.Failed += count(l.failed(name))
			k.UnwellRated += count(present)
		case m.Stage == Serving && present:
			k.Serving++
			k.Quiet += count(l.health.absence(name, now) > quietAfter)
		case m.Stage == Serving:
			k.Missing++
		case m.Stage == Warned && present && l.noticeLeft(name, now) > 0:
			k.Warned++
			notice = min(notice, l.noticeLeft(name, now))
		default:
			k.Leaving++
		}
	}
	for name, m := range l.health.own {
		if _, listed := d.machine(name); !listed && l.rated(name, now) && m.Model.Real == settings.RealModel {
			unwell := l.troubles.machines[name].replace
			of(m.Type).Own += count(!unwell)
			of(m.Type).UnwellRated += count(unwell)
		}
	}
	// A machine that no dispatcher has reported in this term may keep a rating up, but not raise it: the previous leader
	// may have found it missing.
	for _, name := range sortedKeys(l.health.inherited) {
		m, _ := d.machine(name)
		switch k := of(m.Type); {
		case k.Serving+k.Warned+k.Own <= d.base.Rating.Healthy[m.Type]:
		case m.Stage == Serving:
			k.Serving, k.Missing = k.Serving-1, k.Missing+1
		case m.Stage == Warned && l.noticeLeft(name, now) > 0:
			k.Warned, k.Leaving = k.Warned-1, k.Leaving+1
		}
	}
	s.heedOutages(&l.outages, now)
	if notice != node.Never {
		s.fit(notice)
	}
	return s
}

func count(is bool) int {
	if is {
		return 1
	}
	return 0
}

// exceptions returns the names of the machines that the tally of serving ones doesn't describe.
func (l *leader) exceptions(d *draft) map[string]struct{} {
	names := maps.Clone(d.base.passing)
	include(names, maps.Keys(d.moved), maps.Keys(l.health.lost), maps.Keys(l.health.relapses), maps.Keys(l.troubles.machines))
	return names
}

func include(set map[string]struct{}, lists ...iter.Seq[string]) {
	for _, names := range lists {
		for name := range names {
			set[name] = struct{}{}
		}
	}
}

// heedOutages treats the types whose launches wouldn't come up as refused, and stops counting on those that boot.
func (s *situation) heedOutages(outages *plan.Outages, now time.Duration) {
	present := make([]plan.Presence, len(s.Stock))
	for i, k := range s.Stock {
		present[i] = plan.Presence{Rentable: !k.SoldOut, Answering: k.answering()+k.Warned+k.UnwellRated > 0, Booting: k.Coming > 0}
	}
	for i, verdict := range outages.Judge(&s.Settings.Catalog, present, now) {
		if k := &s.Stock[i]; verdict.Avoid {
			k.SoldOut, k.Scarce, k.Refused = true, true, true
			k.Probe, k.Probing = verdict.Probe, k.Coming
			k.forgetComing(s.Settings.Catalog.Types[i].Price)
		}
	}
}

// fit works out what there is time for within a notice.
func (s *situation) fit(notice time.Duration) {
	s.Waves, s.Brief = 1, notice < briefNotice
	slowest, allowed := time.Duration(0), max(notice-bootMargin, s.quickestCover(notice))
	for i, t := range s.Settings.Catalog.Types {
		k := &s.Stock[i]
		k.Slow = t.Boot > allowed
		if t.Boot+bootMargin <= notice && !k.SoldOut && (t.MaxCount == 0 || k.held() < t.MaxCount) {
			slowest = max(slowest, t.Boot+bootMargin)
		}
	}
	if slowest > 0 {
		s.Waves += min(int(notice/slowest), maxWaves-1)
	}
}

// quickestCover returns the least boot time for which the types that can be rented now could do the warned machines' work.
// It matters when none is sure to be in time: the gap is then as short as it can be, and often there is none. The result is
// negative if there is no such time, or if replacing them like for like is about as quick.
func (s *situation) quickestCover(notice time.Duration) time.Duration {
	types, best := s.Settings.Catalog.Types, node.Never
	fresh := func(i int, k stock) int {
		if k.SoldOut {
			return 0
		}
		return k.Coming + k.room(&types[i], s.Settings.Budget)
	}
	needed := s.limit(s.pool(func(_ int, k stock) int { return k.Warned }))
	for _, t := range types {
		could := s.pool(fresh)
		maps.DeleteFunc(could, func(name string, _ int) bool { return s.Settings.Catalog.Type(name).Boot > t.Boot })
		if s.limit(could) >= needed {
			best = min(best, t.Boot)
		}
	}
	for i, k := range s.Stock {
		switch {
		case k.Warned == 0 || best == node.Never:
		case fresh(i, k) >= k.Warned && types[i].Boot <= best:
		case s.Brief && !k.SoldOut && notice+types[i].Boot <= best+briefNotice: // their quota will soon be free
		default:
			return best
		}
	}
	return -1
}

// maxWaves caps situation.Waves, which would have no bound for a type that boots in next to no time.
const maxWaves = 10

// pool counts each type's machines in some way, and leaves out the zeros.
func (s *situation) pool(count func(i int, k stock) int) plan.Pool {
	p := plan.Pool{}
	for i, k := range s.Stock {
		if n := count(i, k); n > 0 {
			p[s.Settings.Catalog.Types[i].Name] = n
		}
	}
	return p
}

// healthy returns the machines that the rating is based on.
func (s *situation) healthy() plan.Pool {
	return s.pool(func(_ int, k stock) int { return k.Serving + k.Warned + k.Own + k.UnwellRated })
}

func (s *situation) dearFirst() []int {
	return plan.DearFirst(&s.Settings.Catalog, &s.Settings.Workload)
}

// request returns the planner's request, as if nothing were rented yet.
func (s *situation) request() plan.Request {
	r := plan.Request{
		Catalog: &s.Settings.Catalog, Workload: &s.Settings.Workload, Policy: s.Settings.Policy,
		Budget: s.Settings.Budget, DemandQPS: s.Settings.DemandQPS, Dispatchers: s.Dispatchers, Zones: s.Zones,
		Reserve: s.Settings.ReserveState().Share, Supply: map[string]plan.Supply{}, Uninsured: s.Shifting,
	}
	for name, speed := range s.Settings.Speeds {
		r.Supply[name] = plan.Supply{Speed: speed}
	}
	return r
}

func (s *situation) rating(p plan.Pool) float64 {
	if len(p) == 0 {
		return 0
	}
	return plan.Rating(s.request(), p)
}

func (s *situation) limit(p plan.Pool) float64 {
	return plan.Limit(&s.Settings.Catalog, &s.Settings.Workload, p)
}
