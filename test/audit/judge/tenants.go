package judge

import (
	"slices"
	"time"
)

// Tenant is a declared tenant. Traffic is its share of the scheduled rate, and Clients are the attempts' Via.
type Tenant struct {
	Name            string
	Weight, Traffic float64
	Clients         []string
}

// Flood is load that a tenant sends on top of the scheduled rate.
type Flood struct {
	Tenant            string
	QPS               float64
	At, For, Deadline time.Duration
	Sizes             []Size
}

// flooding returns what floods add in the step from at, each second: all of them, or one tenant's. Urgent says that one
// of those has a shorter deadline than any declared, so that its products don't tell its machine time.
func (e *Evidence) flooding(at time.Duration, tenant string) (qps, products float64, urgent bool) {
	shortest, _ := deadlines(e.Declared)
	for _, f := range e.Floods {
		inStep := f.At < at+step && at < f.At+f.For
		if inStep && (tenant == "" || tenant == f.Tenant) {
			qps, products = qps+f.QPS, products+f.QPS*meanSize([]Class{{1, f.Deadline, f.Sizes}})
			urgent = urgent || f.Deadline < shortest
		}
	}
	return qps, products, urgent
}

// flood adds the floods to a moment, whose rating was that many queries a second.
func (e *Evidence) flood(m *moment, rating float64, demandOwed bool) {
	qps, products, _ := e.flooding(m.at, "")
	size, v := meanSize(e.Declared), e.latest(m.at)
	m.capacity = m.rated
	if len(e.Floods) > 0 { // the rating may be for a flood's sizes, and the demand is not
		m.capacity = v.RatedQPS * meanSize(v.Workload.Classes) * step.Seconds()
		if demandOwed {
			m.capacity = max(m.capacity, e.Demand*size*step.Seconds())
		}
	}
	if qps > 0 {
		offered := (e.Rate(m.at)*size + products) * step.Seconds()
		m.above, m.rated = e.Rate(m.at)+qps > rating || offered > m.capacity, min(m.capacity, offered)
	}
}

// tenants checks that a tenant within its share of the rating has 99% in time, whatever the others send.
func (e *Evidence) tenants(r *Report, moments []moment) {
	weights := 0.0
	for _, t := range e.Tenants {
		weights += t.Weight
	}
	for _, t := range e.Tenants {
		own := make([]moment, len(moments))
		for i := range e.Attempts {
			if c := &e.Attempts[i]; c.Purpose == Load && c.Outcome != Duplicate && slices.Contains(t.Clients, c.Via) {
				inTime := c.Outcome == Predicted && !c.Wrong && c.Ended <= c.Due+c.Deadline
				own[min(max(int(c.Due/step), 0), len(own)-1)].count(c, false, inTime, !inTime && e.stalled(c.Due-c.Deadline, c.Due+c.Deadline) > c.Deadline/10)
			}
		}
		for i, m := range moments {
			_, products, urgent := e.flooding(m.at, t.Name)
			load := (t.Traffic*e.Rate(m.at)*meanSize(e.Declared) + products) * step.Seconds()
			own[i].at, own[i].excused = m.at, m.excused || urgent || load*weights > t.Weight*m.capacity*(1+1e-9)
		}
		e.windows(r, own, false, "tenant "+t.Name)
	}
}
