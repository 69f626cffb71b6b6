package check

import (
	"math"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/plan"
	"larkspur/lab/record"
	"larkspur/lab/scenario"
)

// Tenant is how one tenant fared, its floods included.
type Tenant struct {
	Offered        uint64  `json:"offered"`
	InTimeShare    float64 `json:"in_time_share"`
	InTimeProducts uint64  `json:"in_time_products"`
	// LowestShare is the share of its queries in time in its worst 10 s, excused or not.
	LowestShare float64 `json:"lowest_10s_share"`
	// SecondsWithinShare is the time for which promise 2 covered it.
	SecondsWithinShare float64 `json:"seconds_within_share"`
	// SpareUsed is set for a tenant of weight 0 that sent while anything was spare. It is the tenant's in-time products as a share of
	// those that it could have had: while it sent, the lesser of its own load and the rating less the others' load.
	SpareUsed *float64 `json:"spare_used,omitempty"`
}

// sender says where the rows of one client are counted.
type sender struct {
	tenant int // in the layout's tenants
	flood  int // its class's column among the groups, or 0 for a client of the load
}

// placeTenants lays out the tenants' counts, and a group for each flood. A run with neither counts nothing more.
func (l *layout) placeTenants(s *scenario.Scenario) {
	floods := s.Floods()
	l.shared = len(l.groups)
	if len(s.Tenants)+len(floods) == 0 {
		return
	}
	first := len(l.groups)
	for _, f := range floods {
		l.groups = append(l.groups, "class "+f.Tenant+"'s flood at "+f.From.String())
	}
	for _, c := range s.AllClients() {
		at := sender{tenant: slices.Index(l.tenants, c.Tenant)}
		if at.tenant < 0 {
			at.tenant, l.tenants = len(l.tenants), append(l.tenants, c.Tenant)
		}
		if c.Flood != scenario.NoFlood {
			at.flood = first + c.Flood
		}
		l.senders = append(l.senders, at)
	}
	// A client and a flood each belong to one tenant. Quartiles and classes are counted again for each.
	l.shared, l.owners = len(l.groups), slices.Repeat([]int{noOwner}, len(l.groups))
	for client, at := range l.senders {
		if at.flood != 0 {
			l.owners[at.flood] = at.tenant
		} else if client < l.clients {
			l.owners[quartiles+client] = at.tenant
		}
	}
	mix := slices.Concat(l.groups[:quartiles], l.groups[quartiles+l.clients:first])
	for tenant := range l.tenants {
		l.groups, l.owners = append(l.groups, mix...), append(l.owners, slices.Repeat([]int{tenant}, len(mix))...)
	}
	l.mix = len(mix)
	if len(floods) > 0 && s.ModelCount() > 1 {
		l.floods, l.bystanders = floods, len(l.groups)
		l.groups, l.owners = append(l.groups, mix...), append(l.owners, slices.Repeat([]int{noOwner}, len(mix))...)
	}
}

// noOwner is the owner of a group that has every tenant's queries.
const noOwner = -1

// ownColumn returns a tenant's own column for a quartile's or a class's.
func (l *layout) ownColumn(tenant, column int) int {
	if column >= quartiles {
		column -= l.clients
	}
	return l.shared + tenant*l.mix + column
}

// floodOf returns the column of the row's flood, or 0.
func (l *layout) floodOf(q *record.Query) int {
	if int(q.Client) >= len(l.senders) {
		return 0
	}
	return l.senders[q.Client].flood
}

// bucketsOf returns one tenant's counts.
func (t *Tally) bucketsOf(tenant int) []Counts { return t.Tenants[tenant*t.buckets:][:t.buckets] }

// flooding returns the queries and the products a second that floods add at t.
func flooding(run *record.Run, t time.Duration) (qps, products float64) {
	for _, f := range run.Scenario.Floods() {
		if class := f.Class(); f.During(t) {
			qps, products = qps+f.QPS, products+f.QPS*class.MeanSize()
		}
	}
	return qps, products
}

// floodOver compares the load at t with what is owed, if a flood is on. A flood has sizes of its own, so it exceeds the
// rating only if it does so in machine time, and also by its queries or by its products. Owed is in products a second, and
// is never more than is offered.
func (l *tenantLoads) floodOver(t time.Duration) (on, over bool, owed float64) {
	qps, products := flooding(l.run, t)
	if qps == 0 || len(l.Versions) == 0 {
		return false, false, 0
	}
	v, s, classes := l.Versions.At(t), l.run.Scenario, l.run.ClassesAt(t)
	load, size := s.Load.At(t, l.run.RatedQPS), (&catalog.Workload{Classes: classes}).MeanSize()
	owedQPS, owed := v.RatedQPS, v.RatedQPS*v.Workload.MeanSize()
	if l.owed.has(t) {
		owedQPS, owed = max(owedQPS, l.fixedDemand()), max(owed, l.fixedDemand()*size)
	}
	products += load * size
	machineTime := l.part(load, classes)
	for _, f := range l.floods {
		if f.During(t) {
			machineTime += l.part(f.QPS, []catalog.Class{f.Class()})
		}
	}
	return true, machineTime > l.rated(t) && (load+qps > owedQPS || products > owed), min(owed, products)
}

