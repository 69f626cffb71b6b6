// Package metrics exports a controller's view of the cluster to Prometheus.
//
// Only the leader hears from dispatchers. So its counters alone move and it alone has the cluster's gauges, and a sum
// over the controllers is the cluster's figure.
package metrics

import (
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"larkspur/internal/base/config"
	"larkspur/internal/base/telemetry"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/reserve"
)

// maxDispatchers bounds the values of the dispatcher label. The cluster's totals cover the others too.
const maxDispatchers = 128

// latencyBounds, in milliseconds, are edges of the summaries' own buckets, so the counts under them are exact.
var latencyBounds = []int{2, 4, 8, 12, 16, 20, 24, 30, 40, 50, 60, 80, 100, 120, 160, 256, 512, 1024, 4096}

// hopBounds are such edges too.
var hopBounds = []int{1, 2, 4, 8, 16, 24, 32, 48, 64, 128, 512}

// Reading is everything that one scrape shows.
type Reading struct {
	telemetry.Status // beyond the controller and its version, only on the leader
	Totals           telemetry.Totals
}

// Handler serves the metrics, from a fresh Reading for each scrape, and those of any other collectors.
func Handler(read func() (Reading, error), others ...prometheus.Collector) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(others...)
	registry.MustRegister(collector(read), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

type collector func() (Reading, error)

// Describe declares nothing, because the set of metrics follows the leadership.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (read collector) Collect(ch chan<- prometheus.Metric) {
	r, err := read()
	if err != nil {
		ch <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
		return
	}
	out := sink(ch)
	leads := r.Controller.Leading && r.Controller.Recovering == "" // one that has halted hears from no dispatcher
	out.gauge("controller_leading", "1 on the leader, unless the controllers have halted.", one(leads))
	out.gauge("controller_recovering", "1 while a restarted controller can't vote yet, or any hears from no leader.", one(r.Controller.Obstacle() != ""))
	out.gauge("controller_term", "The Raft term.", float64(r.Controller.Term))
	out.gauge("saved_version", "The last version that this controller has applied.", float64(r.Version))
	out.totals(&r.Totals)
	out.tenantTotals(r.Totals.Tenants)
	out.versionTotals(r.Totals.Versions)
	out.pipelineTotals(r.Totals.Pipelines)
	if leads && r.Version > 0 {
		out.cluster(&r.Status)
		out.zones(&r.Status)
		out.wanted(&r.Status)
		out.forecast(r.Forecast)
		out.troubles(&r.Status)
		out.tenants(r.Tenants)
		out.models(r.Models)
		out.pipelines(r.Pipelines)
		out.memory(r.Memory)
	}
}

type sink chan<- prometheus.Metric

func (out sink) totals(t *telemetry.Totals) {
	const outcomes = "Queries by outcome, as the dispatchers and their gateways saw them."
	out.counter("offered_queries_total", "Valid queries, refused ones too.", t.Offered)
	out.counter("queries_total", outcomes, t.InTime, "outcome", "in_time")
	for o, n := range t.Missed {
		out.counter("queries_total", outcomes, n, "outcome", telemetry.Cause(wire.Outcome(o)))
	}
	out.counter("queries_total", outcomes, t.Short.Queries, "outcome", wire.MissShort.String())
	out.counter("unscored_products_total", "Products that short answers left out.", t.Short.Unscored)
	out.counter("hedged_products_total", "Products sent to a second machine because a batch was overdue.", t.Hedged)
	out.counter("ejections_total", "Times that a machine was taken out of work for being slow or failing.", t.Ejections)
	const logged = "Queries sampled for the prediction log: in a finished file, or dropped for want of memory, or because a write failed."
	out.counter("prediction_log_rows_total", logged, t.Logged.Written, "outcome", "written")
	out.counter("prediction_log_rows_total", logged, t.Logged.NoMemory, "outcome", "no_memory")
	out.counter("prediction_log_rows_total", logged, t.Logged.Failed, "outcome", "failed")
	for name, work := range t.Types {
		out.counter("calls_total", "Batches run.", work.Batches, "type", name)
		out.counter("products_total", "Products scored.", work.Products, "type", name)
	}
	for miss := wire.NoMiss + 1; miss < wire.Misses; miss++ {
		out.counter("misses_total", "Queries that were not in time, by the cause or the hop that they are charged to.", t.Misses[miss], "cause", miss.String())
	}
	out.histogram(describe("latency_seconds", "Predictions' time in the dispatcher. The sum is rounded up by at most a sixteenth."),
		t.Latency, config.LatencyBound, latencyBounds)
	for hop, times := range t.Hops {
		out.histogram(describe("hop_seconds", "The time of each hop, for one query in 16.", "hop", wire.Hop(hop).String()), times, config.HopBound, hopBounds)
	}
}

