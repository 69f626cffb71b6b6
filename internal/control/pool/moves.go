package pool

import (
	"cmp"
	"reflect"
	"slices"
	"sort"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/plan"
)

const (
	// When the budget can't pay for a machine and its replacement together, the old one must go first, and capacity dips
	// while the new one boots. MinDipGain is the least factor by which capacity must then rise for that to be worth it.
	MinDipGain = 1.02
	// farGain is that factor for a fixed demand that would still not be met.
	farGain = 1.25
	// DipWaves is how many waves such a swap of the whole pool takes. Each releases at most 1/DipWaves of the budget,
	// which bounds the dip.
	DipWaves = 20
)

// Moves are the next steps from a situation towards its target. Each slice is in the catalog's order.
type Moves struct {
	*Situation
	Target plan.Plan
	// floor is the result of baseline when the target was chosen, or after the latest release towards it. Whatever
	// capacity has come up since then may be released in turn, so that each wave of new machines pays for the next.
	floor float64
	// DeclaredQPS is what the machines that serve are rated for in the declared workload, if a version's weight must wait for that too.
	DeclaredQPS *float64

	Rent []int
	// What to give up: lasting machines that aren't serving, those that are, and warned ones.
	DropIdle, DropServing, DropWarned []int
	// The unwell machines to give up: those whose replacements serve, and those that must make room for them.
	DropReplaced, DropExpendable []int
}

func newMoves(s *Situation, target plan.Plan) *Moves {
	none := func() []int { return make([]int, len(s.Stock)) }
	return &Moves{s, target, 0, nil, none(), none(), none(), none(), none(), none()}
}

// choose works out the moves. It rents new machines before it releases old ones, unless money or a quota leaves no room
// for both. It keeps the target of the previous moves, which may be nil, if nothing that the target depends on has
// changed.
func choose(s *Situation, previous *Moves) *Moves {
	m := newMoves(s, plan.Plan{})
	if previous.settles(s) {
		m.Target, m.floor = previous.Target, previous.floor
	} else {
		m.Target = s.withoutLateComers().successor()
		m.floor = m.baseline()
	}
	if s.Shifting && s.Settings.KeepsDeclared() {
		m.DeclaredQPS = new(cmp.Or(s.alsoDeclared(), s).rating(s.Count(func(_ int, k Stock) int { return k.Serving + k.Warned + k.Own })))
	}
	if s.Free < 0 {
		return m // evict comes first
	}
	paid, blocked := m.rentWhatFits()
	m.dropSpare()
	m.dropStuck()
	leaving := m.Any(func(k Stock) bool { return k.Leaving > 0 }) // so room is about to come free
	leaving = m.probe(paid, blocked) || leaving
	leaving = m.dropUnwell(paid, blocked, leaving) || leaving
	servesOnTrial := func(k Stock) bool { return k.OnTrial && k.Serving > 0 }
	if blocked > 0 && !leaving && !m.Any(servesOnTrial) {
		m.makeRoom(paid, blocked)
	}
	dropsWhileGrowing := m.Growing && slices.Max(m.DropServing) > 0
	if dropsWhileGrowing && m.held().Price <= m.Settings.Budget && m.ratingLeft() < m.CarriesQPS {
		clear(m.DropServing)
	}
	if slices.Max(m.DropServing)+slices.Max(m.DropIdle) > 0 {
		m.floor = m.baseline()
	}
	if blocked > 0 && m.stalled() {
		m.fillUp()
	}
	return m
}

// probe rents a machine to test an outage with, from money that the target leaves. If the target lacks money, it gives up
// such machines instead, and reports whether any go.
func (m *Moves) probe(paid, blocked catalog.Money) (dropped bool) {
	for i, k := range m.Stock {
		if t := &m.Settings.Catalog.Types[i]; blocked > 0 {
			m.DropIdle[i] += k.Probing
			dropped = dropped || k.Probing > 0
		} else if k.Probe && k.Room(t, m.Free-paid) > 0 {
			m.Rent[i], paid = 1, paid+t.Price
		}
	}
	return dropped
}

// stalled reports whether a pool that is short of a fixed demand waits for a swap which won't be made, and for nothing else.
func (m *Moves) stalled() bool {
	leavesMoneyIdle := m.keepsAll() && m.None() && m.Free > 0
	changing := m.Shifting || m.Unsure || len(m.Settings.Retiring) > 0
	unsettled := func(k Stock) bool {
		hardToGet := k.Scarce || k.Refused || k.OnTrial
		return k.Coming+k.Missing+k.Warned+k.Leaving+k.Unwell > 0 || hardToGet
	}
	return leavesMoneyIdle && !changing && !m.Any(unsettled)
}

