package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"regexp"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"larkspur/lab/sample"
)

const (
	// patience is how long a flood's caller waits for an outcome, as docs/api.md advises.
	patience = 2 * deadline
	// atOnce is how soon promise 2 wants a refusal.
	atOnce = deadline / 4
	// bystanderRate is the queries a second of one light caller beside each flood.
	bystanderRate = 100
	// floodTick is how often a flood's callers look for queries that are due.
	floodTick = 500 * time.Microsecond
	// recovery is the pause between two floods.
	recovery = time.Second

	floodHeading = "          times  offered/s  in time/s  of carried  refused at once  refused late  answered late  given up  bystander  cores   others  RSS MB"
	floodRow     = "%15.2f %10.0f %10.0f %10.0f%% %15.1f%% %12.1f%% %13.1f%% %8.1f%% %9.1f%% %6.2f %8.2f %7d\n"
)

// bystanderHost makes the bystander another sender than the flood, where senders are told apart by their hosts.
var bystanderHost = &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}

var errGivenUp = errors.New("no outcome came within two deadlines")

// schedule is one connection's part of a flood: queries that fall due at random, whatever becomes of the earlier ones. Each is
// timed from when it was due.
type schedule struct {
	queries      queries
	rate         float64
	next         time.Time
	counted, end time.Time // queries that are due between these two are counted

	mu sync.Mutex
	outcomes
}

// outcomes counts what became of a flood's queries.
type outcomes struct {
	inTime, refusedAtOnce, refusedLate, answeredLate, givenUp, wrong int
	refusals                                                         []error // a sample
}

var quotedID = regexp.MustCompile(`query "\w*": `)

// printCauses shows why queries were refused.
func (o *outcomes) printCauses(whose string) {
	counts := map[string]int{}
	for _, err := range o.refusals {
		counts[quotedID.ReplaceAllString(err.Error(), "")]++
	}
	for _, cause := range slices.Sorted(maps.Keys(counts)) {
		if percent := 100 * counts[cause] / len(o.refusals); percent > 0 {
			fmt.Printf("%22d%% of %s refusals: %.120s\n", percent, whose, cause)
		}
	}
}

func (o *outcomes) add(more outcomes) {
	o.inTime += more.inTime
	o.refusedAtOnce += more.refusedAtOnce
	o.refusedLate += more.refusedLate
	o.answeredLate += more.answeredLate
	o.givenUp += more.givenUp
	o.wrong += more.wrong
	o.refusals = append(o.refusals, more.refusals...)
}

func (o *outcomes) total() int {
	return o.inTime + o.refusedAtOnce + o.refusedLate + o.answeredLate + o.givenUp
}

func (o *outcomes) percent(part int) float64 { return 100 * float64(part) / float64(o.total()) }

func (s *schedule) over() bool { return s.next.After(s.end) }

// due yields the times of the queries that have fallen due. It gives up those whose caller could not send them in time.
func (s *schedule) due(yield func(time.Time) bool) {
	for now := time.Now(); !s.over() && s.next.Before(now); {
		at := s.next
		s.next = at.Add(time.Duration(rand.ExpFloat64() / s.rate * float64(time.Second)))
		if now.Sub(at) > patience {
			s.ended(at, errGivenUp)
		} else if !yield(at) {
			return
		}
	}
}

// ended counts the outcome of the query that was due then. It is safe on any goroutine.
func (s *schedule) ended(due time.Time, outcome error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch took := time.Since(due); {
	case errors.Is(outcome, errWrong):
		s.wrong++
	case due.Before(s.counted):
	case errors.Is(outcome, errGivenUp), took > patience:
		s.givenUp++
	case outcome == nil && took <= deadline:
		s.inTime++
	case outcome == nil:
		s.answeredLate++
	case took <= atOnce:
		s.refusedAtOnce++
		s.sample(outcome)
	default:
		s.refusedLate++
		s.sample(outcome)
	}
}

// sample keeps the refusals of about bystanderRate queries a second.
func (s *schedule) sample(refusal error) {
	if rand.Float64()*s.rate < bystanderRate {
		s.refusals = append(s.refusals, refusal)
	}
}

// eachOnAGoroutine follows a schedule for a caller whose calls block.
func (s *schedule) eachOnAGoroutine(call func(q *query, giveUp time.Time) error) {
	var calls sync.WaitGroup
	for ; !s.over(); time.Sleep(floodTick) {
		for at := range s.due {
			calls.Go(func() { s.ended(at, call(s.queries.pick(), at.Add(patience))) })
		}
	}
	calls.Wait()
}

// floodAll offers a contender each of the multiples of what it has carried.
func (r *rig) floodAll(c *contender, shape sample.Shape, carried float64) error {
	all, err := r.drawQueries(shape, c.ignoresFeatures)
	if err != nil {
		return err
	}
	fmt.Println(floodHeading)
	for _, times := range r.Flood {
		time.Sleep(recovery)
		flood, bystander, used, err := r.flood(c, all, times*carried)
		if err != nil {
			return err
		}
		if wrong := flood.wrong + bystander.wrong; wrong > 0 {
			return fmt.Errorf("%d answers were wrong", wrong)
		}
		goodput := float64(flood.inTime+bystander.inTime) / r.Time.Seconds()
		fmt.Printf(floodRow, times, times*carried, goodput, 100*goodput/carried,
			flood.percent(flood.refusedAtOnce), flood.percent(flood.refusedLate), flood.percent(flood.answeredLate), flood.percent(flood.givenUp),
			bystander.percent(bystander.inTime), used.cores(used.cpu), used.cores(used.callers+used.behind), used.resident>>20)
		if r.Causes {
			flood.printCauses("the flood's")
			bystander.printCauses("the bystander's")
		}
	}
	return nil
}

// flood offers that many queries a second, and a few more from a bystander.
func (r *rig) flood(c *contender, all queries, rate float64) (flood, bystander outcomes, used *cost, err error) {
	rates := append([]float64{bystanderRate}, slices.Repeat([]float64{rate / connections}, connections)...)
	callers := make([]caller, len(rates))
	for i := range callers {
		from := *r
		if i == 0 {
			from.source = bystanderHost
		}
		callers[i], err = from.firstAnswer(c, all.pick())
		if err != nil {
			return flood, bystander, nil, err
		}
		defer callers[i].Close()
	}
	var running errgroup.Group
	start, schedules := time.Now(), make([]schedule, len(rates))
	for i, rate := range rates {
		schedules[i] = schedule{queries: all, rate: rate, next: start, counted: start.Add(warmUp), end: start.Add(warmUp + r.Time)}
		running.Go(func() error { return callers[i].follow(&schedules[i]) })
	}
	time.Sleep(warmUp)
	used = new(tally).watch(c, r.Time)
	if err := running.Wait(); err != nil {
		return flood, bystander, nil, cmp.Or(append(group{c.measured}, c.behind...).ended(), err)
	}
	for i := 1; i < len(schedules); i++ {
		flood.add(schedules[i].outcomes)
	}
	return flood, schedules[0].outcomes, used, nil
}
