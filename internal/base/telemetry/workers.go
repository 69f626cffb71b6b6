package telemetry

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/sets"
)

// maxKeptInOrder is the longest list that is cheaper to build by insertion than by sorting every worker.
const maxKeptInOrder = 500

// Worker is one worker, rented or the operator's own.
type Worker struct {
	config.WorkerReport
	Dispatcher string `json:"dispatcher,omitempty"` // that has it, or had it last
	// Lost is as in config.Machine, and only for the operator's own, which nothing replaces.
	Lost bool `json:"lost,omitempty"`
	// Misses counts those charged to it in the last RecentSeconds. A summary names only its cell's worst few, so it may be low.
	Misses uint64 `json:"misses"`
}

// Workers is the answer to a WorkerFilter.
type Workers struct {
	// Total and States count every worker. Matched counts those that the filter's Match picks.
	Total   int                        `json:"total"`
	States  map[config.WorkerState]int `json:"states"`
	Matched int                        `json:"matched"`
	// Workers has the most troubling first: by state, then by misses, then the slowest.
	Workers []Worker `json:"workers"`
}

// WorkerFilter picks workers.
type WorkerFilter struct {
	// Match is text that a worker's name, type, state, model or dispatcher must contain.
	Match string `json:"match,omitempty"`
	// Troubled picks only those whose state points to a fault of their own.
	Troubled bool `json:"troubled,omitempty"`
	// Limit is the most to list, or 0 for all.
	Limit int `json:"limit,omitempty"`
}

func (f *WorkerFilter) picks(w *Worker) bool {
	has := func(field string) bool { return strings.Contains(field, f.Match) }
	if f.Troubled && !w.State.Troubled() {
		return false
	}
	return slices.ContainsFunc([]string{w.Name, w.Type, string(w.State), w.Model, w.Dispatcher}, has)
}

// sighting is the latest report of a worker.
type sighting struct {
	Worker
	at    time.Duration
	round int // of its dispatcher's
}

// moveGap is the longest time between one dispatcher's report that a worker has left and the next one's that it has come.
// Each reports four times a second, on a clock of its own.
const moveGap = 500 * time.Millisecond

// departure is a worker that left its dispatcher while it served. It counts as serving for moveGap, or a pool of one
// machine would seem empty whenever that moved.
type departure struct {
	config.WorkerReport
	at time.Duration
}

func (w *sighting) serves() bool {
	return slices.Contains([]config.WorkerState{config.WorkerServing, config.WorkerSlow, config.WorkerThrottled, config.WorkerWarned}, w.State)
}

var workerStates = map[config.MachineState]config.WorkerState{
	config.Serving: config.WorkerServing, config.Silent: config.WorkerSilent, config.Drained: config.WorkerDraining,
}

func (m *Meter) sightWorkers(now time.Duration, dispatcher string, src *source, s *config.Summary) {
	left := map[string]bool{} // by the summary's end
	for _, changed := range s.Machines {
		left[changed.Name] = changed.State == config.Gone
	}
	for _, changed := range s.Machines {
		if w := m.workers[changed.Name]; w != nil && left[changed.Name] && w.Dispatcher != dispatcher {
			continue // its next dispatcher has reported first
		}
		if w := m.workers[changed.Name]; w != nil && changed.State == config.Gone && w.Dispatcher == dispatcher {
			if w.serves() {
				m.departed[changed.Name] = departure{w.WorkerReport, now}
			}
			w.lose("it has left its dispatcher, or was dropped for not answering")
			w.Lost = changed.Lost && w.Own
		}
		if changed.State != config.Gone {
			delete(m.departed, changed.Name)
		}
		if w := m.workers[changed.Name]; w != nil && changed.State == config.Serving && w.Dispatcher != dispatcher {
			m.discount(w)
			w.Dispatcher = dispatcher
		}
		// Until a dispatcher has described its workers, their states are all that is known.
		if state, attached := workerStates[changed.State]; attached && src.round == 0 && len(s.Workers) == 0 {
			report := config.WorkerReport{Name: changed.Name, Type: changed.Type, Own: changed.Own, State: state}
			m.workers[changed.Name] = &sighting{Worker{WorkerReport: report, Dispatcher: dispatcher}, now, 0}
		}
	}
	for _, report := range s.Workers {
		w := m.workers[report.Name]
		if w == nil {
			w = new(sighting)
			m.workers[report.Name] = w
		} else if report.State == config.WorkerGone {
			continue // what is known of it is later
		}
		*w = sighting{Worker{WorkerReport: report, Dispatcher: dispatcher, Lost: report.State == config.WorkerGone}, now, src.round}
	}
	if s.LastWorkers {
		src.round++
	}
}

