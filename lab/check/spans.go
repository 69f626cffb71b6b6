package check

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"

	"larkspur/internal/base/node"
)

// Span is the time from From up to, but not including, To.
type Span struct{ From, To time.Duration }

// spans are in order, and neither touch nor are empty.
type spans []Span

// union turns any list of spans into spans.
func union(list []Span) spans {
	var out spans
	for _, s := range slices.SortedFunc(slices.Values(list), func(a, b Span) int { return cmp.Compare(a.From, b.From) }) {
		out = out.extend(s)
	}
	return out
}

// extend adds a span that starts no earlier than the last one does.
func (s spans) extend(next Span) spans {
	switch last := len(s) - 1; {
	case next.To <= next.From:
	case last >= 0 && next.From <= s[last].To:
		s[last].To = max(s[last].To, next.To)
	default:
		s = append(s, next)
	}
	return s
}

func (s spans) minus(holes spans) spans {
	var out spans
	for _, rest := range s {
		for _, h := range holes {
			if h.From < rest.To && h.To > rest.From {
				out, rest.From = out.extend(Span{rest.From, h.From}), h.To
			}
		}
		out = out.extend(rest)
	}
	return out
}

func (s spans) within(other spans) spans { return s.minus(s.minus(other)) }

func (s spans) or(other spans) spans { return union(slices.Concat(s, other)) }

// widen makes each span start earlier and end later.
func (s spans) widen(before, after time.Duration) (out spans) {
	for _, span := range s {
		out = out.extend(Span{span.From - before, later(span.To, after)})
	}
	return out
}

func (s spans) has(t time.Duration) bool { return s.touches(t, t) }

// touches reports whether some span ends after one time, and starts no later than another.
func (s spans) touches(endsAfter, startsBy time.Duration) bool {
	i := sort.Search(len(s), func(i int) bool { return s[i].To > endsAfter })
	return i < len(s) && s[i].From <= startsBy
}

// atLeast returns the time that is in n of the sets or more. N is 1 or more, unless there are no sets.
func atLeast(n int, sets []spans) (out spans) {
	steps := map[time.Duration]int{}
	for _, span := range slices.Concat(sets...) {
		steps[span.From]++
		steps[span.To]--
	}
	times, depth := slices.Sorted(maps.Keys(steps)), 0
	for i, at := range times {
		depth += steps[at]
		if depth >= n {
			out = out.extend(Span{at, times[i+1]})
		}
	}
	return out
}

func (s spans) length() (sum time.Duration) {
	for _, span := range s {
		sum += span.To - span.From
	}
	return sum
}

// after returns when d has passed since from, on a clock that stands still during the spans.
func (s spans) after(from, d time.Duration) time.Duration {
	at := from + d
	for _, stop := range s {
		if stop.From < at && stop.To > from {
			at = later(stop.To, at-max(stop.From, from))
		}
	}
	return at
}

// later adds a span that isn't negative to a time that may be node.Never.
func later(t, by time.Duration) time.Duration { return min(t, node.Never-by) + by }
