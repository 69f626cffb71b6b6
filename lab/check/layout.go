package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/lab/record"
	"larkspur/lab/scenario"
)

const (
	// busyClients is how many of the busiest clients are judged one by one.
	busyClients = 64
	quartiles   = 4

	// A tally's size depends on neither the load nor, past these bounds, the length of the run.
	maxBuckets = 100_000
	maxSlots   = 600
)

// layout says where a tally counts a row. It follows from the run alone, so that tallies made apart can be added.
type layout struct {
	grid
	perSlot int // buckets in one slot of the latency series
	phases  []phase
	// groups names the columns that are judged over the whole run: size quartiles, then busy clients, then classes, zones and floods.
	// Those are the first shared columns. Each tenant's own quartiles and classes follow.
	groups []string
	shared int
	owners []int // each column's tenant, in a run with tenants
	// mix is how many columns each tenant has. If one of several models is flooded, as many more follow from the column bystanders, for
	// the queries of the other models meanwhile.
	mix, bystanders int
	floods          []scenario.Flooding
	clients         int
	delays          []delay
	tenants         []string
	senders         []sender // by client
	zones           []int    // the column of each client's zone; nil if callers have none
	queues          queueLayout
	callers         record.Callers
}

type phase struct {
	at       time.Duration
	declared []catalog.Class
	classes  []int              // each one's column
	edges    [quartiles - 1]int // the largest size in each of the lower quartiles
}

// delay is what one noise event adds to a refusal's way.
type delay struct {
	Span
	by time.Duration
}

func newLayout(run *record.Run) layout {
	l := layout{
		grid: newGrid(run, 10*time.Millisecond, maxBuckets), clients: min(busyClients, run.Scenario.Clients.Count),
		queues: newQueueLayout(run), callers: run.Callers(),
	}
	perSecond := max(1, int(time.Second/l.step))
	l.perSlot = perSecond * ((l.buckets-1)/(perSecond*maxSlots) + 1)
	for i := range quartiles {
		l.groups = append(l.groups, fmt.Sprintf("size quartile %d", i+1))
	}
	for i := range l.clients {
		l.groups = append(l.groups, fmt.Sprintf("client %d", i))
	}
	for _, p := range run.Phases() {
		columns := make([]int, len(p.Classes))
		for i, c := range p.Classes {
			name := "class " + c.Name
			columns[i] = slices.Index(l.groups, name)
			if columns[i] < 0 {
				columns[i], l.groups = len(l.groups), append(l.groups, name)
			}
		}
		l.phases = append(l.phases, phase{p.At, p.Classes, columns, quartileEdges(p.Classes)})
	}
	l.placeZones(run.Scenario)
	l.placeTenants(run.Scenario)
	// A refusal crosses two legs: from the client to the dispatcher, and from there to the registrars.
	legs := map[node.Role]time.Duration{"": 2, node.Dispatcher: 2, node.Registrar: 1}
	for _, e := range run.Scenario.Events {
		if n := e.Noise; n != nil {
			l.delays = append(l.delays, delay{Span{e.At, later(e.At, *cmp.Or(n.For, new(node.Never)))}, legs[n.Role] * hopsEachLeg * n.Delay})
		}
	}
	return l
}

// placeZones gives each zone's callers a group, since they count as a class.
func (l *layout) placeZones(s *scenario.Scenario) {
	first, zones := len(l.groups), s.CallerZones()
	if len(zones) == 0 {
		return
	}
	for _, zone := range zones {
		l.groups = append(l.groups, "zone "+zone)
	}
	for _, c := range s.AllClients() {
		l.zones = append(l.zones, first+slices.Index(zones, c.Zone))
	}
}

// refusalDelay is the most that the scenario's noise adds to the quickest refusal of a query that is due at t.
func (l *layout) refusalDelay(t time.Duration) (sum time.Duration) {
	for _, d := range l.delays {
		if d.From <= t && t < d.To {
			sum += d.by
		}
	}
	return sum
}

// quartileEdges divides the declared sizes, and not those that were drawn, so that every tally has the same edges.
func quartileEdges(classes []catalog.Class) (edges [quartiles - 1]int) {
	var sizes []catalog.Size
	for _, c := range classes {
		for _, s := range c.Sizes {
			sizes = append(sizes, catalog.Size{Products: s.Products, Weight: s.Weight * c.Share})
		}
	}
	slices.SortFunc(sizes, func(a, b catalog.Size) int { return cmp.Compare(a.Products, b.Products) })
	below := 0.0
	for _, s := range sizes {
		for i := range edges {
			if below < float64(i+1)/quartiles-1e-9 {
				edges[i] = s.Products
			}
		}
		below += s.Weight
	}
	return edges
}

func (l *layout) phaseAt(t time.Duration) *phase {
	i := len(l.phases) - 1
	for i > 0 && l.phases[i].at > t {
		i--
	}
	return &l.phases[i]
}

func (p *phase) quartile(size int) int {
	n := 0
	for _, edge := range p.edges {
		n += int(uint(edge-size) >> 63) // without a branch, which random sizes would defeat
	}
	return n
}

func (l *layout) isClient(column int) bool { return column >= quartiles && !l.isClass(column) }
func (l *layout) isClass(column int) bool  { return column >= quartiles+l.clients }
