package observe

import (
	"maps"
	"math"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/stats"
)

// journal/renting-by-zone.md has the runs behind these.
const (
	// readingQueries is the fewest queries in one reading of the shares. At a light load a reading spans several samples,
	// since a share of a few queries is mostly luck.
	readingQueries = 2000
	// A zone's level is the median of levelReadings readings. Three such stretches in a row show a climb.
	levelReadings = 10
	// A share that has been over minJump from its level for jumpReadings readings has jumped. That outlasts a dispatcher's freeze.
	minJump, jumpReadings = 0.1, 5
	// A share falls only to the highest that was expected in fallReadings readings, since load returns sooner than machines do.
	fallReadings = 30
	// minShift is the least change of a share that is worth a new plan. It must also be shiftErrors standard errors.
	minShift, shiftErrors = 0.01, 5
	// The noise of a share is judged over noiseReadings readings.
	noiseReadings = 120
	// maxClimb bounds what a climb is expected to add to a share. A steep one ends soon, as when a zone returns.
	maxClimb = 0.1
)

// Origins works out each zone's share of the load to rent for. A share rises ahead of a climb, so that the machines are up when
// the load arrives, and falls late. The shares therefore add up to more than 1 while the load moves. The zero value is ready.
type Origins struct {
	// These are of the reading that is being gathered.
	products catalog.ZoneShares
	queries  float64
	span     time.Duration

	zones map[string]*origin
}

// origin is one zone's recent past.
type origin struct {
	readings, expected []float64
	steps              []float64 // the differences between one reading and the next
}

// Observe takes a sample, the catalog's zones, the time that new machines take to serve, and the shares in force, which are nil
// while no caller has named a zone. It returns the shares to rent for, and whether they are new.
func (o *Origins) Observe(s Sample, zones []string, lead time.Duration, inForce catalog.ZoneShares) (catalog.ZoneShares, bool) {
	if o.products == nil {
		o.products, o.zones = catalog.ZoneShares{}, map[string]*origin{}
	}
	for zone, products := range s.Origins {
		o.products[zone] += products
	}
	o.queries += s.Queries
	o.span += Every
	if o.queries < readingQueries {
		return inForce, false
	}
	named, ahead := o.products.Sum(zones) > 0, lead.Seconds()/o.span.Seconds()
	reading := o.takeReading(zones)
	if reading == nil || (!named && inForce == nil) {
		return inForce, false
	}
	next, changed := catalog.ZoneShares{}, false
	for _, zone := range zones {
		if o.zones[zone] == nil {
			o.zones[zone] = new(origin)
		}
		share, differs := o.zones[zone].follow(reading[zone], ahead, inForce[zone])
		next[zone], changed = share, changed || differs
	}
	if !changed {
		return inForce, false
	}
	maps.DeleteFunc(next, func(_ string, share float64) bool { return share == 0 })
	next.ScaleTo(max(1, next.Total()), next.Zones())
	return next, true
}

// takeReading returns the shares since the last reading, or nil if there was no load. Callers that are in none of the zones
// may be served in any, so each zone gets an equal part of their load.
func (o *Origins) takeReading(zones []string) (reading catalog.ZoneShares) {
	if total := o.products.Total(); total > 0 {
		reading = catalog.ZoneShares{}
		elsewhere := max(0, total-o.products.Sum(zones))
		for _, zone := range zones {
			reading[zone] = (o.products[zone] + elsewhere/float64(len(zones))) / total
		}
	}
	clear(o.products)
	o.queries, o.span = 0, 0
	return reading
}

// follow takes a reading, and returns the share to be ready for so many readings ahead, and whether that replaces the one in force.
func (z *origin) follow(reading, ahead, inForce float64) (float64, bool) {
	z.add(reading)
	if len(z.readings) < jumpReadings {
		return inForce, false
	}
	expected := z.level() + min(maxClimb, z.slope()*(ahead+levelReadings/2))
	z.expected = append(stats.Last(z.expected, fallReadings-1), min(1, expected))
	highest, shift := slices.Max(z.expected), max(minShift, shiftErrors*z.levelError())
	rises := highest > inForce+shift
	falls := highest < inForce-shift && len(z.expected) == fallReadings
	if rises || falls {
		return highest, true
	}
	return inForce, false
}

// add notes a reading. After a jump it forgets those from before, which would pass for a steep climb.
func (z *origin) add(reading float64) {
	if n := len(z.readings); n > 0 {
		z.steps = append(stats.Last(z.steps, noiseReadings-1), math.Abs(reading-z.readings[n-1]))
	}
	z.readings = append(stats.Last(z.readings, 3*levelReadings-1), reading)
	if len(z.readings) <= jumpReadings {
		return
	}
	latest := stats.Last(z.readings, jumpReadings)
	before := stats.Median(stats.Last(z.readings[:len(z.readings)-jumpReadings], levelReadings))
	if slices.Min(latest) > before+minJump || slices.Max(latest) < before-minJump {
		z.readings = latest
	}
}

func (z *origin) level() float64 { return stats.Median(stats.Last(z.readings, levelReadings)) }

// levelError is the level's standard error. It goes by the steps between readings, which a climb hardly adds to.
func (z *origin) levelError() float64 {
	const errorsInStep = 1.3 // for normal noise, a median's error is this times the median step, over the root of the count
	return errorsInStep * stats.Median(z.steps) / math.Sqrt(float64(min(levelReadings, len(z.readings))))
}

// slope returns how much the share climbs with each reading, or 0 unless it has climbed clearly in each of the last two stretches.
func (z *origin) slope() float64 {
	const clearErrors = 3
	if len(z.readings) < 3*levelReadings {
		return 0
	}
	first, second := stats.Median(z.readings[:levelReadings]), stats.Median(z.readings[levelReadings:2*levelReadings])
	if lesser := min(second-first, z.level()-second); lesser > clearErrors*z.levelError() {
		return lesser / levelReadings
	}
	return 0
}
