package pool

import (
	"maps"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/plan"
)

const (
	// BootMargin is the time, beyond its boot, from planning a machine until it is in the rating.
	BootMargin = 4 * time.Second
	// briefNotice is a notice so short that waiting for the quota to come free beats booting another type.
	briefNotice = 10 * time.Second
)

// Situation is all that the choice of moves depends on. It shares nothing that changes, so it can leave the node's
// goroutine. It holds no time, so that it stays equal from round to round until something calls for a new choice.
type Situation struct {
	Settings    Settings
	Dispatchers int
	Zones       []string // of the dispatchers, if the catalog has any
	Stock       []Stock  // in the catalog's order
	Free        catalog.Money
	Ration      *Ration // nil if launches have no limit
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

// Stock counts one type's machines.
type Stock struct {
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

	SoldOut  bool // none can be rented, for whatever reason
	Scarce   bool // it is sold out only for now
	Refused  bool // the cloud has refused it lately
	Probe    bool // one is to be rented, to find out whether an outage is over
	ZoneLost bool // its whole zone is out
	Slow     bool // it boots too slowly to replace the warned machines
	OnTrial  bool // its speed is still to be measured, after it expired or the profile changed
}

func (s Stock) Held() int { return s.Coming + s.Serving + s.Missing }

// forgetComing stops counting on the machines that are still to come up.
func (s *Stock) forgetComing(price catalog.Money) {
	s.HeldPrice = max(0, s.HeldPrice-money(s.Coming)*price)
	s.Coming, s.Requested = 0, 0
}

// forgetMissing counts the machines that are at no dispatcher as leaving.
func (s *Stock) forgetMissing(price catalog.Money) {
	s.HeldPrice = max(0, s.HeldPrice-money(s.Missing)*price)
	s.Leaving += s.Missing
	s.Missing = 0
}

// answering counts the machines that serve, and can be relied on to take the place of others.
func (s Stock) answering() int { return s.Serving - s.Quiet }

// Room is how many more machines the quota and an amount of money allow.
func (s Stock) Room(t *catalog.Type, free catalog.Money) int {
	n := catalog.MaxMachines
	if t.Price > 0 {
		n = int(free / t.Price)
	}
	if t.MaxCount > 0 {
		n = min(n, t.MaxCount-s.Held()-s.Warned-s.Leaving-s.Unwell-s.Others)
	}
	return max(0, n)
}

// HeedOutages treats the types whose launches wouldn't come up as refused, and stops counting on those that boot.
// In a zone that is lost, it also stops waiting for the machines that are missing.
func (s *Situation) HeedOutages(outages *plan.Outages, now time.Duration) {
	present := make([]plan.Presence, len(s.Stock))
	for i, k := range s.Stock {
		present[i] = plan.Presence{
			Rentable: !k.SoldOut, Answering: k.answering()+k.Warned+k.UnwellRated > 0, Booting: k.Coming > 0, Missing: k.Missing > 0,
		}
	}
	for i, verdict := range outages.Judge(&s.Settings.Catalog, present, now) {
		k, price := &s.Stock[i], s.Settings.Catalog.Types[i].Price
		if verdict.ZoneLost {
			k.ZoneLost = true
			k.forgetMissing(price)
		}
		if verdict.Avoid {
			k.SoldOut, k.Scarce, k.Refused = true, true, true
			k.Probe, k.Probing = verdict.Probe, k.Coming
			k.forgetComing(price)
		}
	}
}

// Fit works out what there is time for within a notice.
func (s *Situation) Fit(notice time.Duration) {
	s.Waves, s.Brief = 1, notice < briefNotice
	slowest, allowed := time.Duration(0), max(notice-BootMargin, s.quickestCover(notice))
	for i, t := range s.Settings.Catalog.Types {
		k := &s.Stock[i]
		k.Slow = t.Boot > allowed
		available := !k.SoldOut && (t.MaxCount == 0 || k.Held() < t.MaxCount)
		if t.Boot+BootMargin <= notice && available {
			slowest = max(slowest, t.Boot+BootMargin)
		}
	}
	if slowest > 0 {
		s.Waves += min(int(notice/slowest), maxWaves-1)
	}
}

// quickestCover returns the least boot time for which the types that can be rented now could do the warned machines' work.
// It matters when none is sure to be in time: the gap is then as short as it can be, and often there is none. The result is
// negative if there is no such time, or if replacing them like for like is about as quick.
func (s *Situation) quickestCover(notice time.Duration) time.Duration {
	types, best := s.Settings.Catalog.Types, node.Never
	fresh := func(i int, k Stock) int {
		if k.SoldOut {
			return 0
		}
		return k.Coming + k.Room(&types[i], s.Settings.Budget)
	}
	needed := s.Limit(s.Count(func(_ int, k Stock) int { return k.Warned }))
	for _, t := range types {
		could := s.Count(fresh)
		maps.DeleteFunc(could, func(name string, _ int) bool { return s.Settings.Catalog.Type(name).Boot > t.Boot })
		if s.Limit(could) >= needed {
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

// Count counts each type's machines in some way, and leaves out the zeros.
func (s *Situation) Count(count func(i int, k Stock) int) plan.Pool {
	p := plan.Pool{}
	for i, k := range s.Stock {
		if n := count(i, k); n > 0 {
			p[s.Settings.Catalog.Types[i].Name] = n
		}
	}
	return p
}

// Healthy returns the machines that the rating is based on.
func (s *Situation) Healthy() plan.Pool {
	return s.Count(func(_ int, k Stock) int { return k.Serving + k.Warned + k.Own + k.UnwellRated })
}

func (s *Situation) DearFirst() []int {
	return plan.DearFirst(&s.Settings.Catalog, &s.Settings.Workload)
}

// Request returns the planner's request, as if nothing were rented yet.
func (s *Situation) Request() plan.Request {
	r := plan.Request{
		Catalog: &s.Settings.Catalog, Workload: &s.Settings.Workload, Policy: s.Settings.Policy,
		Budget: s.Settings.Budget, DemandQPS: s.Settings.DemandQPS, Dispatchers: s.Dispatchers, Zones: s.Zones,
		Reserve: s.Settings.ReserveState().Share, Supply: map[string]plan.Supply{}, Uninsured: s.Shifting,
		ClientZones: s.Settings.ClientZones, InsureZone: s.Settings.InsureZone, Sharing: s.Settings.Sharing, Minor: s.Settings.Minor,
		Staging: s.Settings.Staging,
	}
	for i, t := range s.Settings.Catalog.Types {
		r.Supply[t.Name] = plan.Supply{Speed: s.Settings.Speeds[t.Name], ZoneLost: i < len(s.Stock) && s.Stock[i].ZoneLost}
	}
	return r
}

func (s *Situation) rating(p plan.Pool) float64 {
	if len(p) == 0 {
		return 0
	}
	return plan.Rating(s.Request(), p)
}

func (s *Situation) Limit(p plan.Pool) float64 {
	return plan.Limit(&s.Settings.Catalog, &s.Settings.Workload, p)
}
