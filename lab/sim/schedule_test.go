package sim_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// schedule writes a random scenario file, so that a failure can be played again with `larkspur sim`.
type schedule struct {
	*rand.Rand
	// storm lets faults overlap and take whole roles. Otherwise they come one at a time, and spare a majority.
	storm bool
	// habits gives the cloud the habits of a real one, and makes faults that involve it likelier.
	habits   bool
	budget   float64
	lostDisk bool
	events   []string
	over     time.Duration // when the last rollback or notice has ended
}

const (
	eventsEach = 5
	// abstention is how long a registrar doesn't vote after a restart.
	abstention = 6 * time.Second
	// calm is the time without faults at the end of a storm: enough to boot machines, and to judge a window after that.
	calm = 90 * time.Second
	// spotNotice is how long after a rise in price the cloud takes the machines, which is a fault of its own.
	spotNotice = 2 * time.Minute
	// lagsEnd is added to a run with habits, so that a cut at its last event falls due within it.
	lagsEnd = 30 * time.Second
)

func oneOf[T any](s *schedule, choices ...T) T { return choices[s.IntN(len(choices))] }

func (s *schedule) span(most time.Duration) time.Duration {
	return time.Duration(1+s.Int64N(most.Milliseconds())) * time.Millisecond
}

func randomScenario(seed uint64, storm, habits bool) (text string, end time.Duration) {
	s := &schedule{Rand: rand.New(rand.NewPCG(seed, 0)), storm: storm, habits: habits}
	demand := oneOf(s, 1500, 2000, 3000)
	s.budget = float64(demand) * oneOf(s, 0.0022, 0.003)
	end = s.play(s.fault)
	cloud := ""
	if habits {
		cloud, end = s.cloud(), end+lagsEnd
	}
	load := oneOf(s, 0.5, 0.9, 0.97)
	return fmt.Sprintf(`name: random
catalog: larkspur
seed: %d
budget_usd_per_hour: %.2f
demand_qps: %d
controllers: %d
dispatchers: %d
clients: {count: 4, zipf: 1}
classes: %s
load: [{at: 0s, rated: %v}, {at: %v, rated: %v}]
events:
  - {at: 0s, resend: {share: 0.02, after: %v, for: %v}}
%s
%s`, seed, s.budget, demand, oneOf(s, 3, 3, 5), oneOf(s, 2, 3, 4), classes(60, 1000), load, end, load,
		s.span(4500*time.Millisecond), end, strings.Join(s.events, "\n"), cloud), end
}

// play draws the faults, and returns when the run ends.
func (s *schedule) play(fault func() (events []string, lasts time.Duration)) (end time.Duration) {
	at, over := time.Second, time.Duration(0)
	for range eventsEach {
		at += s.span(3 * time.Second)
		events, lasts := fault()
		for _, event := range events {
			s.events = append(s.events, fmt.Sprintf("  - {at: %v, %s}", at, event))
			if strings.HasPrefix(event, "spot_price") {
				s.over = max(s.over, at+spotNotice)
			}
		}
		over = max(over, at+lasts)
		if !s.storm {
			at = over + 11*time.Second // the next begins outside this one's excuse
		}
	}
	if s.storm {
		return max(over, s.over) + calm
	}
	return max(over, s.over) + 21*time.Second
}

// cloud draws habits. Its rate limits are for a pool of about 25 machines what EC2's are for thousands, or tighter.
func (s *schedule) cloud() string {
	return fmt.Sprintf(`cloud:
  list_lag: %ds
  late_requests: {share: %v, by: %ds}
  rents: {burst: %d, per_second: %v}
  releases: {burst: %d, per_second: %v}
  minimum_bill: %ds
`, oneOf(s, 0, 5, 20), oneOf(s, 0, 0.05, 0.3), oneOf(s, 3, 20), oneOf(s, 1, 5, 1000), oneOf(s, 0.5, 2),
		oneOf(s, 1, 5, 1000), oneOf(s, 0.5, 20), oneOf(s, 0, 10, 60))
}

// moneyFault returns events that begin together, and that make the controllers rent or release just as the budget, a price
// or their leader changes.
func (s *schedule) moneyFault(lasts time.Duration) (events []string) {
	for range 1 + s.IntN(3) {
		events = append(events, oneOf(s,
			fmt.Sprintf("budget: {usd_per_hour: %.2f}", s.budget*oneOf(s, 0.3, 0.6, 0.8, 1.5)),
			fmt.Sprintf("budget: {usd_per_hour: %.2f}", s.budget*oneOf(s, 0.6, 1)),
			fmt.Sprintf("spot_price: {type: small, usd_per_hour: %v}", oneOf(s, 0.02, 0.057, 0.07)),
			fmt.Sprintf("reclaim: {type: small, share: 0.5, notice: %v, sold_out_for: %v}", oneOf(s, 0, 5*time.Second), oneOf(s, 0, lasts)),
			fmt.Sprintf(oneOf(s, "kill: {role: leader, count: 1, restart_after: %v}", "pause: {role: leader, count: 1, for: %v}",
				"partition: {role: leader, count: 1, from: [controller], for: %v}"), lasts),
		))
	}
	return slices.Compact(events)
}

func classes(deadlineMS, largest int) string {
	return fmt.Sprintf("[{name: ranking, share: 1, deadline: %dms, sizes: [[30, 3], [150, 4], [400, 2], [%d, 1]]}]", deadlineMS, largest)
}

