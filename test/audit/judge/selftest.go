package judge

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// clean is 30 s of a faultless run: 200 queries a second, on 30 machines whose limit is 240.
func clean() *Evidence {
	e := &Evidence{
		Controllers: 3, Budget: 35, End: 30 * time.Second, Rate: func(time.Duration) float64 { return 200 },
		Types: []Type{{Name: "box", Slots: 1, Curve: []Point{{8, 100 * time.Millisecond}}}},
	}
	pool := Group{Type: "box", State: "serving", Price: 1}
	for i := range 30 {
		pool.Machines = append(pool.Machines, fmt.Sprint("m", i))
		e.Ledger = append(e.Ledger, Rental{Machine: pool.Machines[i], Type: "box", Price: 1, Ended: Never})
	}
	for i, hash := range []string{"a", "b"} {
		v := Version{Sighting: Sighting{time.Duration(i) * 5 * time.Second, "c0", uint64(i + 1), hash}, Budget: 35, RatedQPS: 200, Pool: []Group{pool}}
		v.Workload.Classes = []Class{{1, time.Second, []Size{{10, 1}}}}
		e.Versions, e.Saved = append(e.Versions, v), append(e.Saved, v.Sighting)
		e.Used = append(e.Used, Sighting{v.At, "d0", v.Version, hash})
	}
	for i := range 6000 {
		due := time.Duration(i) * 5 * time.Millisecond
		e.Copies = append(e.Copies, Copy{
			ID: uint64(i), Due: due, Sent: due, Ended: due + time.Millisecond, Deadline: time.Second,
			Via: fmt.Sprint(i % 5), Dispatcher: "d0", Version: e.latest(due).Version, Size: 10,
		})
	}
	return e
}

func (e *Evidence) resend(i int, o Outcome) {
	c := e.Copies[i]
	c.Purpose, c.Outcome, c.Sent = Again, o, c.Sent+time.Microsecond
	e.Copies = append(e.Copies, c)
}

func (e *Evidence) spoil(from, to, every int, o Outcome) {
	for i := from; i < to; i += every {
		e.Copies[i].Outcome = o
	}
}

func (e *Evidence) overload() { e.Rate = func(time.Duration) float64 { return 300 } }

func (e *Evidence) cut() {
	e.Faults = append(e.Faults, Fault{Kind: "budget", At: 4 * time.Second, Until: 5 * time.Second, Amount: 29})
	v := &e.Versions[1]
	v.Budget, v.Pool[0].Machines = 29, v.Pool[0].Machines[1:]
}

func kill(role string, nodes ...string) Fault {
	return Fault{Kind: "kill", Role: role, Nodes: nodes, At: 2 * time.Second, Until: Never}
}

