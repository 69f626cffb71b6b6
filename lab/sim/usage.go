package sim

import (
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/cost"
	"larkspur/lab/play"
	"larkspur/lab/report"
)

// Usage is what each role did during a run.
type Usage struct {
	// Cores is how many it kept busy, on average. They are 0 without Hosts.
	Cores map[node.Role]float64
	// Writes counts the socket writes that it would have made.
	Writes map[node.Role]float64

	roles map[node.Role]*roleUsage
}

// roleUsage is the rest of a role's usage, in an average second.
type roleUsage struct {
	processes     int // at the start
	main, fronts  cost.Work
	frontsInTurns float64 // seconds
}

// meter measures a run's Usage.
func (s *stage) meter(o play.Offer) {
	u := Usage{map[node.Role]float64{}, map[node.Role]float64{}, map[node.Role]*roleUsage{}}
	s.usage[o.Zero] = u
	count := func(sign float64) {
		perSecond := sign / o.Run.End().Seconds()
		for _, n := range s.started {
			role := n.Self().Role
			main, fronts, frontsInTurns := n.Work()
			u.Writes[role] += sign * (main[cost.Write] + fronts[cost.Write])
			if s.costs[role] == nil {
				continue
			}
			if u.roles[role] == nil {
				u.roles[role] = &roleUsage{}
			}
			r := u.roles[role]
			u.Cores[role] += perSecond * n.CPU().Seconds()
			r.main.Add(&main, perSecond)
			r.fronts.Add(&fronts, perSecond)
			r.frontsInTurns += perSecond * frontsInTurns.Seconds()
			if sign < 0 && n.Alive() {
				r.processes++
			}
		}
	}
	s.env.NewTimer(func() { count(-1) }).Set(o.Zero)
	s.env.NewTimer(func() { count(1) }).Set(o.Zero + o.Run.End())
}

// Report returns the usage in the form that a bench has it, or nil if work was free.
func (u *Usage) Report() *report.Bench {
	if len(u.roles) == 0 {
		return nil
	}
	b := &report.Bench{Roles: map[string]report.Usage{}}
	for role, r := range u.roles {
		usage := report.Usage{Processes: r.processes, Cores: report.Thousandths(u.Cores[role])}
		usage.SetWork(r.main, r.fronts, time.Duration(r.frontsInTurns*float64(time.Second)))
		b.Roles[report.RoleName(role)] = usage
		b.BusyCores = report.Thousandths(b.BusyCores + usage.Cores)
	}
	b.DispatcherCores, b.WorkerProcesses = b.Roles[string(node.Dispatcher)].Cores, b.Roles[string(node.Worker)].Processes
	return b
}
