// Package explain says why a plan is what it is: as text, as JSON, or as a page with a plot.
package explain

import (
	"fmt"
	"math"

	"golang.org/x/text/language"
	"golang.org/x/text/message"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/chart"
	"larkspur/internal/control/plan"
)

// format is fmt.Sprintf with commas in long numbers.
var format = message.NewPrinter(language.English).Sprintf

// Summary is a plan's figures, in dollars and queries a second.
type Summary struct {
	Scenario   string    `json:"scenario"`
	Policy     string    `json:"policy"`
	Pool       plan.Pool `json:"pool"`
	USDPerHour float64   `json:"usd_per_hour"`
	// TrafficUSD is for the queries and batches that cross between zones. It is outside USDPerHour and the budget, and in USDPerBillion.
	TrafficUSD float64 `json:"traffic_usd_per_hour,omitempty"`
	RatedQPS   float64 `json:"rated_qps"`
	LimitQPS   float64 `json:"limit_qps"` // of this pool
	// MeanSize is the mean number of products in a query, as read from the scenario.
	MeanSize float64 `json:"mean_size"`
	// DelayMS and JitterMS are the delay that the plan allows for: catalog.Delay's Path and Jitter.
	DelayMS  float64 `json:"delay_ms"`
	JitterMS float64 `json:"jitter_ms"`
	// ByQueriesQPS is a baseline's capacity as the KAIROS paper counts it.
	ByQueriesQPS float64 `json:"by_queries_qps,omitempty"`
	// USDPerBillion is at the demand, or at the rating if that is lower or there is no demand.
	USDPerBillion  float64 `json:"usd_per_billion"`
	BudgetUSD      float64 `json:"budget_usd_per_hour"`
	BudgetLimitQPS float64 `json:"budget_limit_qps"`
	DemandQPS      float64 `json:"demand_qps,omitempty"`
	FloorUSD       float64 `json:"floor_usd_per_hour,omitempty"` // of the demand
	Short          bool    `json:"short,omitempty"`
	plan.Layout
	Protocol catalog.Protocol `json:"protocol"`
	// DispatcherCores is the cores planned for each dispatcher, and DispatchersQPS what all of them are rated for.
	DispatcherCores float64 `json:"cores_per_dispatcher"`
	DispatchersQPS  float64 `json:"dispatchers_rated_qps"`
	// RegistrarBytes is the memory limit that each registrar needs for MostIDs, and RegistrarNeeds says so in words. New sets neither.
	RegistrarNeeds string         `json:"-"`
	RegistrarBytes int64          `json:"registrar_memory_bytes"`
	Method         string         `json:"method"`
	Insurance      *Insurance     `json:"insurance,omitempty"`
	AllIn          catalog.AllIn  `json:"all_in"`
	Zones          []Zone         `json:"zones,omitempty"`
	ZoneInsurance  *ZoneInsurance `json:"zone_insurance,omitempty"`

	quorums Quorums
	request plan.Request
	plan    plan.Plan
}

// Insurance is plan.Insurance in dollars an hour.
type Insurance struct {
	Covered    bool    `json:"covered"`
	OnlyPools  bool    `json:"only_pools,omitempty"`
	SpreadUSD  float64 `json:"spread_usd_per_hour,omitempty"`
	CostUSD    float64 `json:"cost_usd_per_hour"`
	ReserveUSD float64 `json:"reserve_usd_per_hour"`
}

