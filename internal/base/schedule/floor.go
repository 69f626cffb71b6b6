// Package schedule holds the floors that an operator schedules: a least demand for a known time.
package schedule

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// Limits on floors. Every version that changes a setting carries them all.
const (
	MaxFloors = 64
	// MaxFloorSpan bounds a floor's length and the time between its repeats.
	MaxFloorSpan = 366 * 24 * time.Hour
	maxFloorQPS  = 1e9
)

var floorName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// Floor is the least demand for a time that an operator knows of, such as a sale.
type Floor struct {
	Name  string    `json:"name"`
	QPS   float64   `json:"qps"`
	From  time.Time `json:"from"`
	Until time.Time `json:"until"`
	// EverySeconds repeats the floor for good, or is 0.
	EverySeconds int64 `json:"every_s,omitempty"`
	// Common says that it is for the demand that several models have in common, each on machines of its own.
	Common bool `json:"common,omitempty"`
}

// ParseStart reads the time at which a floor starts: RFC 3339, also with a space for the T, without the seconds, or without
// the offset's colon. The offset is required, since the controllers' time zone needn't be the operator's.
func ParseStart(text string) (time.Time, error) {
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05Z0700", "2006-01-02T15:04Z07:00", "2006-01-02T15:04Z0700"} {
		if t, err := time.Parse(layout, strings.Replace(text, " ", "T", 1)); err == nil {
			return t, nil
		}
	}
	return time.Time{}, fmt.Errorf("must be a time such as 2030-11-29T09:00:00-05:00, with its offset from UTC, not %.40q", text)
}

// Check returns what is wrong with a floor, if anything.
func (f Floor) Check() error {
	length := f.Until.Sub(f.From)
	switch {
	case !floorName.MatchString(f.Name):
		return fmt.Errorf("a floor's name must be 1 to 63 letters, digits, dots, dashes or underscores, not %q", f.Name)
	case !(f.QPS > 0 && f.QPS <= maxFloorQPS):
		return fmt.Errorf("floor %s needs a rate above 0 and up to %.0f queries a second, not %v", f.Name, maxFloorQPS, f.QPS)
	case f.From.Unix() < 0 || f.Until.UTC().Year() > 9999:
		return fmt.Errorf("floor %s needs a start and an end in the years 1970 to 9999", f.Name)
	case length <= 0 || length > MaxFloorSpan:
		return fmt.Errorf("floor %s must end after it starts, and within 366 days", f.Name)
	case f.EverySeconds != 0 && (float64(f.EverySeconds) <= length.Seconds() || float64(f.EverySeconds) > MaxFloorSpan.Seconds()):
		return fmt.Errorf("floor %s lasts %v, so the time between its repeats must be longer than that, and at most 366 days", f.Name, length)
	}
	return nil
}

// Equal reports whether two floors are the same, whatever their time zones.
func (f Floor) Equal(g Floor) bool {
	sameTimes := f.From.Equal(g.From) && f.Until.Equal(g.Until) && f.EverySeconds == g.EverySeconds
	return f.Name == g.Name && f.QPS == g.QPS && sameTimes
}

// Next returns the floor as it is in force now, or else will be next. It reports false if the floor is over.
func (f Floor) Next(now time.Time) (Floor, bool) {
	if every := time.Duration(f.EverySeconds) * time.Second; every > 0 && !now.Before(f.Until) {
		shift := (now.Sub(f.Until)/every + 1) * every
		f.From, f.Until = f.From.Add(shift), f.Until.Add(shift)
	}
	return f, now.Before(f.Until)
}

// Floors are an operator's floors. The methods never change them in place.
type Floors []Floor

// Within returns the highest rate that any floor asks for from now until a time has passed.
func (fs Floors) Within(now time.Time, d time.Duration) (qps float64) {
	for _, f := range fs {
		if next, ok := f.Next(now); ok && !next.From.After(now.Add(d)) {
			qps = max(qps, f.QPS)
		}
	}
	return qps
}

// Find returns the floor with a name.
func (fs Floors) Find(name string) (Floor, bool) {
	if i := slices.IndexFunc(fs, func(f Floor) bool { return f.Name == name }); i >= 0 {
		return fs[i], true
	}
	return Floor{}, false
}

// Without returns all but the floor with a name.
func (fs Floors) Without(name string) Floors {
	return slices.DeleteFunc(slices.Clone(fs), func(f Floor) bool { return f.Name == name })
}

// With returns the floors with one more, in place of any with its name, and without those that are over.
func (fs Floors) With(f Floor, now time.Time) (Floors, error) {
	if err := f.Check(); err != nil {
		return nil, err
	}
	over := func(f Floor) bool { _, ok := f.Next(now); return !ok }
	if over(f) {
		return nil, fmt.Errorf("floor %s ended at %s, and the time is %s", f.Name, f.Until.Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	}
	fs = slices.DeleteFunc(fs.Without(f.Name), over)
	if len(fs) >= MaxFloors {
		return nil, fmt.Errorf("there are %d floors already, which is the most", MaxFloors)
	}
	f.From, f.Until = f.From.UTC(), f.Until.UTC()
	return append(fs, f), nil
}
