package plan

import (
	"fmt"
	"strings"
	"time"

	"larkspur/internal/base/catalog"
)

// Pool counts machines by the name of their type.
type Pool map[string]int

// Machines is the number of machines in the pool.
func (p Pool) Machines() int {
	sum := 0
	for _, n := range p {
		sum += n
	}
	return sum
}

// Price is what the pool costs at the catalog's prices.
func (p Pool) Price(c *catalog.Catalog) catalog.Money {
	var sum catalog.Money
	for i := range c.Types {
		sum += c.Types[i].Price * catalog.Money(p[c.Types[i].Name])
	}
	return sum
}

// Describe lists the pool in the catalog's order, as in "4 accel + 30 small".
func (p Pool) Describe(c *catalog.Catalog) string {
	var parts []string
	for _, name := range c.TypeNames() {
		if p[name] > 0 {
			parts = append(parts, fmt.Sprintf("%d %s", p[name], name))
		}
	}
	return strings.Join(parts, " + ")
}

// counts lists a pool's machines in the order of a catalog's types.
type counts []int

func (p Pool) counts(c *catalog.Catalog) counts {
	n := make(counts, len(c.Types))
	for i := range n {
		n[i] = max(0, p[c.Types[i].Name])
	}
	return n
}

func (n counts) pool(c *catalog.Catalog) Pool {
	p := Pool{}
	for i, count := range n {
		if count > 0 {
			p[c.Types[i].Name] = count
		}
	}
	return p
}

func (n counts) machines() int {
	sum := 0
	for _, count := range n {
		sum += count
	}
	return sum
}

// Request is everything that a plan depends on.
type Request struct {
	Catalog  *catalog.Catalog
	Workload *catalog.Workload
	// Declared, if set, is a second workload for which the pool must be rated at the demand.
	Declared *catalog.Workload
	// MayShrink says that the demand counts work and not queries. The pool must then hold as many products of the declared
	// workload, and only if it can't hold the other.
	MayShrink bool
	// MaxMarkup, if it and Declared are set, bounds the price: at that multiple of the declared workload's pool, or
	// a third over the growth in work if that is more.
	MaxMarkup float64
	Policy    string // empty means the default
	Budget    catalog.Money
	// DemandQPS asks for the cheapest pool rated for that rate. 0 asks for the most capacity that the budget buys.
	DemandQPS float64
	// Reserve is the capacity to keep beyond the rating, as a share of it. See reserve.go.
	Reserve float64
	// Pool, if set, is rated instead of a pool being chosen.
	Pool Pool
	// Uninsured asks for the cheapest pool, without Insurance, because the unspent budget is needed for something else.
	Uninsured bool
	// AtLeast, which may be nil, has the machines that the chosen pool must include.
	AtLeast Pool
	// Launches, if set, bounds the new machines of a plan for a demand, which then takes larger ones. It yields if the demand
	// needs more, but only to about the fewest that would do.
	Launches *int
	// Dispatchers is how many there are. 0 lets the planner choose.
	Dispatchers int
	// Zones has each dispatcher's zone, in the membership's order. Without it, they are where DispatcherZones says.
	Zones []string
	// ClientZones has each zone's share of the load, or is nil if callers have no zones. While the load moves, the shares add
	// up to more than 1.
	ClientZones catalog.ZoneShares
	// InsureZone asks for enough machines to meet the demand without any one zone, so that its loss shortens or refuses no
	// query while the replacements boot. It is off by default, since over three zones it takes half as many machines again, all
	// the time, to save about a minute of a third of the load. Turn it on if callers can't take short answers, and that minute
	// costs more. See journal/renting-by-zone.md.
	InsureZone bool
	// Sharing describes the models, if several share the pool.
	Sharing Sharing
	// Minor says that the pool's model has a small part of its cluster's load. It is then promised 99% of every 2,000 queries, where
	// that takes over 10 s. In a window of a few hundred, one miss is too many, and two machines would be rated for next to nothing.
	Minor bool
	// Staging is the dispatchers' time for the pipelines that begin with the pool's mean query, and so run where its cell is.
	Staging time.Duration
	// Grows says that the demand will follow the load. The planner then chooses dispatchers for the most that the budget buys.
	Grows bool
	// Protocol is how the queries arrive. It matters only if the planner chooses the dispatchers.
	Protocol catalog.Protocol
	// Supply says, by type, how a running cluster differs from the catalog. It may be nil.
	Supply map[string]Supply

	byQueries bool // rate as ByQueries does
	cells     int  // of the pool that is being rated, or 0
	unspread  bool // arrange only the dispatchers that the load needs, without spreadCells or more for a lost zone
	// These are for a catalog with zones. See zones.go.
	grouping  *grouping // set if the types are groups
	caps      counts    // the most machines of each group, or nil
	dryOnly   bool      // insure against dry capacity pools only
	zoned     *Request  // if the types are families: the request whose types have zones
	zoneCover float64   // while a zone is being insured: DemandQPS as a multiple of the operator's
}

