package plan

import (
	"crypto/sha256"
	"encoding/json"
	"slices"
	"sync"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/plan/rehearsal"
	"larkspur/internal/serve/policy"
)

const (
	// A cell that holds under recheckShare of its limit may owe that to being rehearsed too small, or alone. So it is rehearsed
	// again, with up to recheckFactor times as much of the pool.
	recheckShare, recheckFactor = 0.88, 4
	// meanMisses is the Effort that selects the trials of a pool with huge queries. See lumps.go.
	meanMisses = 0
)

// staging says how a cell is rehearsed. Its fields are exported to be part of the cache's key.
type staging struct {
	Effort int // how many times the usual length a trial may have
	// These are as in rehearsal.Cell.
	SparesOne  bool
	Neighbours int
}

// finding is what a rehearsal has shown of a cell.
type finding struct {
	share float64 // of its limit that it holds
	// lasting returns the share of that at which it holds for hours. The first call plays more trials.
	lasting func() float64
	// hasSlack reports whether it would still keep the promise on hosts that lose the starting reserve. That is so where much of
	// it stands idle for bursts, and misses rise slowly with the load. The first call may play another trial.
	hasSlack func() bool
}

var holdsNothing = finding{lasting: func() float64 { return 1 }, hasSlack: func() bool { return false }}

// found returns the finding for a cell that holds a rate.
func (r *Request) found(c rehearsal.Cell, qps, limit float64) finding {
	f := holdsNothing
	if qps == 0 {
		return f
	}
	f.share = min(1, qps/limit)
	c.Queries = min(c.Queries, r.cheapQueries(c.Counts)) // further trials are short
	if f.share < recheckShare {
		f.hasSlack = sync.OnceValue(func() bool { return c.Keeps((1 + StartingReserve) * qps) })
	}
	if r.sparse(qps) {
		f.lasting = sync.OnceValue(func() float64 { return c.Lasting(qps) })
	}
	return f
}

// rehearse returns the finding for a pool in so many cells. The weakest cell stands for all, unless it lacks most of the pool, as beside
// one very fast machine. The machines that it lacks are then rehearsed apart, and the pool holds what the two parts do together.
func (r *Request) rehearse(n counts, cells int) finding {
	common, rare := n.inEvery(cells), slices.Clone(n)
	for t := range rare {
		rare[t] -= common[t]
	}
	ofCommon, ofRare := r.profileLimit(common), r.profileLimit(rare)
	if ofRare <= ofCommon || r.isBaseline() {
		return r.rehearseWeakest(n, cells)
	}
	f := r.rehearse(rare, slices.Max(rare))
	f.share = (f.share*ofRare + r.rehearseWeakest(common, cells).share*ofCommon) / r.profileLimit(n)
	return f
}

func (r *Request) rehearseWeakest(n counts, cells int) finding {
	how := staging{Effort: 1, SparesOne: r.Catalog.Real && cells == 1}
	if r.huge(n) {
		how.Effort = meanMisses
		return r.efficiency(n.cut(cells, float64(cells), shapeBits+2), how) // every machine counts
	}
	cell := r.shape(n, cells, 1)
	found := r.efficiency(cell, how)
	if found.share >= recheckShare || r.isBaseline() {
		return found
	}
	if larger := r.shape(n, cells, recheckFactor); !slices.Equal(larger, cell) {
		how.Effort = recheckFactor
		return r.efficiency(larger, how)
	}
	// A cell always passes what it has no room for to another zone's. Within one zone it does so only once it has begun to miss.
	if r.ClientZones != nil && cells > 1 {
		how.Neighbours = min(cells, recheckFactor) - 1
		return r.efficiency(cell, how)
	}
	return found
}

// efficiencies remembers rehearsals, because a controller rates its pool again whenever a machine comes or goes.
var efficiencies = struct {
	sync.Mutex
	byCell map[[sha256.Size]byte]func() finding
}{byCell: map[[sha256.Size]byte]func() finding{}}

// efficiency rehearses a cell, unless its finding is remembered.
func (r *Request) efficiency(cell counts, how staging) finding {
	factory, err := policy.Lookup(r.policy())
	if err != nil {
		return holdsNothing
	}
	profiles := catalog.Catalog{Real: r.Catalog.Real, Types: slices.Clone(r.Catalog.Types)}
	for i := range profiles.Types {
		profiles.Types[i].Price, profiles.Types[i].MaxCount = 0, 0           // so that a new price needs no new rehearsal
		profiles.Types[i].Name, _ = catalog.Untagged(profiles.Types[i].Name) // nor does a model version with the same profiles
	}
	workload := *r.Workload
	workload.Delay.Jitter = 0 // a rehearsal has no stalls, so a new jitter needs none either
	var queryBytes float64    // which matter only to the limit of a type whose network has one
	if slices.ContainsFunc(profiles.Types, func(t catalog.Type) bool { return t.Network > 0 }) {
		queryBytes = r.Catalog.QueryBytes(workload.MeanSize())
	}
	text, err := json.Marshal([]any{r.policy(), profiles, workload, cell, how, r.byQueries, queryBytes, r.Minor})
	if err != nil {
		return holdsNothing // a profile with a number that isn't finite
	}
	key := sha256.Sum256(text)

	const maxRemembered = 16384 // rehearsals, which bounds the cache's memory
	efficiencies.Lock()
	rehearse := efficiencies.byCell[key]
	if rehearse == nil {
		if len(efficiencies.byCell) == maxRemembered {
			clear(efficiencies.byCell)
		}
		rehearse = sync.OnceValue(func() finding {
			limit, qps := float64(1+how.Neighbours)*r.profileLimit(cell), 0.0
			c := rehearsal.Cell{Catalog: &profiles, Workload: &workload, Policy: factory, Counts: cell, ByQueries: r.byQueries, Minor: r.Minor}
			c.SparesOne, c.Neighbours = how.SparesOne, how.Neighbours
			switch {
			case limit == 0:
			case how.Effort == meanMisses:
				c.Queries = r.cheapQueries(cell) / 2
				qps = hugeCapacity(c, limit)
			default:
				c.Queries = r.trialLength(cell, how.Effort)
				qps = c.Capacity(limit)
			}
			return r.found(c, qps, limit)
		})
		efficiencies.byCell[key] = rehearse
	}
	efficiencies.Unlock()
	return rehearse()
}
