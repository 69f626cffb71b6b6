package bench

import (
	"math"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/check"
	"larkspur/lab/cost"
	"larkspur/lab/host"
	"larkspur/lab/machine"
	"larkspur/lab/play"
	"larkspur/lab/proc"
	result "larkspur/lab/report"
)

// A run is measured at both ends, and in between often enough to show whether memory grows.
const (
	sampleEvery = 5 * time.Second
	maxSamples  = 60
	// samplePatience bounds the wait for a run's last sample, since a host may be frozen or cut off for good.
	samplePatience = 3 * time.Second
)

// meter asks the hosts what the operating system has charged to each role.
type meter struct {
	env  node.Env
	crew *host.Crew
	runs map[time.Duration]*readings // by time 0
	last map[*host.Remote]*host.Reply
}

func newMeter(env node.Env, crew *host.Crew) meter {
	return meter{env: env, crew: crew, runs: map[time.Duration]*readings{}, last: map[*host.Remote]*host.Reply{}}
}

// readings describe one run.
type readings struct {
	hosts   map[*host.Remote]*charges
	samples []map[node.Role]host.Usage // summed over the hosts
	loads   map[string][]check.Totals  // of each load generator, by its host
	open    int                        // requests without an answer
}

// charges are what one host used between its samples, which cover span.
type charges struct {
	cpu                map[node.Role]time.Duration
	main, fronts       map[node.Role]host.Loops
	detail             map[node.Role]proc.Detail
	machines           machine.Use
	span, busy, stolen time.Duration
}

// follow samples a run.
func (m *meter) follow(o play.Offer) {
	gaps := min(max(int(o.Run.End()/sampleEvery), 1), maxSamples)
	r := &readings{hosts: map[*host.Remote]*charges{}, loads: map[string][]check.Totals{}}
	m.runs[o.Zero] = r
	for i := range gaps + 1 {
		sum := map[node.Role]host.Usage{}
		r.samples = append(r.samples, sum)
		// A sample of thousands of processes takes half a core-second, so the first waits until the hosts have absorbed
		// the start of the load. The last comes a little early, while the load is still on.
		first, last := min(time.Second, o.Run.End()/4), o.Run.End()*98/100
		at := first + (last-first)*time.Duration(i)/time.Duration(gaps)
		m.env.NewTimer(func() {
			for _, remote := range m.crew.Remotes {
				r.open++
				remote.Ask(host.Request{Measure: true}, func(reply *host.Reply, err error) {
					r.open--
					if err == nil {
						m.add(r, sum, remote, reply, i == 0)
					}
				})
			}
		}).Set(o.Zero + at)
	}
}

// await calls done once every host has answered for the run that had this time 0, or at until.
func (m *meter) await(zero, until time.Duration, done func()) {
	const lookEvery = 20 * time.Millisecond
	if now := m.env.Now(); m.runs[zero].open > 0 && now < until {
		m.env.NewTimer(func() { m.await(zero, until, done) }).Set(now + lookEvery)
		return
	}
	done()
}

func (m *meter) add(r *readings, sum map[node.Role]host.Usage, remote *host.Remote, reply *host.Reply, first bool) {
	last := m.last[remote]
	m.last[remote] = reply
	for role, usage := range reply.Usage {
		total := sum[role]
		total.Add(usage)
		sum[role] = total
	}
	if first || last == nil {
		return
	}
	if r.hosts[remote] == nil {
		r.hosts[remote] = &charges{cpu: map[node.Role]time.Duration{}, main: map[node.Role]host.Loops{}, fronts: map[node.Role]host.Loops{}, detail: map[node.Role]proc.Detail{}}
	}
	c := r.hosts[remote]
	c.span, c.stolen = c.span+reply.At-last.At, c.stolen+reply.Stolen-last.Stolen
	c.busy += reply.Busy - last.Busy
	for role, usage := range reply.Usage {
		c.cpu[role] += usage.CPU - last.Usage[role].CPU
		detail := c.detail[role]
		detail.Add(usage.Detail, 1)
		detail.Add(last.Usage[role].Detail, -1)
		c.detail[role] = detail
		c.machines.Add(usage.Machines, 1)
		c.machines.Add(last.Usage[role].Machines, -1)
		c.main[role] = plusChange(c.main[role], last.Usage[role].Main, usage.Main)
		c.fronts[role] = plusChange(c.fronts[role], last.Usage[role].Fronts, usage.Fronts)
	}
}

