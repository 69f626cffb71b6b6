package scale

import (
	"math"
	"slices"
	"time"

	"larkspur/internal/base/stats"
)

// tier is one resolution at which the load is remembered.
type tier struct {
	seconds int64 // in a bin
	bins    int
}

var (
	// recent holds the longest window of a trend.
	recent = tier{1, slices.Max(windows)}
	// fine holds two periods of a little over an hour, and coarse two of a week.
	fine, coarse = tier{5, 3 * 60 * 12}, tier{60, 15 * 24 * 60}
)

const (
	// saveBins is how many fine bins make an update. A new leader lacks at most those.
	saveBins = 2
	// maxFilled is the longest gap, in seconds, that is filled with the load before it. A change of leader leaves one.
	maxFilled = 60
	// maxSkew is how far, in seconds, the clock may go back before the series is started again.
	maxSkew = 600
	// unknown marks a bin that nothing was measured in.
	unknown = -1
)

// Memory is what a Scaler has learnt, in a form to save. Its zero value is empty.
type Memory struct {
	Recent  Series  `json:"recent"` // the load of each second
	Fine    Series  `json:"fine"`   // the mean load of each 5 s
	Coarse  Series  `json:"coarse"` // the highest of those in each minute
	Lessons Lessons `json:"lessons"`
}

// Lessons are what a Scaler has learnt from its errors.
type Lessons struct {
	Headroom float64 `json:"headroom"`
	Trust    float64 `json:"trust"`
	Surges   []Surge `json:"surges,omitempty"`
}

// Series is the load in consecutive bins, which are numbered from 1970.
type Series struct {
	First int64     `json:"first"`
	Loads []float32 `json:"loads"`
}

// Update is the difference between a Memory and a later one.
type Update struct {
	Seconds []Bin   `json:"seconds"`
	Bins    []Bin   `json:"bins"`
	Lessons Lessons `json:"lessons"`
}

// Bin is the mean load in the second or the fine bin from Start, which is in seconds since 1970.
type Bin struct {
	Start int64   `json:"start"`
	Load  float32 `json:"load"`
}

// Apply brings a memory up to date.
func (m *Memory) Apply(u Update) {
	for _, b := range u.Seconds {
		m.Recent.put(recent, b)
	}
	for _, b := range u.Bins {
		m.put(b)
	}
	m.Lessons = u.Lessons.clone()
}

func (m *Memory) put(b Bin) {
	m.Fine.put(fine, b)
	m.Coarse.put(coarse, b)
}

func (m Memory) clone() Memory {
	m.Recent.Loads = slices.Clone(m.Recent.Loads)
	m.Fine.Loads, m.Coarse.Loads, m.Lessons = slices.Clone(m.Fine.Loads), slices.Clone(m.Coarse.Loads), m.Lessons.clone()
	return m
}

func (l Lessons) clone() Lessons {
	l.Surges = slices.Clone(l.Surges)
	return l
}

func (s *Series) end() int64 { return s.First + int64(len(s.Loads)) }

// at returns a bin's load, or unknown.
func (s *Series) at(bin int64) float64 {
	if bin < s.First || bin >= s.end() {
		return unknown
	}
	return float64(s.Loads[bin-s.First])
}

// put raises the bin that holds b to its load.
func (s *Series) put(t tier, b Bin) {
	bin := b.Start / t.seconds
	gap := bin - s.end()
	if len(s.Loads) == 0 || gap >= int64(t.bins) || -gap*t.seconds > maxSkew {
		*s, gap = Series{First: bin}, 0
	}
	if gap < 0 {
		if bin >= s.First {
			s.Loads[bin-s.First] = max(s.Loads[bin-s.First], b.Load)
		}
		return
	}
	filler := float32(unknown)
	if gap > 0 && gap*t.seconds <= maxFilled {
		filler = s.Loads[len(s.Loads)-1]
	}
	s.Loads = stats.Last(append(append(s.Loads, slices.Repeat([]float32{filler}, int(gap))...), b.Load), t.bins)
	s.First = bin + 1 - int64(len(s.Loads))
}

// recorder gathers samples into bins, and bins into updates.
type recorder struct {
	start   int64 // of the open bin
	sum     float64
	samples int
	unsaved Update
}

// add takes a sample, and reports whether that closed a bin.
func (r *recorder) add(at time.Time, load float64, m *Memory) (closed bool) {
	if start := at.Unix() / fine.seconds * fine.seconds; start != r.start {
		closed = r.samples > 0
		if closed {
			b := Bin{r.start, narrow(r.sum / float64(r.samples))}
			m.put(b)
			r.unsaved.Bins = append(stats.Last(r.unsaved.Bins, fine.bins), b)
		}
		r.start, r.sum, r.samples = start, 0, 0
	}
	r.sum, r.samples = r.sum+load, r.samples+1
	r.unsaved.Seconds = append(stats.Last(r.unsaved.Seconds, recent.bins), Bin{at.Unix(), narrow(load)})
	return closed
}

func narrow(load float64) float32 { return float32(min(load, math.MaxFloat32)) }

func (r *recorder) take(l Lessons) (Update, bool) {
	if len(r.unsaved.Bins) < saveBins {
		return Update{}, false
	}
	u := r.unsaved
	u.Lessons, r.unsaved = l.clone(), Update{}
	return u, true
}