// fillUp spends what is left on the best pool that keeps every machine, if that is any larger.
func (m *Moves) fillUp() {
	keeping := *m.Situation
	keeping.KeepsHeld = true
	more := newMoves(m.Situation, keeping.target())
	if paid, _ := more.rentWhatFits(); paid > 0 && m.onlyAdds(more.Target.Pool) {
		m.Target, m.Rent = more.Target, more.Rent
	}
}

// settles reports whether the target of the moves, which may be nil, still holds in a later situation.
func (m *Moves) settles(s *Situation) bool {
	if !m.suffices(s) {
		return false
	}
	nextWaveDue := m.Target.Rationed && s.Ration != nil && s.Ration.NextWave
	return !nextWaveDue
}

// suffices is like settles, but it also passes a rationed target that the next wave of launches may make cheaper.
func (m *Moves) suffices(s *Situation) bool {
	// A target from before an eviction priced the machines that stay at the mean of all, and the dearest have gone.
	if m == nil || (m.Free < 0 && s.Free >= 0) {
		return false
	}
	return (m.backlogged() || !s.backlogged()) && reflect.DeepEqual(s.question(), m.question())
}

func (m *Moves) wanted(i int) int { return m.Target.Pool[m.Settings.Catalog.Types[i].Name] }

func (m *Moves) Any(is func(Stock) bool) bool { return slices.ContainsFunc(m.Stock, is) }

func (m *Moves) None() bool {
	return !slices.ContainsFunc(slices.Concat(m.Rent, m.DropIdle, m.DropServing, m.DropWarned, m.DropReplaced, m.DropExpendable),
		func(n int) bool { return n > 0 })
}

// keepsAll reports whether a fixed demand needs every machine that serves, and even the target falls short of it.
// None is then given up before its replacement is serving, unless the pool is far from the best.
func (m *Moves) keepsAll() bool { return m.Settings.KeepsDeclared() && m.Target.Short }

// rentWhatFits returns the price of what it rents, and of what the target needs beyond that.
func (m *Moves) rentWhatFits() (paid, blocked catalog.Money) {
	standIn := false // a type that does more for its price is scarce
	for _, i := range slices.Backward(m.DearFirst()) {
		t, k := &m.Settings.Catalog.Types[i], m.Stock[i]
		lack := m.wanted(i) - k.Held()
		standIn = standIn || k.Scarce
		if lack <= 0 || k.SoldOut {
			continue
		}
		free := m.Free - paid
		if standIn && m.keepsAll() && free >= t.Price {
			// One machine's price stays unspent, so that the first of these can be replaced once the better type is back.
			free -= t.Price
			if paid == 0 && len(m.Count(func(_ int, k Stock) int { return k.Held() })) == 0 {
				free = max(free, t.Price) // but not at the cost of having none
			}
		}
		n := min(lack, k.Room(t, free))
		m.Rent[i] = n
		paid += t.Price * money(n)
		blocked += t.Price * money(lack-n)
	}
	return paid, blocked
}

// dropSpare gives up the machines that the target has no place for, once the target itself is serving. Until then they
// carry the load, and even one that is still booting stays: it may be up sooner than its cheaper successor.
func (m *Moves) dropSpare() {
	if m.Unsure || m.Unheard {
		return // what looks spare may be the previous leader's replacements for unwell machines, or be needed for lost ones
	}
	behind := 0 // types that have fewer machines answering than the target, or are on trial
	for i, k := range m.Stock {
		if k.answering() < m.wanted(i) || (k.OnTrial && m.wanted(i) > 0) {
			behind++
		}
	}
	for i, k := range m.Stock {
		spare := max(0, k.Held()-m.wanted(i))
		if behind == 0 || (behind == 1 && k.Serving < m.wanted(i)) {
			m.DropIdle[i] = min(spare, k.Coming+k.Missing)
			m.DropServing[i] = spare - m.DropIdle[i]
		}
		if behind == 0 && (m.Settings.DemandQPS > 0 || len(m.Settings.Pool) > 0) && !m.Target.Short {
			m.DropWarned[i] = k.Warned
		}
	}
}