// plusChange returns sum + (after − before).
func plusChange(sum, before, after host.Loops) host.Loops {
	sum.Add(&after, 1)
	sum.Add(&before, -1)
	return sum
}

// forget drops a host's last sample, because its counters have started again.
func (m *meter) forget(r *host.Remote) { delete(m.last, r) }

// summary describes the run that had this time 0.
func (m *meter) summary(zero time.Duration) *result.Bench {
	r, roles := m.runs[zero], map[string]result.Usage{}
	for role, first := range r.samples[0] {
		u := result.Usage{Processes: first.Processes}
		u.Cores = r.cores(func(c *charges) time.Duration { return c.cpu[role] })
		main, fronts := r.rates(role)
		var detail proc.Detail
		for _, c := range r.hosts {
			detail.Add(c.detail[role], 1/c.span.Seconds())
		}
		u.KernelCores, u.ReadyCores = result.Thousandths(detail.Kernel.Seconds()), result.Thousandths(detail.Ready.Seconds())
		u.LoopCores, u.DiskBytesPerS = result.Thousandths(main.InTurns.Seconds()), detail.DiskBytes
		main.Work[cost.Second] = float64(first.Processes)
		u.SetWork(main.Work, fronts.Work, fronts.InTurns)
		for _, sample := range r.samples {
			if usage, ok := sample[role]; ok {
				u.MemoryMB, u.OwnMB = max(u.MemoryMB, megabytes(usage.Largest)), max(u.OwnMB, megabytes(usage.LargestOwn))
				u.TotalMB = append(u.TotalMB, megabytes(usage.Resident))
			}
		}
		roles[result.RoleName(role)] = u
	}
	var hosts []result.Host
	for _, remote := range m.crew.Remotes {
		h := result.Host{Name: remote.Name, Cores: remote.Cores} // one that gave no readings is still listed, with its stalls
		if c := r.hosts[remote]; c != nil {
			h.BusyCores, h.StolenCores = c.cores(c.busy), c.cores(c.stolen)
		}
		hosts = append(hosts, h)
	}
	b := &result.Bench{
		Hosts: hosts, Roles: roles, WorkerProcesses: roles[string(node.Worker)].Processes, StolenCores: r.cores(func(c *charges) time.Duration { return c.stolen }),
		DispatcherCores: roles[string(node.Dispatcher)].Cores, ControllerCores: roles[string(node.Controller)].Cores,
	}
	b.CountStarved(r.loads)
	b.BusyCores = result.Thousandths(b.BusyCores)
	return b
}

// writes returns each role's socket writes in a run, from their rate between its first sample and its last.
func (m *meter) writes(o *play.Outcome) map[node.Role]float64 {
	sum := map[node.Role]float64{}
	r := m.runs[o.Zero]
	for role := range r.samples[0] {
		main, fronts := r.rates(role)
		sum[role] = (main.Work[cost.Write] + fronts.Work[cost.Write]) * o.Run.End().Seconds()
	}
	return sum
}

// machines returns what the simulated machines computed each second of the run that had this time 0.
func (m *meter) machines(zero time.Duration) (rate machine.Use) {
	for _, c := range m.runs[zero].hosts {
		rate.Add(c.machines, 1/c.span.Seconds())
	}
	return rate
}

// rates returns what a role's loops did each second, over all hosts.
func (r *readings) rates(role node.Role) (main, fronts host.Loops) {
	for _, c := range r.hosts {
		main.Add(new(c.main[role]), 1/c.span.Seconds())
		fronts.Add(new(c.fronts[role]), 1/c.span.Seconds())
		if role == node.Dispatcher { // only the workers count these, as they arrive
			for _, item := range []cost.Item{cost.Batch, cost.Part} {
				main.Work[item] += c.main[node.Worker].Work[item] / c.span.Seconds()
			}
		}
	}
	return main, fronts
}

// cores returns the seconds a second, over all hosts, of one of their charges.
func (r *readings) cores(of func(*charges) time.Duration) (sum float64) {
	for _, c := range r.hosts {
		sum += of(c).Seconds() / c.span.Seconds()
	}
	return result.Thousandths(sum)
}

func (c *charges) cores(used time.Duration) float64 {
	return result.Thousandths(used.Seconds() / c.span.Seconds())
}

func megabytes(bytes int64) float64 { return math.Round(float64(bytes)/1e5) / 10 }