// plants each break a clause. Those with no clause are near misses, which must pass.
var plants = []struct {
	clause string
	plant  func(e *Evidence)
}{
	{"", func(*Evidence) {}},
	{"", func(e *Evidence) { e.resend(9, Duplicate) }},
	{"", func(e *Evidence) { e.spoil(2000, 2020, 1, Overloaded) }},
	{"", func(e *Evidence) { e.spoil(500, 2000, 1, Overloaded); e.Faults = []Fault{kill("dispatcher", "d1")} }},
	{"", func(e *Evidence) { e.cut(); e.Ledger[0].Ended = 14 * time.Second }},
	{"1.one-response", func(e *Evidence) { e.resend(9, Overloaded) }},
	{"1.one-response", func(e *Evidence) { e.Copies[9].Purpose = Stray }},
	{"1.one-response", func(e *Evidence) {
		e.Copies[9].Outcome, e.Copies[9].Local = DeadlineExceeded, true
		e.Copies[500].ID = 9
	}},
	{"1.answered", func(e *Evidence) { e.Copies[9].Ended += 2 * time.Second }},
	{"1.answered", func(e *Evidence) { e.Copies[9].Outcome = Silence }},
	{"1.accepted", func(e *Evidence) { e.Copies[9].Outcome = Duplicate }},
	{"1.accepted", func(e *Evidence) { e.Copies[9].Outcome = Invalid }},
	{"1.no-response", func(e *Evidence) { e.Copies[9].Outcome = Duplicate; e.resend(9, Duplicate) }},
	{"1.right-scores", func(e *Evidence) { e.Copies[9].Wrong = true }},
	{"1.malformed", func(e *Evidence) { e.Copies[9].Purpose = Malformed }},
	{"1.connection", func(e *Evidence) { e.Copies[9].Outcome = Broken }},
	{"1.local-outcome", func(e *Evidence) { e.Copies[9].Outcome, e.Copies[9].Local = DeadlineExceeded, true }},
	{"2.queries", func(e *Evidence) { e.spoil(2000, 2021, 1, Overloaded) }},
	{"2.queries", func(e *Evidence) { e.spoil(500, 2430, 1, Overloaded); e.Faults = []Fault{kill("dispatcher", "d1")} }},
	{"2.products", func(e *Evidence) { e.Copies[9].Outcome, e.Copies[9].Size = Overloaded, 500 }},
	{"2.group", func(e *Evidence) { e.spoil(0, 6000, 200, Overloaded) }},
	{"2.shedding", func(e *Evidence) { e.overload(); e.spoil(0, 6000, 50, DeadlineExceeded) }},
	{"2.shedding", func(e *Evidence) { // a stall that met only prompt refusals excuses no late answer
		e.overload()
		e.spoil(0, 30, 1, DeadlineExceeded)
		e.spoil(1000, 1040, 1, Overloaded)
		e.Stalls = []Span{{5 * time.Second, 5200 * time.Millisecond}}
	}},
	{"2.goodput", func(e *Evidence) { e.overload(); e.spoil(0, 6000, 20, Overloaded) }},
	{"2.over-rated", func(e *Evidence) { e.Faults = []Fault{kill("worker", "m0", "m1", "m2", "m3", "m4", "m5")} }},
	{"2.under-rated", func(e *Evidence) { e.Versions[1].RatedQPS = 190 }},
	{"3.one-content", func(e *Evidence) { e.Used[1].Hash = "c" }},
	{"3.versions-rise", func(e *Evidence) { e.Saved[0].At = 6 * time.Second }},
	{"3.majority", func(e *Evidence) { e.Faults = []Fault{kill("controller", "c1", "c2")} }},
	{"3.saved", func(e *Evidence) { e.Saved = e.Saved[:1] }},
	{"3.no-older-use", func(e *Evidence) { e.Used = append(e.Used, e.Used[0]) }},
	{"3.no-older-use", func(e *Evidence) { e.Copies[3000].Version = 1 }},
	{"4.version", func(e *Evidence) { e.Versions[1].Pool[0].Price = 2 }},
	{"4.operator", func(e *Evidence) { e.cut(); e.Faults[0].Unsaved = true }},
	{"4.operator", func(e *Evidence) { e.cut(); e.Versions[1].Budget = 35 }},
	{"4.ledger", func(e *Evidence) { e.Ledger = append(e.Ledger, Rental{"x", "box", 6, 7, Never, 8}) }},
	{"4.rented-twice", func(e *Evidence) { e.Ledger = append(e.Ledger, e.Ledger[0]) }},
	{"4.cut", func(e *Evidence) { e.cut(); e.Ledger[0].Ended = 16 * time.Second }},
	{"4.orphan", func(e *Evidence) { e.Ledger = append(e.Ledger, Rental{"x", "box", 1, 0, Never, 11 * time.Second}) }},
}

// SelfTest plants a violation of every clause in a clean run, and returns an error for each that is misjudged.
func SelfTest() (planted int, err error) {
	for i, p := range plants {
		e := clean()
		p.plant(e)
		r := Judge(e)
		if p.clause == "" {
			if len(r.Findings) > 0 {
				err = errors.Join(err, fmt.Errorf("near miss %d was called %v", i, *r.Findings[0]))
			}
			continue
		}
		if planted++; !slices.ContainsFunc(r.Findings, func(f *Finding) bool { return f.Clause == p.clause && f.Grade == Violation }) {
			err = errors.Join(err, fmt.Errorf("plant %d, of %s, wasn't found", i, p.clause))
		}
	}
	return planted, err
}