// New sums up the plan that answered a request.
func New(name string, r plan.Request, p plan.Plan, q Quorums) *Summary {
	s := &Summary{
		Scenario: name, Policy: p.Policy, Pool: p.Pool, USDPerHour: p.Price.USD(), RatedQPS: p.RatedQPS, LimitQPS: p.LimitQPS,
		BudgetUSD: r.Budget.USD(), BudgetLimitQPS: plan.BudgetLimit(r.Catalog, r.Workload, r.Budget),
		DemandQPS: r.DemandQPS, Short: p.Short, Layout: p.Layout, Method: p.Method, request: r, plan: p, quorums: q,
	}
	cores := plan.CoresFor(r, p)
	s.Protocol, s.DispatcherCores = r.Protocol, cores.Dispatcher
	s.DispatchersQPS = p.Relay.Rating(p.Layout, r.Catalog, r.Workload)
	s.TrafficUSD = p.Traffic.USD()
	s.MeanSize = r.Workload.MeanSize()
	s.DelayMS, s.JitterMS = r.Workload.Delay.Milliseconds()
	s.USDPerBillion = s.perBillion(p)
	s.AllIn = catalog.NewAllIn(s.USDPerHour, cores.Total(p.Dispatchers, q.Registrars+q.Controllers), s.TrafficUSD, s.served(p))
	s.Zones = placement(&r, &p, q)
	s.ZoneInsurance = priceZoneInsurance(r, p)
	if plan.IsBaseline(p.Policy) && r.DemandQPS == 0 {
		s.ByQueriesQPS = plan.ByQueries(r, p.Pool)
	}
	if floor, ok := plan.Floor(r.Catalog, r.Workload, r.DemandQPS); ok {
		s.FloorUSD = floor.USD()
	}
	if r.DemandQPS > 0 && !p.Short {
		s.Insurance = &Insurance{p.Insurance.Covered, p.Insurance.OnlyPools, p.Insurance.Spread.USD(), p.Insurance.Cost.USD(), p.Insurance.Reserve.USD()}
	}
	return s
}

// MostIDs returns the IDs a second that the registrars need room for.
func (s *Summary) MostIDs() float64 {
	if s.request.Grows {
		return max(s.RatedQPS, s.BudgetLimitQPS)
	}
	return s.RatedQPS
}

// served returns the queries a second that a plan's cost is spread over.
func (s *Summary) served(p plan.Plan) float64 {
	if s.DemandQPS > 0 {
		return min(p.RatedQPS, s.DemandQPS)
	}
	return p.RatedQPS
}

func (s *Summary) perBillion(p plan.Plan) float64 {
	return catalog.NewAllIn(p.Price.USD(), 0, p.Traffic.USD(), s.served(p)).PerBillionUSD
}

// Page describes the plan and the reasons for it.
func (s *Summary) Page() *chart.Page {
	page := &chart.Page{
		Title:    fmt.Sprintf("%s: %s", s.Scenario, s.Pool.Describe(s.request.Catalog)),
		Subtitle: format("%s, under %s, from profiles alone", s.goal(), s.Policy),
		Figures: []chart.Figure{
			{Value: dollars(s.USDPerHour), Label: "an hour, of a budget of " + dollars(s.BudgetUSD)},
			{Value: format("%.0f", s.RatedQPS), Label: format("queries a second rated, %.1f%% of the pool's limit", 100*s.RatedQPS/s.LimitQPS)},
			{Value: format("$%.0f", s.USDPerBillion), Label: "a billion answers"},
			{Value: format("%.1f", s.MeanSize), Label: "products in the mean query"},
			{Value: format("%g ms", s.DelayMS), Label: s.delayLabel()},
			{Value: format("%d", s.Dispatchers), Label: format("dispatchers, %d of them with machines", s.Cells)},
			{Value: format("%g", float64(s.Dispatchers)*s.DispatcherCores), Label: format("cores for them, estimated to be rated for %.0f queries a second by %v with TLS", s.DispatchersQPS, s.Protocol)},
			{Value: dollars(s.AllIn.TotalUSD), Label: format("an hour all in, with %s for the cores of dispatchers, registrars and controllers, and %s for traffic",
				dollars(s.AllIn.CoresUSD), dollars(s.AllIn.TrafficUSD))},
			{Value: format("$%.0f", s.AllIn.PerBillionUSD), Label: "a billion answers, all in"},
		},
		Sections: []chart.Section{{Title: "Why", Table: s.types(), Text: s.reasons(), Plots: []chart.Plot{s.costPlot()}}},
	}
	if s.Zones != nil {
		page.Sections = append(page.Sections, s.zoneSection())
	}
	return page
}