// dropUnwell gives up the unwell machines whose replacements serve. If there are none, it gives up those that must go for
// their replacements to be rented, as far as they may (see stock). It reports whether any go.
func (m *Moves) dropUnwell(paid, blocked catalog.Money, leaving bool) bool {
	if !m.Any(func(k Stock) bool { return k.Unwell > 0 }) {
		return false
	}
	// A target that the quotas hold down has no replacements in it, so the unwell machines stay beside it.
	wantsMore := m.Target.Short || m.Settings.DemandQPS == 0
	heldDown := blocked == 0 && len(m.Settings.Pool) == 0 && wantsMore
	waiting := paid > 0 || m.Any(func(k Stock) bool { return k.Coming > 0 })
	if (!waiting || blocked > 0) && !heldDown { // if their money is needed, don't wait for a slower type to boot
		needed := m.Limit(m.Target.Pool)
		for _, i := range m.DearFirst() {
			m.DropReplaced[i] = sort.Search(m.Stock[i].Unwell, func(n int) bool {
				m.DropReplaced[i] = n + 1
				return m.Limit(m.Count(func(i int, k Stock) int {
					return k.answering() + k.Unwell - m.DropServing[i] - m.DropReplaced[i]
				})) < needed
			})
		}
	}
	if replaced := slices.Max(m.DropReplaced) > 0; replaced || leaving {
		return replaced
	}
	unpaid := paid + blocked - m.Free
	for _, i := range m.DearFirst() {
		k, price := m.Stock[i], m.Settings.Catalog.Types[i].Price
		lack := m.wanted(i) - k.Held() - m.Rent[i]
		mayChangeType := !waiting && len(m.Settings.Pool) == 0
		if mayChangeType || m.Free-paid < price { // or only the quota calls for a dearer replacement, and the next swap frees it
			m.DropExpendable[i] = min(k.Expendable, machinesFor(unpaid, price))
		}
		if heldDown {
			m.DropExpendable[i] = k.Failed
		} else if k.Room(&m.Settings.Catalog.Types[i], m.Settings.Budget) < lack+m.Rent[i] {
			m.DropExpendable[i] = max(m.DropExpendable[i], min(k.Failed, lack))
		}
		unpaid -= price * money(m.DropExpendable[i])
	}
	return slices.Max(m.DropExpendable) > 0
}

// lot is a group of like machines that could be given up to make room.
type lot struct {
	index  int // of their type
	drop   *int
	count  int
	price  catalog.Money // of each
	warned bool
	scarce bool // they couldn't be rented again
}

// makeRoom gives up machines so that blocked rentals can go ahead. It starts with those that the demand doesn't need,
// or that have been replaced. If there are none, it lets the rating dip, one wave at a time.
func (m *Moves) makeRoom(paid, blocked catalog.Money) {
	var warned, spare []lot
	for _, i := range m.DearFirst() {
		k, price := m.Stock[i], m.Settings.Catalog.Types[i].Price
		warned = append(warned, lot{i, &m.DropWarned[i], k.Warned, price, true, k.Scarce})
		spare = append(spare, lot{i, &m.DropServing[i], max(0, k.Serving-m.wanted(i)), price, false, k.Scarce})
	}
	goal := m.Target.RatedQPS
	if m.Settings.DemandQPS > 0 {
		goal = min(goal, m.Settings.DemandQPS)
	}
	waiting := m.Any(func(k Stock) bool { return k.Coming > 0 }) // the last wave is still on its way
	freed, short := money(0), m.Waves == 0 && !waiting && m.ratingLeft() < goal
	for _, l := range slices.Concat(warned, spare) {
		most := min(l.count, machinesFor(blocked-freed, l.price))
		*l.drop = sort.Search(most, func(n int) bool {
			*l.drop = n + 1
			return m.ratingLeft() < goal && (!short || m.baseline() < m.floor)
		})
		freed += l.price * money(*l.drop)
		if l.warned && *l.drop < l.count {
			break // or a lasting machine would go while the rating still counts a warned one
		}
	}
	if m.Waves > 0 && m.keepsAll() && m.ratingLeft() < m.Settings.DemandQPS {
		// The target is short, so the goal has passed machines as spare that the demand needs until their notice ends.
		for i := range spare {
			spare[i].count = *spare[i].drop
		}
		if !m.wouldBuy(slices.Concat(warned, spare), paid) {
			clear(m.DropWarned)
			clear(m.DropServing)
			return
		}
	}
	switch {
	case waiting:
		m.cancelBoots(goal, blocked-freed)
	case m.Waves > 1:
		if m.wouldBuy(warned, paid) {
			dip(warned, (paid+blocked)/money(m.Waves)-m.Free-freed, paid+freed == 0)
		}
	case m.Shifting: // the next wave of the rollout brings money without a dip
	case m.Waves > 0 || paid+freed > 0 || m.forbidsDip():
	case len(m.Settings.Retiring) > 0 || (m.needsDip(goal) && !m.wantsRefused()):
		spare = slices.DeleteFunc(spare, func(l lot) bool { return l.scarce })
		if !m.wouldBuy(spare, paid) {
			break
		}
		served := m.ratingLeft() > 0
		dip(spare, min(blocked, m.Settings.Budget/DipWaves), true)
		if served && m.ratingLeft() == 0 {
			clear(m.DropServing) // no swap is worth an outage
		}
	}
}