// histogram merges fine buckets, whose upper edges are given by edge, into those with the given bounds.
func (out sink) histogram(desc *prometheus.Desc, counts []uint64, edge func(bucket int) time.Duration, boundsMS []int) {
	var count uint64
	var sum float64
	for bucket, n := range counts {
		count, sum = count+n, sum+float64(n)*edge(bucket).Seconds()
	}
	buckets := map[float64]uint64{}
	for _, ms := range boundsMS {
		bound, under := time.Duration(ms)*time.Millisecond, uint64(0)
		for bucket := 0; bucket < len(counts) && edge(bucket) <= bound; bucket++ {
			under += counts[bucket]
		}
		buckets[bound.Seconds()] = under
	}
	out <- prometheus.MustNewConstHistogram(desc, count, sum, buckets)
}

// troubles names the dispatchers, workers and registrars that are to blame. Only the worst few workers get series of their own.
func (out sink) troubles(s *telemetry.Status) {
	for _, d := range s.Recent.Dispatchers[:min(len(s.Recent.Dispatchers), maxDispatchers)] {
		for cause, n := range d.Causes {
			out.gauge("dispatcher_recent_misses", "A dispatcher's misses in the last 30 s.", float64(n), "dispatcher", d.Name, "cause", cause)
		}
	}
	for _, m := range s.Recent.Machines {
		for cause, n := range m.Causes {
			out.gauge("worker_recent_misses", "The misses in the last 30 s that are charged to each of the worst workers.", float64(n), "worker", m.Name, "cause", cause)
		}
	}
	for _, state := range config.WorkerStates {
		out.gauge("workers", "Workers by state, the operator's own too.", float64(s.Workers.States[state]), "state", string(state))
	}
	for _, w := range s.Workers.Workers {
		out.gauge("worker_troubled", "1 for each of the first few workers that are silent, ejected, gone or slow.", 1, "worker", w.Name, "state", string(w.State))
		if w.Lost {
			out.gauge("worker_lost", "1 for a troubled worker of your own that is gone through a fault, and was not stopped.", 1, "worker", w.Name)
		}
		if w.Dispatcher != "" {
			out.gauge("worker_speed_ratio", "A troubled worker's measured capacity over its profile's.", w.Speed, "worker", w.Name, "model", w.Model)
		}
	}
	awaitsWord := s.MembersChange != nil && s.MembersChange.NeedsOperator
	out.gauge("members_await_operator", "1 while the registrars, or a change of them, wait for the word that 'larkspur members' names.", one(awaitsWord))
	for _, r := range s.Registrars {
		label := []string{"registrar", r.Name, "addr", r.Addr}
		out.gauge("registrar_answering_ratio", "The share of its dispatchers that a registrar answers.", float64(r.Answers)/float64(r.Asking), label...)
		out.gauge("registrar_slowest_answer_seconds", "A registrar's slowest answer in the last 30 s.", r.SlowestMS/1000, label...)
		out.gauge("registrar_kept_ids", "IDs that a registrar keeps from expiring, for silent gateways and proxies.", float64(r.KeptIDs), label...)
		out.gauge("registrar_kept_ratio", "The share of a registrar's memory that those IDs take.", r.KeptPart, label...)
	}
}