func (s *Summary) delayLabel() string {
	const label = "of each deadline expected to go on the network"
	if s.JitterMS > 0 {
		return format("%s, with %g ms of jitter", label, s.JitterMS)
	}
	return label
}

func (s *Summary) goal() string {
	switch {
	case s.request.Pool != nil:
		return "A fixed pool"
	case s.DemandQPS > 0 && !s.Short:
		return format("The cheapest pool for %.0f queries a second", s.DemandQPS)
	default:
		return "The most capacity that the budget buys"
	}
}

func (s *Summary) types() [][]string {
	c, w := s.request.Catalog, s.request.Workload
	table := [][]string{{"type", "machines", "$/hour", "limit each, queries/s", "queries/s for $1/hour", "note"}}
	for i := range c.Types {
		t := &c.Types[i]
		n, limit := s.Pool[t.Name], plan.Limit(c, w, plan.Pool{t.Name: 1})
		table = append(table, []string{
			t.Name, format("%d", n), dollars((t.Price * catalog.Money(n)).USD()),
			format("%.1f", limit), format("%.0f", limit/t.Price.USD()), note(t, n, limit),
		})
	}
	return table
}

func note(t *catalog.Type, n int, limit float64) string {
	switch {
	case limit == 0 && t.Whole:
		return "too slow for some queries, which go whole"
	case n > 0 && n == t.MaxCount:
		return "at its quota"
	case limit == 0:
		return "too slow for the shortest deadline"
	case n == 0:
		return "not used"
	case t.MaxCount > 0:
		return format("of a quota of %d", t.MaxCount)
	}
	return ""
}

func (s *Summary) reasons() []string {
	text := []string{"The rating comes from a rehearsal of the policy on one cell of this pool."}
	if s.request.Pool == nil {
		text = append([]string{"The mix is the best in whole machines by " + s.Method + "."}, text...)
	}
	if n := s.request.Sharing.Models; n > 1 {
		text = append(text, format("The %d models share the machines. The rating allows for their shorter batches, by each type's curve, and the pool has memory for their copies.", n))
	}
	if share := s.request.Reserve; share > 0 {
		text = append(text, format("It leaves a reserve of %.0f%% for hosts that stall. A running cluster resizes that from the misses that it measures.", 100*share))
	}
	if s.plan.MachinesQPS > 0 {
		text = append(text, format("The dispatchers are too few: the machines are rated for %.0f queries a second.", s.plan.MachinesQPS))
	} else if !plan.IsBaseline(s.Policy) && s.RatedQPS < plan.MinShare*s.LimitQPS {
		text = append(text, "That is under 80% of the limit: the pool is small for its largest queries, or its deadlines leave little room to queue.")
	}
	if s.RegistrarNeeds != "" {
		text = append(text, format("To remember %.0f IDs a second takes %s. Give more where callers may flood, since a refused query's ID is kept too.", s.MostIDs(), s.RegistrarNeeds))
	}
	if s.Short {
		text = append(text, format("The budget and quotas don't reach the demand of %.0f queries a second.", s.DemandQPS))
	}
	if s.FloorUSD > 0 && !s.Short {
		text = append(text, format("No pool could serve the demand for less than %s an hour. This one costs %.1f%% more.",
			dollars(s.FloorUSD), 100*(s.USDPerHour/s.FloorUSD-1)))
	} else {
		text = append(text, format("No pool within the budget could serve more than %.0f queries a second.", s.BudgetLimitQPS))
	}
	if s.ByQueriesQPS > 0 {
		text = append(text, format("Counting as the KAIROS paper does, by queries over a whole run, it serves %.0f a second. "+
			"The rating also holds by products, for large queries and in every 10 s.", s.ByQueriesQPS))
	}
	if s.Insurance != nil && (s.hasPreemptible() || s.Insurance.CostUSD > 0) {
		loss := format("%.0f%% of the preemptible machines and has none to rent", 100*plan.ReclaimShare)
		if s.Insurance.OnlyPools {
			text = append(text, fmt.Sprintf("If the cloud takes back %s, %s.", loss, new(Insurance).outcome(0)))
			loss = "any one capacity pool whole"
		} else if pools, _ := s.capacityPools(); pools > 0 {
			loss += ", or any one capacity pool runs dry"
		}
		text = append(text, fmt.Sprintf("If the cloud takes back %s, %s.", loss, s.Insurance.outcome(s.BudgetUSD-s.USDPerHour)))
	}
	return text
}