// Supply is what a running cluster knows about one type.
type Supply struct {
	// Held machines are rented already and can be kept. They are part of the plan's pool, and are preferred a little
	// over new ones, so that a near tie doesn't swap machines.
	Held int
	// HeldPrice is what they cost together. 0 means the catalog's price for each.
	HeldPrice catalog.Money
	// Leaving machines (warned, draining or dead) can't be kept, but still count against the quota.
	// The caller takes their price off the budget if it must.
	Leaving int
	// SoldOut says that no new machine can be rented. Late says that a new one would boot too late for this plan, though not
	// for a later reclaim that the plan insures against.
	SoldOut, Late bool
	// ZoneLost says that the type's whole zone is out.
	ZoneLost bool
	// Speed is the type's measured capacity as a multiple of its profile's. 0 means 1.
	Speed float64
}

// Layout says how a pool is cut into cells.
type Layout struct {
	Dispatchers int `json:"dispatchers"`
	// Cells is how many of the dispatchers hold machines while all is well: config.Membership's Cells.
	Cells int `json:"cells"`
}

// Plan is a pool, and what it is good for.
type Plan struct {
	Policy string        `json:"policy"`
	Pool   Pool          `json:"pool"` // has no zero counts
	Price  catalog.Money `json:"price"`
	// Traffic is what the queries and batches that cross between zones cost an hour. It is outside Price and the budget.
	Traffic catalog.Money `json:"traffic,omitempty"`
	Layout
	// Relay is what is assumed of its dispatchers.
	Relay Relay `json:"-"`
	// RatedQPS is the pool's rating, and LimitQPS its limit.
	RatedQPS float64 `json:"rated_qps"`
	LimitQPS float64 `json:"limit_qps"`
	// MachinesQPS is what RatedQPS was before LimitTo lowered it, or 0.
	MachinesQPS float64 `json:"machines_qps,omitempty"`
	// Method says how the mix was found.
	Method string `json:"method"`
	// Short says that the budget or the quotas don't reach the demand, so this is the best pool that they do buy.
	Short     bool      `json:"short,omitempty"`
	Insurance Insurance `json:"insurance"`
	// Rationed says that the request bounded its launches, so that a cheaper pool may exist.
	Rationed bool `json:"rationed,omitempty"`
}

// Insurance says how a plan for a demand rides out a reclaim of ReclaimShare of its preemptible machines, and the loss
// of any one preemptible type that has a zone.
type Insurance struct {
	// Reserve is the unspent budget that replacing those machines would need. It costs nothing until then. It is money,
	// unlike Request.Reserve.
	Reserve catalog.Money `json:"reserve"`
	// Spread and Cost are together what the pool costs over the cheapest one that is rated for the demand. Spread pays for
	// using more capacity pools, and Cost for being covered.
	Spread catalog.Money `json:"spread,omitempty"`
	Cost   catalog.Money `json:"cost"`
	// Covered says that the demand would still be met. OnlyPools says that it would after the loss of any one type with a
	// zone, but not after that of ReclaimShare.
	Covered   bool `json:"covered"`
	OnlyPools bool `json:"only_pools,omitempty"`
	// ZoneCovered says that the request asked to insure a zone, and that the demand is met without any one. ZoneCost is what that
	// adds to the price and the traffic.
	ZoneCovered bool          `json:"zone_covered,omitempty"`
	ZoneCost    catalog.Money `json:"zone_cost,omitempty"`
}

// ReclaimShare is the share of preemptible machines whose loss a plan for a demand provides for.
const ReclaimShare = 0.3