// tenants judges the clause that a tenant within its share keeps its 99%, whatever the others send.
func (j *judge) tenants(judged []int, loads *tenantLoads) {
	t, s := j.tally, j.run.Scenario
	if len(t.tenants) == 0 || len(j.Versions) == 0 {
		return
	}
	j.Tenants = map[string]Tenant{}
	for i, name := range t.tenants {
		own := series{t.grid, t.bucketsOf(i)}
		all := Sum(own.counts)
		result := Tenant{Offered: all.Offered, InTimeShare: Share(all.InTime, all.Offered), InTimeProducts: all.InTimeProducts, LowestShare: 1}
		for w := range own.windows(own.everyBucket(), nil) {
			result.LowestShare = min(result.LowestShare, Share(w.InTime, w.Offered))
		}
		if k := s.Tenants.Index(name); k >= 0 {
			tenant := &s.Tenants[k]
			within := slices.DeleteFunc(slices.Clone(judged), func(bucket int) bool {
				return loads.of(tenant, t.start(bucket), t.start(bucket+1)) > s.Tenants.Share(tenant)*(1+1e-9)
			})
			j.enforce(own.windows(within, nil), rule{TenantShare, 99, "queries of tenant " + name + ", within its share, were in time",
				func(w *window) (uint64, uint64) { return w.InTime, w.Offered }})
			j.enforce(own.windows(within, nil), rule{TenantShare, 99, "products of tenant " + name + ", within its share, were in time",
				func(w *window) (uint64, uint64) { return w.InTimeProducts, w.Products }})
			for column, g := range t.sumGroups(within) {
				if t.owners[column] == i {
					j.holdGroup(TenantShare, column, g, "queries in time while tenant "+name+" was within its share")
				}
			}
			result.SecondsWithinShare = t.start(len(within)).Seconds()
			if tenant.Weight == 0 && all.Offered > 0 {
				if spare := j.spareFor(own.counts); spare > 0 {
					result.SpareUsed = new(float64(all.InTimeProducts) / spare)
				}
			}
		}
		j.Tenants[name] = result
	}
}

// spareFor returns the products that the rating had spare for a tenant, and that it asked for, second by second.
func (j *judge) spareFor(own []Counts) (products float64) {
	t := j.tally
	perSecond := max(1, int(time.Second/t.step))
	for from := 0; from < t.buckets; from += perSecond {
		var asked, spare float64
		for i := from; i < min(from+perSecond, t.buckets); i++ {
			v := j.Versions.At(t.start(i))
			asked += float64(own[i].Products)
			spare += v.RatedQPS*v.Workload.MeanSize()*t.step.Seconds() - float64(t.Buckets[i].Products-own[i].Products)
		}
		products += max(0, min(asked, spare))
	}
	return products
}

// tenantLoads gives loads in machine time: as parts of the limit of the pool at time 0, for their own sizes and deadlines.
type tenantLoads struct {
	*judge
	owed   spans
	floods []scenario.Flooding
	pool   plan.Pool
	limits map[*catalog.Size]float64 // by the mix's first size, which no other mix shares

	modelNames  []string
	firstShares []float64 // of the models
}

func (j *judge) tenantLoads() *tenantLoads {
	l := &tenantLoads{judge: j, owed: j.demandOwed(), floods: j.run.Scenario.Floods(), pool: plan.Pool{}, limits: map[*catalog.Size]float64{}}
	l.firstShares = j.run.Scenario.FirstModelShares()
	for index := range l.firstShares {
		l.modelNames = append(l.modelNames, j.run.Scenario.ModelID(index).Model)
	}
	if len(j.Versions) == 0 {
		return l
	}
	l.pool = j.Versions.At(0).Machines()
	return l
}

// of returns a tenant's load as a share of the rating, or of the fixed demand where that is owed, between two near times.
func (l *tenantLoads) of(tenant *config.Tenant, from, to time.Duration) float64 {
	s, middle := l.run.Scenario, (from+to)/2
	load := l.part(s.Traffic[tenant.Name]*s.Load.At(middle, l.run.RatedQPS), l.run.ClassesAt(middle))
	for _, f := range l.floods {
		if f.Tenant == tenant.Name && f.From < to && from < f.To {
			load += l.part(f.QPS, []catalog.Class{f.Class()})
		}
	}
	if load == 0 || math.IsInf(load, 1) {
		return load
	}
	return load / l.rated(middle)
}

// rated returns the rating, or the fixed demand if that is owed and more.
func (l *tenantLoads) rated(t time.Duration) float64 {
	v := l.Versions.At(t)
	rated := l.part(v.RatedQPS, v.Workload.Classes)
	if l.owed.has(t) {
		rated = max(rated, l.part(l.fixedDemand(), l.run.ClassesAt(t)))
	}
	return rated
}

func (l *tenantLoads) part(qps float64, classes []catalog.Class) float64 {
	if qps == 0 {
		return 0
	}
	limit, known := l.limits[&classes[0].Sizes[0]]
	if !known {
		limit = plan.Limit(&l.run.Scenario.Catalog, &catalog.Workload{Classes: classes}, l.pool)
		if l.fleet.pools != nil {
			limit = l.fleet.limit(l.marketAt(0).working, classes)
		}
		l.limits[&classes[0].Sizes[0]] = limit
	}
	return qps / limit
}