// capacityPools counts the preemptible types with a zone that the pool uses, and gives the largest one's share of its limit.
func (s *Summary) capacityPools() (count int, largest float64) {
	for name, n := range s.Pool {
		if t := s.request.Catalog.Type(name); t.Preemptible && t.Zone != "" {
			count, largest = count+1, max(largest, plan.Limit(s.request.Catalog, s.request.Workload, plan.Pool{name: n})/s.LimitQPS)
		}
	}
	return count, largest
}

func (s *Summary) hasPreemptible() bool {
	for name := range s.Pool {
		if s.request.Catalog.Type(name).Preemptible {
			return true
		}
	}
	return false
}

func (i *Insurance) outcome(unspent float64) string {
	if !i.Covered && !i.OnlyPools {
		return "the rating may fall below the demand: no pool within the budget can insure against that"
	}
	how := "the rest still serve the demand"
	if i.ReserveUSD > 0 {
		how = fmt.Sprintf("replacing them needs %s of the %s an hour left unspent", dollars(i.ReserveUSD), dollars(unspent))
	}
	if i.CostUSD == 0 {
		return how + ". That insurance costs nothing"
	}
	return fmt.Sprintf("%s. That insurance adds %s an hour to the pool", how, dollars(i.CostUSD))
}

func (s *Summary) costPlot() chart.Plot {
	const steps = 60 // points on the curve
	floor := chart.Line{Name: "floor"}
	for i := range steps + 1 {
		qps := s.BudgetLimitQPS * float64(i) / steps
		if price, ok := plan.Floor(s.request.Catalog, s.request.Workload, qps); ok {
			floor.Points = append(floor.Points, chart.Point{X: qps, Y: price.USD()})
		}
	}
	level := func(name string, usd float64) chart.Line {
		return chart.Line{Name: name, Dashed: true, Points: []chart.Point{{X: 0, Y: usd}, {X: s.BudgetLimitQPS, Y: usd}}}
	}
	return chart.Plot{
		Title: "Dollars an hour", X: "queries a second",
		Lines: []chart.Line{floor, level("this pool", s.USDPerHour), level("budget", s.BudgetUSD)},
		Marks: []chart.Mark{{X: s.RatedQPS, Label: "rating"}},
	}
}

// Comparison sets the plan beside others. It plans and rehearses them, which takes a second or two.
func (s *Summary) Comparison() chart.Section {
	section := chart.Section{Title: "Beside", Table: [][]string{{"plan", "pool", "$/hour", "rated queries/s", "$/billion", "note"}}}
	for _, a := range append([]plan.Alternative{{Name: "this one", Plan: s.plan}}, plan.Alternatives(s.request)...) {
		if a.Err != nil {
			section.Text = append(section.Text, fmt.Sprintf("%s: %v.", a.Name, a.Err))
			continue
		}
		p, remark := a.Plan, ""
		if p.Short {
			remark = "short of the demand"
		} else if r := s.request; plan.IsBaseline(p.Policy) && r.DemandQPS == 0 {
			r.Policy = p.Policy
			remark = format("%.0f a second by queries alone", plan.ByQueries(r, p.Pool))
		}
		section.Table = append(section.Table, []string{
			a.Name, p.Pool.Describe(s.request.Catalog), dollars(p.Price.USD()), format("%.0f", p.RatedQPS), format("$%.0f", s.perBillion(p)), remark,
		})
	}
	return section
}

func dollars(usd float64) string {
	if usd > 0 && math.Round(100*usd) == 0 {
		return format("$%f", usd)
	}
	return format("$%.2f", usd)
}
