package pool

import (
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/observe"
	"larkspur/internal/control/plan"
)

// obstacles says what a target must work around during a notice.
type obstacles struct {
	inTime bool // rent only types that boot before the notice ends
	quota  bool // warned machines keep their place in the quota
}

// question returns the situation without the parts that the leader's own moves change. The leader keeps its target for as
// long as this stays the same.
//
// The planner favours what is held, and its ratings have some noise. If it were asked again after each move, it could want
// one machine more whenever there are n, and one fewer whenever there are n+1, and that machine would be rented over and
// over.
func (s *Situation) question() *Situation {
	q := &Situation{Settings: s.Settings, Dispatchers: s.Dispatchers, Zones: s.Zones, Waves: min(s.Waves, 1), Brief: s.Brief, Shifting: s.Shifting, Growing: s.Growing}
	for i, k := range s.Stock {
		kept := Stock{Warned: k.Warned, Own: k.Own, Others: k.Others, SoldOut: k.SoldOut, Slow: k.Slow, Unwell: k.Unwell - k.Failed, ZoneLost: k.ZoneLost}
		kept.HeldPrice = k.HeldPrice - money(k.Held())*s.Settings.Catalog.Types[i].Price
		if k.SoldOut {
			kept.Serving = k.Held() // they can't be replaced like for like
		}
		q.Stock = append(q.Stock, kept)
	}
	return q
}

// target returns the pool to move to. Its Pool has only the rented machines, and its rating counts the operator's too.
//
// During a notice it prefers a pool that can be up before the warned machines go. If none meets the demand, it takes
// the pool that is best once they have gone.
func (s *Situation) target() plan.Plan {
	if len(s.Settings.Pool) > 0 {
		return s.describe(s.affordable(s.Settings.Pool))
	}
	if s.Waves > 0 && s.Settings.DemandQPS > 0 {
		for _, lim := range []obstacles{{inTime: true, quota: true}, {inTime: s.Brief, quota: true}} {
			if p, err := s.solve(lim); err == nil && (!p.Short || !s.withoutReserve().describe(p.Pool).Short) {
				return s.outlastingNotice(p)
			}
		}
	}
	p, err := s.solve(obstacles{})
	if err != nil {
		if held := s.held(); held.Price <= s.Settings.Budget {
			return held // nothing that can be rented now would serve, which is no reason to give up what we have
		}
		return s.describe(plan.Pool{})
	}
	return p
}

// outlastingNotice returns a plan that was made for a notice, or the pool that is held if that plan only gives up machines
// which will be wanted again afterwards. Once it is too late to rent all of its insurance, the planner finds no use for a part of
// it: with 14 of 16 machines up and no money for the rest, it kept 11.
func (s *Situation) outlastingNotice(p plan.Plan) plan.Plan {
	added, dropped, _ := s.swap(p.Pool)
	onlyDrops := added == 0 && dropped > 0
	if !onlyDrops || !slices.ContainsFunc(s.Stock, func(k Stock) bool { return k.Slow }) {
		return p
	}
	if later, err := s.solve(obstacles{}); err == nil && s.onlyAdds(later.Pool) {
		return s.held()
	}
	return p
}

// withoutLateComers returns the situation without the machines that are still coming, if it is that of a model version which
// is losing weight and can do without them. Their money is better spent on the version that gains.
func (s *Situation) withoutLateComers() *Situation {
	if !s.Shifting || s.Growing {
		return s
	}
	up := *s
	up.Stock = slices.Clone(s.Stock)
	for i := range up.Stock {
		up.Stock[i].forgetComing(s.Settings.Catalog.Types[i].Price)
	}
	if up.held().Short {
		return s
	}
	return &up
}

// minSwapGain is the least share of the price, or of capacity, for which a pool that does its job is changed.
const minSwapGain = 0.01

