package catalog

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
)

// Correction has the times that a type's machines were found to take, where its profile has the wrong shape.
type Correction struct {
	// Of is the Fingerprint of the profile that it corrects. It says nothing of any other.
	Of        uint64        `json:"of,string"`
	Curve     Curve         `json:"curve"`
	QueryTime time.Duration `json:"query_time,omitempty"`
	// Seen is the largest batch that it rests on. Past that its curve is a guess.
	Seen int `json:"seen"`
	// Light says that it only infers what a full load would take: the batches were far smaller than that, left slots idle, or waited for each other.
	Light bool `json:"light,omitempty"`
}

// Fingerprint is a hash of the type's slots and times.
func (t *Type) Fingerprint() uint64 {
	var b []byte
	add := func(x, y int64) { b = binary.AppendVarint(binary.AppendVarint(b, x), y) }
	add(int64(t.Slots), int64(t.QueryTime))
	for _, p := range t.Curve {
		add(int64(p.Products), int64(p.Time))
	}
	return xxhash.Sum64(b)
}

// Corrects reports whether it was made for that profile, and is a sound curve with the same largest batch.
func (c *Correction) Corrects(t *Type) bool {
	const longest = 24 * time.Hour
	last := 0
	for _, p := range c.Curve {
		if p.Products <= last || p.Time <= 0 || p.Time > longest {
			return false
		}
		last = p.Products
	}
	return last == t.Curve.Max() && c.Seen > 0 && c.QueryTime >= 0 && c.QueryTime <= longest && c.Of == t.Fingerprint()
}

// Cautious returns the correction with no credit for its guesses. Past the size that was seen, a batch is quicker than the profiles
// say only as far as it could be run as several of that size.
func (c Correction) Cautious(profiles ...*Type) Correction {
	perProduct := float64(c.Curve.Time(c.Seen)) / float64(c.Seen)
	c.Curve = slices.Clone(c.Curve)
	for i, p := range c.Curve {
		if p.Products <= c.Seen {
			continue
		}
		least := time.Duration(perProduct * float64(p.Products))
		for _, t := range profiles {
			least = min(least, t.Curve.Time(p.Products))
		}
		c.Curve[i].Time = max(p.Time, least)
	}
	return c
}

// Changes reports whether the correction moves any of a profile's times by over a share.
func (c *Correction) Changes(t *Type, share float64) bool {
	corrected := t.Corrected(c)
	return slices.ContainsFunc(c.Curve, func(p Point) bool {
		differs := func(queries int) bool {
			return math.Abs(float64(corrected.Time(p.Products, queries))/float64(t.Time(p.Products, queries))-1) > share
		}
		return differs(1) || differs(p.Products)
	})
}

// Corrected returns the type with a correction's times.
func (t Type) Corrected(c *Correction) Type {
	t.Curve, t.QueryTime, t.Learned = c.Curve, c.QueryTime, true
	return t
}

// TimesText returns the type's curve and query_time, as a catalog file has them between braces.
func (t *Type) TimesText() string {
	points := make([]string, len(t.Curve))
	for i, p := range t.Curve {
		points[i] = fmt.Sprintf("[%d, %.3f]", p.Products, 1000*p.Time.Seconds())
	}
	return fmt.Sprintf("curve: [%s], query_time: %.4fms", strings.Join(points, ", "), 1000*t.QueryTime.Seconds())
}