// discount takes a worker that has moved out of its old dispatcher's latest report, which may stand for some time yet.
func (m *Meter) discount(w *sighting) {
	old := m.sources[w.Dispatcher]
	if old == nil || w.State == config.WorkerGone || w.State == config.WorkerSilent {
		return
	}
	if i := slices.IndexFunc(old.usage, func(u config.Usage) bool { return u.Type == w.Type && u.Machines > 0 }); i >= 0 {
		old.usage[i].Machines--
	}
}

func (w *sighting) lose(why string) { w.State, w.Reason = config.WorkerGone, why }

// forgetWorkers drops the workers that no dispatcher reports any more. A dispatcher describes its workers in rounds, and a
// round may skip one whose place in the cell has shifted. So a worker must be missing from two.
func (m *Meter) forgetWorkers(now time.Duration) {
	maps.DeleteFunc(m.workers, func(_ string, w *sighting) bool {
		switch src := m.sources[w.Dispatcher]; {
		case w.State == config.WorkerGone:
		case src == nil:
			w.lose("its dispatcher has stopped reporting")
		case src.round > w.round+2:
			w.lose("its dispatcher no longer has it")
		}
		return w.State == config.WorkerGone && (!w.Own || now-w.at > config.RememberLost)
	})
}

// Workers lists the workers that dispatchers report. Pool describes the rented machines as the controllers know them,
// which stands in for those that no dispatcher has.
func (m *Meter) Workers(pool []config.WorkerReport, f WorkerFilter) Workers {
	list, charged := Workers{States: map[config.WorkerState]int{}, Workers: []Worker{}}, m.chargedMachines()
	add := func(w Worker) {
		list.Total++
		list.States[w.State]++
		if !f.picks(&w) {
			return
		}
		list.Matched++
		w.Misses = charged[w.Name].Total()
		if f.Limit == 0 || f.Limit > maxKeptInOrder {
			list.Workers = append(list.Workers, w)
		} else if len(list.Workers) < f.Limit || moreTroubling(w, list.Workers[f.Limit-1]) < 0 {
			// Only the first few are kept in order. Sorting 12,000 for each poll of a dashboard would hold the leader up.
			at, _ := slices.BinarySearchFunc(list.Workers, w, moreTroubling)
			list.Workers = slices.Insert(list.Workers, at, w)
			list.Workers = list.Workers[:min(len(list.Workers), f.Limit)]
		}
	}
	reported := func(w *sighting) bool { return w != nil && (w.Own || w.State != config.WorkerGone) }
	for _, w := range m.workers {
		if reported(w) {
			add(w.Worker)
		}
	}
	for _, saved := range pool {
		if !reported(m.workers[saved.Name]) {
			add(Worker{WorkerReport: saved})
		}
	}
	slices.SortFunc(list.Workers, moreTroubling)
	list.Workers = list.Workers[:min(len(list.Workers), cmp.Or(f.Limit, list.Matched))]
	return list
}

func moreTroubling(a, b Worker) int {
	if a.State != b.State {
		return cmp.Compare(slices.Index(config.WorkerStates, a.State), slices.Index(config.WorkerStates, b.State))
	}
	return cmp.Or(sets.OneIf(b.Lost)-sets.OneIf(a.Lost), cmp.Compare(b.Misses, a.Misses), cmp.Compare(a.Speed, b.Speed), cmp.Compare(a.Name, b.Name))
}