// steady returns the plan, or the pool that is held if that is about as good.
func (s *Situation) steady(p plan.Plan) plan.Plan {
	held := s.held()
	switch demand := s.Settings.DemandQPS; {
	case held.Price > s.Settings.Budget || s.starvesDeclared(), s.roomier(p, held):
		return p
	case p.Short && s.Settings.Auto && s.Settings.Declared != nil:
		return p // odd queries may leave both rated at 0, and the pool must follow the others' load all the same
	case demand > 0 && !p.Short:
		cheaper := (p.Price + p.Traffic).USD() < (1-minSwapGain)*(held.Price+s.traffic(held)).USD()
		plainlyBetter := held.Short || cheaper || p.Insurance.Cost > 0
		if plainlyBetter || s.insuresBetter(p, held) || s.zonesOf(p) > s.zonesOf(held) {
			return p
		}
	case s.gainsEnough(p, held):
		return p
	}
	held.Insurance = p.Insurance
	return held
}

// gainsEnough reports whether p's higher rating is worth a move from the held pool.
func (s *Situation) gainsEnough(p, held plan.Plan) bool {
	worthASwap := p.RatedQPS > (1+minSwapGain)*held.RatedQPS && s.repaysItsDip(p, held)
	return worthASwap || (p.RatedQPS > held.RatedQPS && s.onlyAdds(p.Pool))
}

// roomier reports whether one plan has more of the memory that the models need than another.
func (s *Situation) roomier(p, than plan.Plan) bool {
	return plan.LackOfMemory(s.Request(), s.withOwn(p.Pool)) < plan.LackOfMemory(s.Request(), s.withOwn(than.Pool))
}

// withOwn returns rented machines together with the operator's.
func (s *Situation) withOwn(rented plan.Pool) plan.Pool {
	return s.Count(func(i int, k Stock) int { return rented[s.Settings.Catalog.Types[i].Name] + k.Own })
}

// traffic returns what a plan's bytes between zones cost an hour.
func (s *Situation) traffic(p plan.Plan) catalog.Money {
	p.Pool = s.withOwn(p.Pool)
	return plan.Traffic(s.Request(), p)
}

// zonesOf counts the zones in which a plan has machines.
func (s *Situation) zonesOf(p plan.Plan) int {
	zones := map[string]bool{}
	for name := range s.withOwn(p.Pool) {
		zones[s.Settings.Catalog.Type(name).Zone] = true
	}
	delete(zones, "")
	return len(zones)
}

// insuresBetter reports whether the held pool lacks the insurance against a lost zone, and a plan gives it or comes clearly nearer.
func (s *Situation) insuresBetter(p, held plan.Plan) bool {
	r, was, is := s.Request(), s.withOwn(held.Pool), s.withOwn(p.Pool)
	if !plan.LacksZoneInsurance(r, was) {
		return false
	}
	return p.Insurance.ZoneCovered || plan.RatingWithoutZone(r, is) > (1+minSwapGain)*plan.RatingWithoutZone(r, was)
}

// repaysItsDip reports whether a plan gains enough over the held one, when machines must go before the budget can pay for
// their successors. Within payback, the gain must serve dipOdds times the queries that are lost while those boot. The loss
// is sure and the gain is not: a machine that has yet to be rented may turn out as slow as the one that it replaces.
func (s *Situation) repaysItsDip(p, held plan.Plan) bool {
	const dipOdds = 2
	added, _, boot := s.swap(p.Pool)
	unpaid := added - (s.Settings.Budget - held.Price)
	if unpaid <= 0 || s.Waves > 0 || len(s.Settings.Retiring) > 0 {
		return true
	}
	kept := s.describe(s.Count(func(i int, k Stock) int { return min(k.Held(), p.Pool[s.Settings.Catalog.Types[i].Name]) }))
	lost := (held.RatedQPS - kept.RatedQPS) * unpaid.USD() / added.USD()
	return (p.RatedQPS-held.RatedQPS)*payback.Seconds() > dipOdds*lost*boot.Seconds()
}