// forbidsDip reports whether a pool that keeps a declared demand meets it, or is mostly unwell.
func (m *Moves) forbidsDip() bool {
	return (!m.MostWell || m.MeetsDemand) && m.Settings.KeepsDeclared()
}

// needsDip reports whether the machines that stay are so far under the goal that some should make room for better ones.
func (m *Moves) needsDip(goal float64) bool {
	return m.fallsShort(m.ratingLeft(), goal) && (!m.keepsAll() || m.farFrom(goal))
}

// farFrom reports whether the pool is so far under a goal that a swap is worth its dip, even if the demand stays out of reach.
// A pool that waits for a scarce type isn't.
func (m *Moves) farFrom(goal float64) bool {
	return goal > farGain*m.ratingLeft() && !m.Any(func(k Stock) bool { return k.Scarce || k.Refused })
}

// wouldBuy reports whether more than is paid for could be rented, once all of some lots had gone.
func (m *Moves) wouldBuy(lots []lot, paid catalog.Money) bool {
	after := *m.Situation
	after.Stock = slices.Clone(m.Stock)
	for _, l := range lots {
		after.Free += l.price * money(l.count)
		if l.warned {
			after.Stock[l.index].Warned = 0 // which frees their quota
		}
	}
	more, _ := newMoves(&after, m.Target).rentWhatFits()
	return more > paid
}

// wantsRefused reports whether the target needs more of a type that the cloud has refused lately. Money that is free is
// still tried on that type, but no machine is given up for it.
func (m *Moves) wantsRefused() bool {
	for i, k := range m.Stock {
		if k.Refused && k.Held() < m.wanted(i) {
			return true
		}
	}
	return false
}

// fallsShort reports whether a rating is far enough under the goal to give machines up for. Under a fixed demand that
// can be met, any shortfall is.
func (m *Moves) fallsShort(rating, goal float64) bool {
	if goal > MinDipGain*rating {
		return true
	}
	return goal > rating && m.Settings.KeepsDeclared() && !m.Target.Short
}

// cancelBoots frees up to an amount by giving up machines that are still booting, and that the target has no place for.
// They stay if the goal would be met once they are up. They also stay if the cloud may refuse what is to replace them: a
// type that is refused again and again could otherwise keep every other from ever coming up.
func (m *Moves) cancelBoots(goal float64, amount catalog.Money) {
	once := m.Count(func(i int, k Stock) int { return k.Held() + k.Own + m.Rent[i] - m.DropServing[i] })
	if m.Waves > 0 || m.wantsRefused() || !m.fallsShort(m.rating(once), goal) {
		return
	}
	for _, i := range m.DearFirst() {
		if k, price := m.Stock[i], m.Settings.Catalog.Types[i].Price; !k.Scarce {
			m.DropIdle[i] = max(m.DropIdle[i], min(k.Coming, k.Held()-m.DropServing[i]-m.wanted(i), machinesFor(amount, price)))
			amount -= price * money(m.DropIdle[i])
		}
	}
}

// dip gives up machines worth up to an amount. Stuck says that nothing else is making progress, so that at least one must
// go.
func dip(lots []lot, amount catalog.Money, stuck bool) {
	for _, l := range lots {
		n := max(0, int(amount/max(1, l.price)))
		if stuck {
			n = max(n, 1)
		}
		n = min(n, l.count-*l.drop)
		*l.drop += n
		amount -= l.price * money(n)
		stuck = stuck && n == 0
	}
}

// machinesFor returns how many machines of a price it takes to free an amount.
func machinesFor(amount, price catalog.Money) int {
	price = max(1, price)
	return int(max(0, amount+price-1) / price)
}

// ratingLeft is the rating once the moves so far are made. Where the pool must hold the declared workload too, it is the
// lower of the two.
func (m *Moves) ratingLeft() float64 {
	left := m.Count(func(i int, k Stock) int { return k.Serving + k.Warned + k.Own - m.DropServing[i] - m.DropWarned[i] })
	if declared := m.alsoDeclared(); declared != nil {
		return min(m.rating(left), declared.rating(left))
	}
	return m.rating(left)
}

// baseline is the limit of the lasting machines once the moves so far are made. Of those that are booting it counts the
// spare ones, because their arrival replaces nothing.
func (m *Moves) baseline() float64 {
	return m.Limit(m.Count(func(i int, k Stock) int {
		spare := min(k.Coming, k.Held()-m.DropServing[i]-m.wanted(i)) - m.DropIdle[i]
		return k.Serving + k.Own - m.DropServing[i] + max(0, spare)
	}))
}