// fault returns the events of one fault, which begin together, and how long it lasts.
func (s *schedule) fault() ([]string, time.Duration) {
	lasts := s.span(oneOf(s, time.Second, 15*time.Second))
	if s.habits && s.IntN(2) == 0 {
		return s.moneyFault(lasts), lasts
	}
	if s.IntN(8) == 0 {
		return s.lostZone(lasts), lasts + abstention
	}
	event, lasts := s.event(lasts)
	return []string{event}, lasts
}

// lostZone takes several roles in the same way at the same moment, as the loss of a host or a zone does.
func (s *schedule) lostZone(lasts time.Duration) (events []string) {
	form := oneOf(s, "kill: {%s, restart_after: %v}", "pause: {%s, for: %v}", "partition: {%s, for: %v}")
	victims := []string{
		fmt.Sprintf("role: %s, count: 1", oneOf(s, "leader", "leader", "controller")),
		"role: dispatcher, count: 1",
		fmt.Sprintf("role: worker, share: %v", oneOf(s, 0.1, 0.33)),
		"role: registrar, count: 1",
		"role: cloud, count: 1",
	}
	for _, v := range victims[:2+s.IntN(len(victims)-1)] {
		events = append(events, fmt.Sprintf(form, v, lasts))
	}
	return events
}

// noise freezes only workers for longer than half a deadline. A client would end a frozen dispatcher's queries itself,
// and a run with many of those is invalid.
func (s *schedule) noise(lasts time.Duration) string {
	victims := oneOf(s, "", "", "role: worker, ", "role: worker, share: 0.2, ", "role: dispatcher, share: 0.3, ", "role: registrar, ")
	stalls := oneOf(s, "", "{every: 1s, for: 10ms}, {every: 10s, for: 25ms}", "{every: 200ms, for: 5ms}, {every: 1s, for: 12ms}")
	if strings.Contains(victims, "worker") && s.IntN(2) == 0 {
		stalls = "{every: 5s, for: 200ms}"
	}
	return fmt.Sprintf("noise: {%sdelay: %vms, stalls: [%s], for: %v}", victims, oneOf(s, 0, 1, 3, 6), stalls, lasts)
}

// event returns one event, and how long it lasts. Most last as long as is asked.
func (s *schedule) event(lasts time.Duration) (string, time.Duration) {
	switch s.IntN(17) {
	case 0, 1, 2:
		return s.kill(lasts), lasts + abstention
	case 3, 4:
		return fmt.Sprintf("pause: {%s, for: %v}", s.victims(), lasts), lasts
	case 5, 6, 7:
		from := oneOf(s, "", "", "worker", "client", "dispatcher", "controller", "leader", "cloud", "registrar", "client, worker")
		if from != "" {
			from = fmt.Sprintf(", from: [%s]", from)
		}
		return fmt.Sprintf("partition: {%s%s, for: %v}", s.victims(), from, lasts), lasts
	case 8:
		return fmt.Sprintf("restart: {role: %s}", oneOf(s, "dispatcher", "controller", "leader", "cloud", "registrar", "worker")), 20 * time.Second
	case 9:
		notice := oneOf(s, 0, 5*time.Second, 39*time.Second)
		return fmt.Sprintf("reclaim: {type: small, share: %v, notice: %v, sold_out_for: %v}", oneOf(s, 0.05, 0.3), notice, oneOf(s, 0, lasts)), max(notice, lasts)
	case 10, 13:
		return fmt.Sprintf("slow: {type: %s, share: %v, factor: %v, for: %v}",
			oneOf(s, "small", "small", "mid", "accel"), oneOf(s, 0.05, 0.3, 1), oneOf(s, 1.3, 3, 10, 100), lasts), lasts
	case 14, 15:
		return s.noise(2 * lasts), 2 * lasts
	case 11:
		return fmt.Sprintf("budget: {usd_per_hour: %.2f}", s.budget*oneOf(s, 0.6, 0.8, 1.5)), 0
	case 12:
		return fmt.Sprintf("price: {type: %s, usd_per_hour: %v}", oneOf(s, "small", "mid", "accel"), oneOf(s, 0.04, 0.2, 0.9)), 0
	default:
		return "classes: " + classes(oneOf(s, 45, 60, 100), oneOf(s, 500, 2000)), 0
	}
}

func (s *schedule) kill(lasts time.Duration) string {
	switch {
	case s.IntN(5) == 0:
		return "kill: {role: worker, share: 0.1}"
	// Nothing can bring back a version whose every copy is lost, so a storm loses one controller's disk at most.
	case s.IntN(3) == 0 && (!s.storm || !s.lostDisk):
		s.lostDisk = true
		return fmt.Sprintf("kill: {role: %s, count: 1, restart_after: %v, disk: %s}", oneOf(s, "leader", "controller"), lasts, oneOf(s, "empty", "old"))
	}
	return fmt.Sprintf("kill: {%s, restart_after: %v}", s.victims(), lasts)
}

func (s *schedule) victims() string {
	switch role := oneOf(s, "worker", "dispatcher", "dispatcher", "controller", "leader", "cloud", "registrar"); {
	case s.storm:
		return fmt.Sprintf("role: %s, share: %v", role, oneOf(s, 0.1, 0.6, 1))
	case role == "worker":
		return fmt.Sprintf("role: worker, share: %v", oneOf(s, 0.03, 0.3))
	default:
		return fmt.Sprintf("role: %s, count: 1", role)
	}
}
