package bench

import (
	"math"
	"time"

	"larkspur/internal/lab/host"
	"larkspur/internal/lab/play"
	result "larkspur/internal/lab/report"
	"larkspur/internal/node"
)

// A run is measured at both ends, and in between often enough to show whether memory grows.
const (
	sampleEvery = 5 * time.Second
	mostSamples = 60
)

// meter asks the hosts what the operating system has charged to each role.
type meter struct {
	env  node.Env
	crew *host.Crew
	runs map[time.Duration]*readings // by time 0
	last map[*host.Remote]*host.Reply
}

// readings describe one run.
type readings struct {
	// cpu and span are, for each host, what was used between its samples and how long they cover.
	cpu     map[*host.Remote]map[node.Role]time.Duration
	span    map[*host.Remote]time.Duration
	samples []map[node.Role]host.Usage // summed over the hosts
}

// follow samples a run.
func (m *meter) follow(o play.Offer) {
	gaps := min(max(int(o.Run.End()/sampleEvery), 1), mostSamples)
	r := &readings{cpu: map[*host.Remote]map[node.Role]time.Duration{}, span: map[*host.Remote]time.Duration{}}
	m.runs[o.Zero] = r
	for i := range gaps + 1 {
		sum := map[node.Role]host.Usage{}
		r.samples = append(r.samples, sum)
		// The last comes a little early, so that its answers are in before the generators' tallies.
		at := time.Duration(0.98 * float64(o.Run.End()) * float64(i) / float64(gaps))
		m.env.NewTimer(func() {
			for _, remote := range m.crew.Remotes {
				remote.Ask(host.Request{Measure: true}, func(reply *host.Reply, err error) {
					if err == nil {
						m.add(r, sum, remote, reply, i == 0)
					}
				})
			}
		}).Set(o.Zero + at)
	}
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
	if r.cpu[remote] == nil {
		r.cpu[remote] = map[node.Role]time.Duration{}
	}
	r.span[remote] += reply.At - last.At
	for role, usage := range reply.Usage {
		r.cpu[remote][role] += usage.CPU - last.Usage[role].CPU
	}
}

// forget drops a host's last sample, because its counters have started again.
func (m *meter) forget(r *host.Remote) { delete(m.last, r) }

// summary describes the run that had this time 0.
func (m *meter) summary(zero time.Duration) *result.Bench {
	r, roles := m.runs[zero], map[string]result.Usage{}
	for role, first := range r.samples[0] {
		u := result.Usage{Processes: first.Processes}
		for remote, cpu := range r.cpu {
			u.Cores += cpu[role].Seconds() / r.span[remote].Seconds()
		}
		u.Cores = math.Round(u.Cores*1000) / 1000
		for _, sample := range r.samples {
			if usage, ok := sample[role]; ok {
				u.MemoryMB, u.OwnMB = max(u.MemoryMB, megabytes(usage.Largest)), max(u.OwnMB, megabytes(usage.LargestOwn))
				u.TotalMB = append(u.TotalMB, megabytes(usage.Resident))
			}
		}
		roles[roleName(role)] = u
	}
	return &result.Bench{
		Roles: roles, WorkerProcesses: roles[string(node.Worker)].Processes,
		DispatcherCores: roles[string(node.Dispatcher)].Cores, ControllerCores: roles[string(node.Controller)].Cores,
	}
}

func megabytes(bytes int64) float64 { return math.Round(float64(bytes)/1e5) / 10 }