func (out sink) cluster(s *telemetry.Status) {
	out.gauge("budget_dollars", "The budget for an hour.", s.BudgetUSD)
	out.gauge("committed_dollars", "An hour's price of the saved pool.", s.CommittedUSD)
	out.gauge("ledger_dollars", "The most that the cloud can be billing for an hour.", s.LedgerUSD)
	pending := 0.0
	if s.CutPending {
		pending = 1
	}
	out.gauge("budget_cut_pending", "1 while the cloud may still bill above a budget that was cut.", pending)
	out.gauge("restore_unconfirmed", "1 while a restore, or a restart of most controllers, waits for the registrars, or for 'larkspur confirm-restore'.", one(s.RestoreUnconfirmed != ""))
	out.gauge("limits_unwitnessed", "1 while most registrars have yet to sync a cut, a revocation or a raised price.", one(s.LimitsUnwitnessed != ""))
	out.gauge("other_configs", "Configurations on machines that aren't known to be their versions' own, and wait for 'larkspur accept-config'.", float64(len(s.OtherConfigs)))
	out.gauge("rated_qps", "The saved rating. With several models it is their sum, so compare each load with model_version_rated_qps.", s.RatedQPS)
	out.gauge("dispatchers_limit_rating", "1 while too few dispatchers hold the rating below the machines'.", one(s.MachinesRatedQPS > 0 && !s.RegistrarsLimitRating))
	out.gauge("registrars_limit_rating", "1 while the registrars' memory holds the rating below the machines'.", one(s.RegistrarsLimitRating))
	out.gauge("demand_qps", "The rate that the pool is rented for; 0 is the most that the budget buys.", s.DemandQPS)
	out.gauge("in_time_target_ratio", "The share of queries in time that the reserve aims for.", s.Reserve.InTimeTarget)
	out.gauge("reserve_ratio", "The capacity that the rating leaves out, as a share of it.", s.Reserve.Share)
	for _, phase := range reserve.Phases {
		is := 0.0
		if string(phase) == s.Reserve.State {
			is = 1
		}
		out.gauge("reserve_state", "1 for the reserve's state. Limited: no more can be rented. Futile: more doesn't help.", is, "state", string(phase))
	}
	for _, t := range s.Types {
		out.gauge("pool_machines", "Machines in the saved pool.", float64(t.Machines), "type", t.Name)
		out.gauge("speed_ratio", "Measured capacity over the profile's.", t.Speed, "type", t.Name)
		for state, n := range map[string]int{
			"booting": t.Booting, "serving": t.Serving, "warned": t.Warned, "draining": t.Draining, "throttled": t.Throttled,
		} {
			out.gauge("machines", "Machines by state. A warned or throttled one also serves.", float64(n), "type", t.Name, "state", state)
		}
	}
	out.gauge("dispatchers_accepting", "Dispatchers that report, and reach a majority of the registrars.", accepting(s.Dispatchers))
	for _, d := range s.Dispatchers[:min(len(s.Dispatchers), maxDispatchers)] {
		label := []string{"dispatcher", d.Name}
		out.gauge("dispatcher_reporting", "1 while the leader hears from the dispatcher.", one(d.Reporting), label...)
		if d.Reporting {
			out.gauge("dispatcher_version", "The version in use.", float64(d.Version), label...)
			out.gauge("dispatcher_machines", "Machines in the cell.", float64(d.Machines), label...)
			out.gauge("dispatcher_offered_qps", "Queries a second.", d.OfferedQPS, label...)
			out.gauge("dispatcher_waiting_queries", "Open queries.", float64(d.Waiting), label...)
			out.gauge("dispatcher_in_flight_calls", "Open batches.", float64(d.InFlight), label...)
			out.gauge("dispatcher_call_limit_ratio", "The share of its usual batches that the cell allows itself.", d.BatchLimit, label...)
			out.gauge("dispatcher_delay_seconds", "The usual time that a query spends on the network.", d.DelayMS/1000, label...)
			out.gauge("dispatcher_jitter_seconds", "The 99th percentile of a worker round trip's excess over its quickest.", d.JitterMS/1000, label...)
		}
	}
}

func accepting(dispatchers []telemetry.Dispatcher) (n float64) {
	for _, d := range dispatchers {
		n += one(d.Reporting && !d.NoRegistrars)
	}
	return n
}

func (out sink) gauge(name, help string, value float64, labels ...string) {
	out.send(describe(name, help, labels...), prometheus.GaugeValue, value)
}

func (out sink) counter(name, help string, value uint64, labels ...string) {
	out.send(describe(name, help, labels...), prometheus.CounterValue, float64(value))
}

func (out sink) send(desc *prometheus.Desc, kind prometheus.ValueType, value float64) {
	m, err := prometheus.NewConstMetric(desc, kind, value)
	if err != nil {
		m = prometheus.NewInvalidMetric(desc, err)
	}
	out <- m
}

// describe takes its labels as pairs of a name and a value.
func describe(name, help string, labels ...string) *prometheus.Desc {
	pairs := prometheus.Labels{}
	for i := 0; i < len(labels); i += 2 {
		pairs[labels[i]] = labels[i+1]
	}
	return prometheus.NewDesc("larkspur_"+name, help, nil, pairs)
}

func one(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