// swap returns the prices of the machines that a pool adds to those held and drops from them, and how long the added take to serve.
func (s *Situation) swap(p plan.Pool) (added, dropped catalog.Money, boot time.Duration) {
	for i, t := range s.Settings.Catalog.Types {
		if more := p[t.Name] - s.Stock[i].Held(); more > 0 {
			added, boot = added+money(more)*t.Price, max(boot, t.Boot+BootMargin)
		} else {
			dropped -= money(more) * t.Price
		}
	}
	return added, dropped, boot
}

// alsoDeclared returns the situation with the declared workload, if the pool must hold that beside the planned one.
// Otherwise it returns nil.
func (s *Situation) alsoDeclared() *Situation {
	if s.Settings.Declared == nil || !s.Settings.KeepsDeclared() {
		return nil
	}
	declared := *s
	declared.Settings.Workload = *s.Settings.Declared
	return &declared
}

// starvesDeclared reports whether the machines that are held fall short of a declared workload that they must hold too.
func (s *Situation) starvesDeclared() bool {
	declared := s.alsoDeclared()
	return declared != nil && declared.held().Short
}

func (s *Situation) onlyAdds(p plan.Pool) bool {
	return len(s.Count(func(i int, k Stock) int { return k.Held() - p[s.Settings.Catalog.Types[i].Name] })) == 0
}

// held returns the plan of keeping things as they are.
func (s *Situation) held() plan.Plan {
	p := s.describe(s.Count(func(_ int, k Stock) int { return k.Held() }))
	p.Price = 0
	for _, k := range s.Stock {
		p.Price += k.HeldPrice
	}
	return p
}

// ownSuffix makes the name of the type that stands for an operator's machines while planning. No file can hold it.
const ownSuffix = "\x00own"

// MaxMarkup is the factor by which a few odd queries may make the pool dearer than the declared workload does. Queries
// that are both huge and urgent need many idle machines, and any client can send them: without a cap, ten a second
// quadruple the spend. Rare huge queries with the usual deadline cost a factor of about 1.5 on a pool of 30 machines, and
// must be served.
const MaxMarkup = 1.75

func (s *Situation) solve(lim obstacles) (plan.Plan, error) {
	r, c := s.holding(lim), s.Settings.Catalog
	c.Types = slices.Clone(c.Types)
	r.Catalog, r.Declared, r.MayShrink = &c, s.Settings.Declared, s.Settings.Auto
	if r.Declared != nil && !observe.Widespread(r.Workload, r.Declared) {
		r.MaxMarkup = MaxMarkup
	}
	for i, t := range s.Settings.Catalog.Types {
		if k, speed := s.Stock[i], s.Settings.Speeds[t.Name]; k.Own > 0 {
			// They get the least price there is, because the planner compares types by what they do for a dollar.
			t.Name, t.Price, t.MaxCount, t.Preemptible = t.Name+ownSuffix, 1, k.Own, false
			c.Types = append(c.Types, t)
			r.Supply[t.Name] = plan.Supply{Held: k.Own, SoldOut: true, Speed: speed}
			r.Budget += money(k.Own)
			r.MaxMarkup = 0 // prices then say nothing of the work
		}
	}
	if held := s.held(); (s.Growing || s.KeepsHeld) && held.Price <= s.Settings.Budget {
		r.AtLeast = held.Pool // its weight rests on them. A better mix can wait for the end of the rollout.
	}
	p, err := plan.Solve(r)
	if err != nil {
		return p, err
	}
	r, p = s.inFewestZones(r, p)
	temporary := s.mayPass() || s.Shifting
	if temporary && r.DemandQPS > 0 && !p.Short {
		p = s.withoutSwap(r, p)
	} else if held := s.held(); p.Short && r.Reserve > plan.StartingReserve && !s.repaysItsDip(p, held) {
		// The swap won't be made, which is no reason to leave unspent what the reserve could use.
		r.AtLeast = held.Pool
		if more, err := plan.Solve(r); err == nil {
			p = more
		}
	}
	return s.rationed(r, s.steady(s.withoutOwn(r, p))), nil
}

