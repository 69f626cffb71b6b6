package plan

import (
	"crypto/sha256"
	"encoding/json"
	"math"
	"slices"
	"sync"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/plan/rehearsal"
	"larkspur/internal/serve/policy"
)

const (
	// A pool of minMachines or more is promised a rating of at least MinShare of its limit. Below that it is under-rated.
	MinShare, minMachines = 0.8, 30
	// slack is the share that a rating gives up for cells that are loaded unevenly, which a rehearsal of one cell lacks.
	slack = 0.01
	// unluckySigmas is by how many standard deviations a pool's machines may together be slower than their profiles, with
	// the rating still holding.
	unluckySigmas = 2
	// A cut-down cell that holds under recheckShare of its limit may owe that to being small, so one of up to
	// recheckFactor times its size is rehearsed.
	recheckShare, recheckFactor = 0.88, 4
	// meanMisses is the value of efficiency's effort that selects the trials of a pool with huge queries. See lumps.go.
	meanMisses = 0
	// A window is sparse if its 1% is under sparseQueries queries, or under the products of sparseLargest of the largest.
	// One burst then breaks it.
	sparseQueries, sparseLargest = 50, 12
	// A cell that holds nearFloor of MinShare within a rehearsal's allowance may hold all of it within the promise's.
	nearFloor = 0.85
	// rounding keeps a rating that is lifted to MinShare from falling just short of it.
	rounding = 1e-3
	// As far as the pool held it, such a rating is lifted by speedError more, since the limit rests on measured speeds.
	speedError = 0.01
)

// Rating returns the queries a second that a pool holds at 99% in time, or 0 if it can't serve the workload.
// It uses the request's catalog, workload, policy, dispatchers and speeds. The first call for a shape of cell rehearses
// it, which takes some tenths of a second. Later ones take a fraction of a millisecond.
func Rating(r Request, pool Pool) float64 {
	r.placeDispatchers()
	return r.rating(pool.counts(r.Catalog))
}

// rating is the limit, times the share of it that a cell held in rehearsal, less allowances for what a rehearsal lacks.
// Where those would leave a large pool under MinShare, it is lifted to that, as far as minRating vouches for it.
func (r *Request) rating(n counts) float64 {
	r, n = r.byFamily(n)
	limit := r.ideal().estimate(n)
	if limit == 0 || r.profileLimit(n) == 0 {
		return 0
	}
	found := r.rehearse(n)
	sharing := r.sharingShare(n)
	held := limit * found.share * sharing
	if r.byQueries {
		return held
	}
	allowance := unluckySigmas * r.speedDeviation(n)
	if r.huge(n) {
		allowance = 0 // its trials draw the machines' speeds, and allow for luck already
	}
	if r.isBaseline() || r.Sharing.Models > 0 || r.arrange(n).Cells > 1 { // shared machines are uneven within a cell too
		allowance += slack
	}
	rated := held * (1 - allowance) * r.usableShare(n)
	// A large pool with huge queries is promised 90% of what it holds for 30 s, which leaves no room for this.
	sparse := !r.isBaseline() && r.sparse(held)
	if sparse && (n.machines() < minMachines || largestShare(r.Workload, limit) <= hugeShare) {
		rated = min(rated, held*(1-allowance)*found.lasting())
	}
	floor := r.minRating(n, limit, found) // caution alone must not under-rate a pool
	cutByZones := floor == 0 && r.ClientZones != nil && n.machines() >= minMachines
	if cutByZones && found.share > 0 {
		// Nor must cells that are small only so that each zone has one. They pass bursts to each other, which a rehearsal lacks.
		uncut := *r
		uncut.ClientZones = nil
		floor = uncut.minRating(n, limit, uncut.rehearse(n))
	}
	if sharing < 1 {
		const caution = 1.05 // of the arithmetic. The rehearsal that vouches for any more had one model.
		floor = min(floor, caution*held)
	}
	return max(rated, floor*(1+rounding), min(held, floor*(1+speedError)))
}

// sparse reports whether chance alone can break a window at a rate.
func (r *Request) sparse(qps float64) bool {
	const window, mayMiss = 10, 0.01 // seconds, and the share of them
	size, _ := largest(r.Workload)
	return qps*window*mayMiss < max(sparseQueries, sparseLargest*size/r.Workload.MeanSize())
}

