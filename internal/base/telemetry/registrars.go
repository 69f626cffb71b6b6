package telemetry

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// stalledAnswer is the time from which a registrar's answer counts as a stall. A sound one takes about a millisecond,
// and a query with the usual deadline of 60 ms can't wait this long.
const stalledAnswer = 50 * time.Millisecond

// The states of a registrar.
const (
	RegistrarVoting     = "voting"     // all is well
	RegistrarSilent     = "silent"     // some dispatcher gets no answer from it
	RegistrarRecovering = "recovering" // it has restarted, and its answers don't count yet
	RegistrarJoining    = "joining"    // it is being added, and has no vote yet
	RegistrarStalling   = "stalling"   // it answers now, but took stalledAnswer or more in the last RecentSeconds
)

// Registrar is one registrar, as the dispatchers see it.
type Registrar struct {
	Name  string `json:"name"` // its address, if no dispatcher has heard from it
	Addr  string `json:"addr"`
	Zone  string `json:"zone,omitempty"`
	State string `json:"state"`
	// Answers is how many dispatchers it answers now, of the Asking that use it.
	Answers int `json:"answers"`
	Asking  int `json:"asking"`
	// SlowestMS is its slowest answer in the last RecentSeconds. Over half of the dispatchers waited that long within the
	// same second, so that one dispatcher's own stall doesn't count.
	SlowestMS float64 `json:"slowest_ms"`
	// KeptIDs is how many IDs it keeps from expiring, for KeptFor silent gateways and proxies. They take KeptPart of its memory, from 0 to 1.
	// Crowded says that this is more than it sets aside for them, so it may refuse new IDs.
	KeptIDs  int     `json:"kept_ids,omitempty"`
	KeptFor  int     `json:"kept_for,omitempty"`
	KeptPart float64 `json:"kept_part,omitempty"`
	Crowded  bool    `json:"crowded,omitempty"`
}

// Registrars lists those that any dispatcher uses, by address.
func (m *Meter) Registrars() []Registrar {
	byAddr, recovering := map[string]Registrar{}, map[string]bool{}
	for _, src := range m.sources {
		for _, report := range src.registrars {
			r := byAddr[report.Addr]
			r.Addr, r.Name, r.Asking = report.Addr, max(r.Name, report.Name), r.Asking+1
			if report.Answering {
				r.Answers++
				recovering[r.Addr] = recovering[r.Addr] || !report.Voting
			}
			byAddr[r.Addr] = r
		}
	}
	all := []Registrar{}
	for _, addr := range slices.Sorted(maps.Keys(byAddr)) {
		r, slowest := byAddr[addr], m.slowestAnswer(addr, byAddr[addr].Asking)
		r.Name, r.SlowestMS = cmp.Or(r.Name, addr), float64(slowest/(100*time.Microsecond))/10
		switch {
		case r.Answers < r.Asking:
			r.State = RegistrarSilent
		case recovering[addr]:
			r.State = RegistrarRecovering
		case slowest >= stalledAnswer:
			r.State = RegistrarStalling
		default:
			r.State = RegistrarVoting
		}
		all = append(all, r)
	}
	return all
}

func (m *Meter) slowestAnswer(addr string, asking int) (slowest time.Duration) {
	for _, s := range m.seconds {
		if waits := slices.Sorted(maps.Values(s.slowest[addr])); len(waits) > asking/2 {
			slowest = max(slowest, waits[len(waits)-1-asking/2])
		}
	}
	return slowest
}