// withoutOwn takes the operator's machines out of a plan.
func (s *Situation) withoutOwn(r plan.Request, p plan.Plan) plan.Plan {
	for _, t := range r.Catalog.Types[len(s.Stock):] {
		p.Price -= money(p.Pool[t.Name])
		delete(p.Pool, t.Name)
	}
	return p
}

// payback is how soon a swap of machines must repay its cost. That is its dip in capacity or, if it is made for a mix or a
// delay that may pass, the time for which old and new machines are both billed.
const payback = 5 * time.Minute

// withoutSwap returns a plan that only rents or only releases, unless the given one does both and would soon repay the
// time for which the old machines and their replacements are billed together. In a rollout no swap repays the money
// that it would keep from the next wave.
func (s *Situation) withoutSwap(r plan.Request, p plan.Plan) plan.Plan {
	_, dropped, boot := s.swap(p.Pool)
	if dropped == 0 || boot == 0 {
		return p
	}
	if s.held().Short {
		r.AtLeast = s.Count(func(_ int, k Stock) int { return k.Held() })
	} else {
		r.Supply = maps.Clone(r.Supply)
		for name, supply := range r.Supply {
			supply.SoldOut = true
			r.Supply[name] = supply
		}
	}
	kept, err := plan.Solve(r)
	saving := kept.Price + kept.Traffic - p.Price - p.Traffic
	losesZoneCover := p.Insurance.ZoneCovered && !kept.Insurance.ZoneCovered
	worse := err != nil || kept.Short || losesZoneCover || s.roomier(p, kept)
	if worse || (!s.Shifting && saving.USD()*payback.Seconds() > dropped.USD()*boot.Seconds()) {
		return p
	}
	return kept
}

// affordable returns as much of a pool as the budget pays for.
func (s *Situation) affordable(whole plan.Pool) plan.Pool {
	return plan.Afford(s.holding(obstacles{}), whole)
}

// holding returns the planner's request, with the machines that are rented.
func (s *Situation) holding(lim obstacles) plan.Request {
	r := s.Request()
	for i, t := range s.Settings.Catalog.Types {
		k := s.Stock[i]
		r.Supply[t.Name] = plan.Supply{
			Held: k.Held(), HeldPrice: k.HeldPrice, SoldOut: k.SoldOut, Late: lim.inTime && k.Slow, Speed: s.Settings.Speeds[t.Name],
			Leaving: k.Unwell - k.Failed + k.Others + k.Warned*count(lim.quota), ZoneLost: k.ZoneLost,
		}
	}
	return r
}

// describe returns a plan for a pool that the planner didn't choose.
func (s *Situation) describe(rented plan.Pool) plan.Plan {
	c := &s.Settings.Catalog
	p := plan.Plan{Policy: s.Settings.Policy, Pool: rented, Price: rented.Price(c)}
	if all := s.withOwn(rented); len(all) > 0 {
		p.Layout, p.RatedQPS, p.LimitQPS = plan.Arrange(s.Request(), all), s.rating(all), s.Limit(all)
	}
	p.Short = p.RatedQPS < s.Settings.DemandQPS
	return p
}

// successor returns the target, without the retiring types. They stay in it while the cloud is short of what would
// replace them, or while a fixed demand that they meet can't be met without them.
func (s *Situation) successor() plan.Plan {
	if len(s.Settings.Retiring) == 0 {
		return s.target()
	}
	without := *s
	without.Stock = slices.Clone(s.Stock)
	for i, k := range s.Stock {
		if s.retiring(i) {
			without.Stock[i] = Stock{Own: k.Own, SoldOut: true}
		}
	}
	p := without.target()
	lacksSupply := (p.Short || s.Settings.DemandQPS == 0) && slices.ContainsFunc(s.Stock, func(k Stock) bool { return k.Scarce })
	losesDemand := p.Short && s.Settings.KeepsDeclared() && s.MeetsDemand
	if lacksSupply || losesDemand {
		return s.target()
	}
	return p
}

func (s *Situation) retiring(i int) bool {
	return slices.Contains(s.Settings.Retiring, s.Settings.Catalog.Types[i].Name)
}