// finding is what a rehearsal has shown of a cell.
type finding struct {
	share float64 // of its limit that it holds
	// lasting returns the share of that at which it holds for hours. The first call plays more trials.
	lasting func() float64
	// keepsFloor reports whether it keeps the promise at MinShare, although share is a little less. That plays more too.
	keepsFloor func() bool
}

// found returns the finding for a cell that holds a rate.
func (r *Request) found(c rehearsal.Cell, qps, limit float64) finding {
	f := holdsNothing
	if qps == 0 {
		return f
	}
	c.Queries = min(c.Queries, r.cheapQueries(c.Counts)) // these trials are many, so each is short
	f.share = min(1, qps/limit)
	if r.sparse(qps) {
		f.lasting = sync.OnceValue(func() float64 { return c.Lasting(qps) })
	}
	if f.share < MinShare && f.share >= nearFloor*MinShare {
		f.keepsFloor = sync.OnceValue(func() bool { return c.Keeps(MinShare * (1 + rounding) * limit) })
	}
	return f
}

var holdsNothing = finding{lasting: func() float64 { return 1 }, keepsFloor: func() bool { return false }}

// rehearse returns the finding for a pool's cells.
func (r *Request) rehearse(n counts) finding {
	cells := r.arrange(n).Cells
	sparesOne := r.Catalog.Real && cells == 1
	if r.huge(n) {
		return r.efficiency(n.cut(cells, float64(cells), shapeBits+2), meanMisses, sparesOne) // every machine counts
	}
	cell := r.shape(n, 1)
	found := r.efficiency(cell, 1, sparesOne)
	if found.share < recheckShare && !r.isBaseline() {
		if larger := r.shape(n, recheckFactor); !slices.Equal(larger, cell) {
			found = r.efficiency(larger, recheckFactor, sparesOne)
		}
	}
	return found
}

// ByQueries returns a pool's capacity as the KAIROS paper counts it: 99% of queries in time over a whole run. It is no
// rating, since the 1% may fall on the largest queries, or all in one moment.
func ByQueries(r Request, pool Pool) float64 {
	r.byQueries = true
	return Rating(r, pool)
}

// speedDeviation is the standard deviation of the pool's capacity, as a share of it, that comes from each machine's being
// a little faster or slower than its profile.
func (r *Request) speedDeviation(n counts) float64 {
	var sum, variance float64
	for i, count := range n {
		t := &r.Catalog.Types[i]
		each := r.limitOf(i, r.Workload.ShortestDeadline())
		sum += float64(count) * each
		variance += float64(count) * each * each * t.SpeedSpread * t.SpeedSpread / 3
	}
	const most = 0.3 // so that one machine with a huge spread still has a rating
	return min(most, math.Sqrt(variance)/max(sum, 1))
}

// efficiencies remembers rehearsals, because a controller rates its pool again whenever a machine comes or goes.
var efficiencies = struct {
	sync.Mutex
	byCell map[[sha256.Size]byte]func() finding
}{byCell: map[[sha256.Size]byte]func() finding{}}

// efficiency rehearses a cell.
func (r *Request) efficiency(cell counts, effort int, sparesOne bool) finding {
	factory, err := policy.Lookup(r.policy())
	if err != nil {
		return holdsNothing
	}
	profiles := catalog.Catalog{Types: slices.Clone(r.Catalog.Types)}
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
	text, err := json.Marshal([]any{r.policy(), profiles, workload, cell, effort, r.byQueries, sparesOne, queryBytes, r.Minor})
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
			limit, qps := r.profileLimit(cell), 0.0
			c := rehearsal.Cell{Catalog: &profiles, Workload: &workload, Policy: factory, Counts: cell, ByQueries: r.byQueries, SparesOne: sparesOne, Minor: r.Minor}
			switch {
			case limit == 0:
			case effort == meanMisses:
				c.Queries = r.cheapQueries(cell) / 2
				qps = hugeCapacity(c, limit)
			default:
				c.Queries = r.trialLength(cell, effort)
				qps = c.Capacity(limit)
			}
			return r.found(c, qps, limit)
		})
		efficiencies.byCell[key] = rehearse
	}
	efficiencies.Unlock()
	return rehearse()
}
