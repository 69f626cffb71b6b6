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
		Types: []Type{{Name: "box", Price: 1, Slots: 1, Curve: []Point{{8, 100 * time.Millisecond}}}},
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
	e.Declared = e.Versions[0].Workload.Classes
	for i := range 6000 {
		due := time.Duration(i) * 5 * time.Millisecond
		e.Attempts = append(e.Attempts, Attempt{
			ID: uint64(i), Due: due, Sent: due, Ended: due + time.Millisecond, Deadline: time.Second,
			Via: fmt.Sprint(i % 5), Dispatcher: "d0", Version: e.latest(due).Version, Size: 10,
		})
	}
	return e
}

func (e *Evidence) resend(i int, o Outcome) {
	c := e.Attempts[i]
	c.Purpose, c.Outcome, c.Local, c.Sent = Again, o, false, c.Sent+time.Microsecond
	e.Attempts = append(e.Attempts, c)
}

func (e *Evidence) spoil(from, to, every int, o Outcome) {
	for i := from; i < to; i += every {
		e.Attempts[i].Outcome = o
	}
}

func (e *Evidence) overload() { e.Rate = func(time.Duration) float64 { return 300 } }

func (e *Evidence) cut() {
	e.Faults = append(e.Faults, Fault{Kind: "budget", At: 4 * time.Second, Until: 5 * time.Second, Amount: 29})
	v := &e.Versions[1]
	v.Budget, v.Pool[0].Machines = 29, v.Pool[0].Machines[1:]
}

// local has the library end a query, which is open from 5i ms for 1.8 s.
func (e *Evidence) local(i int, o Outcome) {
	c := &e.Attempts[i]
	c.Outcome, c.Local, c.Ended = o, true, c.Due+1800*time.Millisecond
}

// witness adds a second dispatcher on a host of its own, and a stall from 2 s.
func (e *Evidence) witness(shield, host string, length time.Duration) {
	e.Used = append(e.Used, Sighting{0, "d1", 1, "a"})
	e.Hosts = []Host{{"h0", shield, []string{"d0"}, nil}, {"h1", shield, []string{"d1"}, nil}, {"h2", shield, nil, []string{"0"}}}
	e.Stalls = []Stall{{At: 2 * time.Second, Until: 2*time.Second + length, Host: host}}
}

// holdUp sends attempt 500 by REST at 2.5 s, behind a partition that ends at 8 s.
func (e *Evidence) holdUp(o Outcome) {
	e.Faults = []Fault{{Kind: "partition", Role: "dispatcher", Nodes: []string{"d0"}, From: []string{"stock"}, At: 2 * time.Second, Until: 8 * time.Second}}
	c := &e.Attempts[500]
	c.Gateway, c.Outcome, c.Ended = "d0", o, 8*time.Second
}

// keepBack has a request for a paused gateway stay in its client's library until that time.
func (e *Evidence) keepBack(written time.Duration) {
	e.holdUp(Predicted)
	e.Faults[0].Kind, e.Attempts[500].Written = "pause", written
}

func (e *Evidence) reject(o Outcome, text string) {
	e.Reason, e.Attempts[9].Purpose, e.Attempts[9].Outcome, e.Attempts[9].Text = "no such shopper", Rejected, o, text
}

// unconfirm has a rejection end as a model error, in a run with a fault at that time.
func (e *Evidence) unconfirm(faultAt time.Duration) {
	e.reject(ModelError, "no such shopper (the query may be at fault)")
	e.Faults = []Fault{kill("worker", "w0")}
	e.Faults[0].At, e.Faults[0].Until = faultAt, faultAt+time.Second
}

func (e *Evidence) fail(o Outcome, text string) {
	e.reject(o, text)
	e.Attempts[9].Purpose = Failing
}

// lateCopy makes attempt i, which leaves at 5i ms, an undated copy of one of the first.
func (e *Evidence) lateCopy(i int, faults ...Fault) {
	c := &e.Attempts[i]
	c.ID, c.Purpose, c.Gateway, e.Faults = e.Attempts[9].ID, Again, "d0", faults
}

func (e *Evidence) noise(delay time.Duration, frozen float64) {
	e.Faults = []Fault{{Kind: "noise", At: 2 * time.Second, Until: Never, Delay: delay, Frozen: frozen}}
}

// giveUp lowers the rating under a fixed demand at 5 s, and refuses the excess from then on.
func (e *Evidence) giveUp() {
	e.Demand, e.Versions[1].RatedQPS = 200, 193
	e.spoil(1000, 6000, 40, Overloaded)
}

// release takes six machines out of the pool at 5 s, which leaves a limit of 192.
func (e *Evidence) release() {
	v := &e.Versions[1]
	v.RatedQPS, v.Pool[0].Machines = 190, v.Pool[0].Machines[6:]
	for i := range 6 {
		e.Ledger[i].Ended = 6 * time.Second
	}
}

// ailing releases six machines that a fixed demand needs, after a fault has hit the first n. A budget of 30 has no room.
func (e *Evidence) ailing(f Fault, n int, budget int64) {
	f.Role, f.Nodes, f.At, f.Until = "worker", e.Versions[0].Pool[0].Machines[:n], 2*time.Second, 20*time.Second
	e.Demand, e.Faults = 200, []Fault{f}
	e.Budget, e.Versions[0].Budget, e.Versions[1].Budget = budget, budget, budget
	e.release()
	e.Versions[1].RatedQPS = 180
}

// swap releases six sound machines from a pool that has no room in its budget, and rents another.
func (e *Evidence) swap(demand float64) {
	e.ailing(Fault{Kind: "slow"}, 0, 30)
	e.Demand, e.Ledger = demand, append(e.Ledger, Rental{"x", "box", 1, 7 * time.Second, Never, 8 * time.Second})
}

// huge rates the pool, from 5 s, at a share of its limit for a mix with a rare large query. It scores 2,400 products in a deadline.
func (e *Evidence) huge(products, share float64) {
	v := &e.Versions[1]
	v.Workload.Classes = []Class{{1, time.Second, []Size{{10, 999}, {products, 1}}}}
	v.RatedQPS = share * 2400 / meanSize(v.Workload.Classes)
}

// lateLoss has the library end attempt i, which went to that dispatcher, after the victims were killed at 2 s. Two were running.
func (e *Evidence) lateLoss(i int, dispatcher string, victims ...string) {
	e.local(i, DeadlineExceeded)
	e.Attempts[i].Dispatcher = dispatcher
	if dispatcher == "" {
		e.Attempts[i].Outcome = Unavailable
	}
	e.Used, e.Faults = append(e.Used, Sighting{0, "d1", 1, "a"}), []Fault{kill("dispatcher", victims...)}
}

// blackout drops every packet of both dispatchers from 2 s to 3 s, so TCP may stay silent until 4.25 s.
func (e *Evidence) blackout(i int) {
	e.lateLoss(i, "", "d0", "d1")
	f := &e.Faults[0]
	f.Kind, f.From, f.Until = "partition", []string{"client", "stock"}, 3*time.Second
}

// overtake sends a budget of 35 at 1 s and one of 40 at 2 s, which is acknowledged. The first is acknowledged at 5 s.
func (e *Evidence) overtake() {
	e.Faults = []Fault{
		{Kind: "budget", At: 2 * time.Second, Until: 3 * time.Second, Amount: 40},
		{Kind: "budget", At: time.Second, Until: 5 * time.Second, Amount: 35},
	}
}

func kill(role string, nodes ...string) Fault {
	return Fault{Kind: "kill", Role: role, Nodes: nodes, At: 2 * time.Second, Until: Never}
}

// unavailable has the library say so of a query whose dispatcher was killed, while another dispatcher runs.
func (e *Evidence) unavailable() {
	e.local(500, Unavailable)
	e.Used, e.Faults = append(e.Used, Sighting{0, "d1", 1, "a"}), []Fault{kill("dispatcher", "d0")}
}

// cloudCut parts the cloud from that controller, or from all.
func cloudCut(leader string) Fault {
	return Fault{Kind: "partition", Role: "cloud", From: []string{"controller"}, Leader: leader, At: 5 * time.Second, Until: 10 * time.Second}
}

// lateLaunch has a cloud with habits start machine x at 6 s, after a cut to 29. Version asked+1 holds its request.
// The cut is met at 18 s.
func (e *Evidence) lateLaunch(asked int, pending bool) {
	e.cut()
	e.Lag, e.Ledger[0].Ended, e.Versions[1].CutPending = 4*time.Second, 18*time.Second, pending
	e.Ledger = append(e.Ledger, Rental{"x", "box", 1, 6 * time.Second, Never, 7 * time.Second})
	e.Versions[asked].Requests = []struct{ Machines []string }{{[]string{"x"}}}
}

// whileOpen has an ID predicted again 7 s after an attempt that took that long to be predicted.
func (e *Evidence) whileOpen(took time.Duration) {
	c := &e.Attempts[500]
	c.Deadline, c.Ended, e.Attempts[1900].ID, e.Attempts[1900].Purpose = 10*time.Second, c.Due+took, c.ID, Again
}

// warn gives the whole pool a notice at 4 s, and rates it under 80% from 5 s.
func (e *Evidence) warn(until time.Duration) {
	e.Faults = []Fault{{Kind: "reclaim", At: 4 * time.Second, Until: until}}
	e.Versions[1].Pool[0].State, e.Versions[1].RatedQPS = "warned", 190
}

// cutTo cuts the budget of a fixed demand at 5 s.
func (e *Evidence) cutTo(budget int64) {
	e.Faults = []Fault{{Kind: "budget", At: 4 * time.Second, Until: 5 * time.Second, Amount: budget}}
	e.Demand, e.Versions[1].Budget = 200, budget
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
	{"", func(e *Evidence) { e.local(500, DeadlineExceeded); e.Faults = []Fault{kill("dispatcher", "d0")} }},
	{"", func(e *Evidence) { e.local(500, DeadlineExceeded); e.witness("real-time", "h0", time.Second/2) }},
	{"", func(e *Evidence) { e.local(500, DeadlineExceeded); e.witness("own-core", "h2", time.Second/2) }},
	{"", func(e *Evidence) { e.local(500, Unavailable); e.Faults = []Fault{kill("dispatcher", "d0")} }},
	{"", func(e *Evidence) { e.unavailable(); e.resend(500, Predicted) }},
	{"", func(e *Evidence) { e.unavailable(); e.Faults = append(e.Faults, kill("registrar", "r0", "r1")) }},
	{"", func(e *Evidence) { e.holdUp(Unavailable) }},
	{"", func(e *Evidence) { e.reject(Invalid, "invalid: no such shopper") }},
	{"", func(e *Evidence) { e.noise(time.Millisecond, 0); e.spoil(500, 2000, 1, Overloaded) }},
	{"", func(e *Evidence) { e.noise(0, 0.03); e.spoil(500, 2000, 1, Overloaded) }},
	{"", func(e *Evidence) { e.giveUp(); e.Demand = 0 }},
	{"", func(e *Evidence) { e.giveUp(); e.Faults = []Fault{kill("cloud", "cloud")} }},
	{"", func(e *Evidence) { e.release(); e.Demand = 150 }},
	{"", func(e *Evidence) { e.Versions[1].RatedQPS, e.MayUnderRate = 190, true }},
	{"", func(e *Evidence) { e.overtake(); e.Versions[1].Budget = 40 }},
	{"", func(e *Evidence) {
		e.cut()
		e.Ledger[0].Ended = 16 * time.Second
		e.Faults = append(e.Faults, cloudCut(""))
	}},
	{"", func(e *Evidence) { e.lateLoss(1000, "d0", "d0") }},
	{"1.local-outcome", func(e *Evidence) { e.lateLoss(1001, "d0", "d0") }},
	{"", func(e *Evidence) { e.lateLoss(1001, "d0", "d0", "d1") }},
	{"", func(e *Evidence) { e.lateLoss(1001, "", "d0", "d1") }},
	{"1.unavailable", func(e *Evidence) { e.lateLoss(1001, "", "d1") }},
	{"", func(e *Evidence) { e.blackout(1050) }},
	{"1.unavailable", func(e *Evidence) { e.blackout(1051) }},
	{"2.under-rated", func(e *Evidence) { e.huge(239, 0.79) }},
	{"", func(e *Evidence) { e.huge(241, 0.61) }},
	{"2.under-rated", func(e *Evidence) { e.huge(599, 0.59) }},
	{"", func(e *Evidence) { e.huge(601, 0.3) }},
	{"", func(e *Evidence) { e.ailing(Fault{Kind: "pause"}, 6, 35) }},
	{"", func(e *Evidence) { e.ailing(Fault{Kind: "slow", Factor: 1.01}, 14, 30) }},
	{"2.released", func(e *Evidence) { e.ailing(Fault{Kind: "slow", Factor: 1.01}, 15, 30) }},
	{"2.released", func(e *Evidence) { e.ailing(Fault{Kind: "slow", Factor: 100}, 6, 35) }},
	{"", func(e *Evidence) { e.ailing(Fault{Kind: "noise", Delay: time.Millisecond}, 6, 30) }},
	{"2.released", func(e *Evidence) { e.ailing(Fault{Kind: "noise", Delay: time.Second}, 30, 30) }},
	{"2.released", func(e *Evidence) { e.ailing(Fault{Kind: "reclaim"}, 6, 35) }},
	{"", func(e *Evidence) { e.swap(201) }},
	{"2.released", func(e *Evidence) { e.swap(200) }},
	{"2.released", func(e *Evidence) { e.release(); e.FixedPool = true }},
	{"", func(e *Evidence) {
		e.noise(time.Second, 0)
		e.Faults[0].Until, e.Versions[1].RatedQPS = 20*time.Second, 190
	}},
	{"2.under-rated", func(e *Evidence) {
		e.noise(time.Second, 0)
		e.Faults[0].Until, e.Versions[1].RatedQPS = 19*time.Second, 190
	}},
	{"", func(e *Evidence) {
		e.giveUp()
		e.noise(0, 0.03)
		e.Faults[0].At = 9 * time.Second
		e.spoil(1000, 1800, 1, Predicted)
	}},
	{"2.queries", func(e *Evidence) {
		e.giveUp()
		e.noise(0, 0.02)
		e.Faults[0].At = 9 * time.Second
		e.spoil(1000, 1800, 1, Predicted)
	}},
	{"1.one-response", func(e *Evidence) { e.resend(9, Overloaded) }},
	{"1.one-response", func(e *Evidence) { // the client could ask no one
		e.local(500, DeadlineExceeded)
		e.Attempts[401].ID, e.Faults = 500, []Fault{kill("dispatcher", "d0"), kill("registrar", "r0", "r1")}
	}},
	{"1.one-response", func(e *Evidence) {
		e.Attempts[9].Generated, e.Attempts[5000].ID, e.Attempts[5000].Purpose = true, 9, SentBack
	}},
	{"", func(e *Evidence) { e.holdUp(Predicted) }},
	{"1.model-version", func(e *Evidence) { e.Attempts[9].Misnamed = true }},
	{"1.rejected", func(e *Evidence) { e.reject(Invalid, "invalid") }},
	{"1.rejected", func(e *Evidence) { e.reject(DeadlineExceeded, "") }},
	{"1.rejected", func(e *Evidence) { e.reject(Predicted, "") }},
	{"1.rejected", func(e *Evidence) { e.reject(ModelError, "no such shopper") }},
	{"", func(e *Evidence) { e.fail(ModelError, "no such shopper") }},
	{"1.rejected", func(e *Evidence) { e.unconfirm(15 * time.Second) }}, // a fault at another time is no excuse
	{"", func(e *Evidence) { e.unconfirm(0) }},
	{"1.rejected", func(e *Evidence) { e.fail(ModelError, "") }},
	{"1.rejected", func(e *Evidence) { e.fail(Invalid, "no such shopper") }},
	{"1.accepted", func(e *Evidence) { e.Attempts[9].Outcome = ModelError }},
	{"1.one-response", func(e *Evidence) { e.fail(ModelError, "no such shopper"); e.resend(9, ModelError) }},
	{"1.one-response", func(e *Evidence) { e.lateCopy(5000) }},
	{"1.one-response", func(e *Evidence) { e.lateCopy(5000, kill("registrar", "r0")) }},
	{"", func(e *Evidence) { e.lateCopy(5000, kill("registrar", "r0", "r1")) }},
	{"1.one-response", func(e *Evidence) { e.lateCopy(5000, kill("registrar", "r0", "r1")); e.Faults[0].Kind = "pause" }},
	{"1.one-response", func(e *Evidence) { e.lateCopy(5000, kill("registrar", "r0", "r1")); e.Faults[0].Kind = "partition" }},
	{"", func(e *Evidence) {
		e.lateCopy(5000, kill("registrar", "r0"), kill("registrar", "r1"))
		e.Faults[0].Kind = "pause"
	}},
	{"1.one-response", func(e *Evidence) { // a rolling restart
		e.lateCopy(5000, kill("registrar", "r0"), kill("registrar", "r1"))
		for i := range e.Faults {
			at := time.Duration(1+10*i) * time.Second
			e.Faults[i].Kind, e.Faults[i].At, e.Faults[i].Until = "restart", at, at+time.Second
		}
	}},
	{"1.one-response", func(e *Evidence) { e.lateCopy(1500, kill("registrar", "r0", "r1")) }},
	{"1.bystander", func(e *Evidence) {
		e.reject(Invalid, "no such shopper")
		e.Attempts[8].Outcome, e.Attempts[8].Ended = DeadlineExceeded, time.Second
	}},
	{"1.local-outcome", func(e *Evidence) { e.local(500, DeadlineExceeded); e.witness("real-time", "h0", 499*time.Millisecond) }},
	{"1.local-outcome", func(e *Evidence) { e.local(500, DeadlineExceeded); e.witness("real-time", "h1", time.Second) }},
	{"1.local-outcome", func(e *Evidence) { e.local(500, DeadlineExceeded); e.witness("none", "h0", time.Second) }},
	{"1.local-outcome", func(e *Evidence) { e.local(500, Overloaded); e.Faults = []Fault{kill("dispatcher", "d0")} }},
	{"1.unavailable", func(e *Evidence) { e.unavailable() }},
	{"1.unavailable", func(e *Evidence) { e.unavailable(); e.Faults = append(e.Faults, kill("registrar", "r0")) }},
	{"1.unavailable", func(e *Evidence) {
		e.unavailable()
		e.Attempts[500].Generated, e.Faults = true, append(e.Faults, kill("registrar", "r0", "r1"))
	}},
	{"library", func(e *Evidence) {
		e.witness("real-time", "h0", time.Second)
		for i := range 7 {
			e.local(500+i, DeadlineExceeded)
		}
	}},
	{"2.queries", func(e *Evidence) { e.witness("real-time", "h0", time.Second); e.spoil(400, 600, 1, Overloaded) }},
	{"2.queries", func(e *Evidence) { e.noise(0, 0.02); e.spoil(500, 2000, 1, Overloaded) }},
	{"2.queries", func(e *Evidence) { e.giveUp() }},
	{"2.group", func(e *Evidence) {
		for i := range 1200 {
			e.Attempts[5*i+i%5].Class = 1
			if i%50 == 0 {
				e.Attempts[5*i+i%5].Outcome = Overloaded
			}
		}
	}},
	{"2.released", func(e *Evidence) { e.release(); e.Demand = 200 }},
	{"2.over-rated", func(e *Evidence) {
		e.Faults = []Fault{{Kind: "slow", Role: "worker", Nodes: e.Versions[0].Pool[0].Machines[:6], Factor: 100, Until: Never}}
	}},
	{"2.under-rated", func(e *Evidence) { e.noise(time.Millisecond, 0); e.Versions[1].RatedQPS = 190 }},
	{"3.one-content", func(e *Evidence) { e.Versions = append(e.Versions, e.Versions[1]); e.Versions[2].Budget = 99 }},
	{"3.latest-change", func(e *Evidence) { e.overtake() }},
	{"3.latest-change", func(e *Evidence) {
		e.Faults, e.Versions[1].Prices = []Fault{{Kind: "price", Type: "box", Until: time.Second, Amount: 2}}, map[string]int64{"box": 1}
	}},
	{"4.cut", func(e *Evidence) {
		e.cut()
		e.Ledger[0].Ended = 16 * time.Second
		e.Faults = append(e.Faults, cloudCut("c0"))
	}},
	{"1.one-response", func(e *Evidence) { e.Attempts[9].Purpose = Stray }},
	{"1.one-response", func(e *Evidence) {
		e.Attempts[9].Outcome, e.Attempts[9].Local = DeadlineExceeded, true
		e.Attempts[500].ID = 9
	}},
	{"1.answered", func(e *Evidence) { e.Attempts[9].Ended += 2 * time.Second }},
	{"1.answered", func(e *Evidence) { e.Attempts[9].Outcome = Silence }},
	{"1.accepted", func(e *Evidence) { e.Attempts[9].Outcome = Duplicate }},
	{"1.accepted", func(e *Evidence) { e.Attempts[9].Outcome = Invalid }},
	{"1.no-response", func(e *Evidence) { e.Attempts[9].Outcome = Duplicate; e.resend(9, Duplicate) }},
	{"1.right-scores", func(e *Evidence) { e.Attempts[9].Wrong = true }},
	{"1.malformed", func(e *Evidence) { e.Attempts[9].Purpose = Malformed }},
	{"1.connection", func(e *Evidence) { e.Attempts[9].Outcome = Broken }},
	{"1.local-outcome", func(e *Evidence) { e.Attempts[9].Outcome, e.Attempts[9].Local = DeadlineExceeded, true }},
	{"2.queries", func(e *Evidence) { e.spoil(2000, 2021, 1, Overloaded) }},
	{"2.queries", func(e *Evidence) { e.spoil(500, 2430, 1, Overloaded); e.Faults = []Fault{kill("dispatcher", "d1")} }},
	{"2.products", func(e *Evidence) { e.Attempts[9].Outcome, e.Attempts[9].Size = Overloaded, 500 }},
	{"2.group", func(e *Evidence) { e.spoil(0, 6000, 200, Overloaded) }},
	{"2.shedding", func(e *Evidence) { e.overload(); e.spoil(0, 6000, 50, DeadlineExceeded) }},
	{"2.shedding", func(e *Evidence) { // a stall that met only prompt refusals excuses no late answer
		e.overload()
		e.spoil(0, 30, 1, DeadlineExceeded)
		e.spoil(1000, 1040, 1, Overloaded)
		e.Waits = []Span{{5 * time.Second, 5200 * time.Millisecond}}
	}},
	{"2.goodput", func(e *Evidence) { e.overload(); e.spoil(0, 6000, 20, Overloaded) }},
	{"2.tenant", func(e *Evidence) {
		e.Tenants = []Tenant{{"web", 1, 0.2, []string{"0"}}, {"partner", 3, 0.8, []string{"1", "2", "3", "4"}}}
		e.Floods = []Flood{{"partner", 100, 0, e.End, time.Second, []Size{{10, 1}}}}
		e.spoil(0, 6000, 100, Overloaded)
	}},
	{"2.over-rated", func(e *Evidence) { e.Faults = []Fault{kill("worker", "m0", "m1", "m2", "m3", "m4", "m5")} }},
	{"2.under-rated", func(e *Evidence) { e.Versions[1].RatedQPS = 190 }},
	{"3.one-content", func(e *Evidence) { e.Used[1].Hash = "c" }},
	{"3.versions-rise", func(e *Evidence) { e.Saved[0].At = 6 * time.Second }},
	{"3.majority", func(e *Evidence) { e.Faults = []Fault{kill("controller", "c1", "c2")} }},
	{"3.saved", func(e *Evidence) { e.Saved = e.Saved[:1] }},
	{"3.no-older-use", func(e *Evidence) { e.Used = append(e.Used, e.Used[0]) }},
	{"3.no-older-use", func(e *Evidence) { e.Attempts[3000].Version = 1 }},
	{"4.version", func(e *Evidence) { e.Versions[1].Pool[0].Price = 2 }},
	{"3.latest-change", func(e *Evidence) { e.cut(); e.Faults[0].Unsaved = true }},
	{"3.latest-change", func(e *Evidence) { e.cut(); e.Versions[1].Budget = 35 }},
	{"4.ledger", func(e *Evidence) { e.Ledger = append(e.Ledger, Rental{"x", "box", 6, 7, Never, 8}) }},
	{"", func(e *Evidence) { e.lateLaunch(0, true) }},
	{"4.ledger", func(e *Evidence) { e.lateLaunch(1, true) }},
	{"4.cut", func(e *Evidence) { e.lateLaunch(0, false); e.Ledger = e.Ledger[:30] }},
	{"4.cut", func(e *Evidence) { e.lateLaunch(0, true); e.MinimumBill = 14 * time.Second }},
	{"4.rented-twice", func(e *Evidence) { e.Ledger = append(e.Ledger, e.Ledger[0]) }},
	{"4.cut", func(e *Evidence) { e.cut(); e.Ledger[0].Ended = 16 * time.Second }},
	{"1.one-response", func(e *Evidence) { e.whileOpen(8 * time.Second) }},
	{"", func(e *Evidence) { e.whileOpen(6 * time.Second) }},
	{"1.one-response", func(e *Evidence) { e.holdUp(Predicted); e.Attempts[501].ID = e.Attempts[500].ID }},
	{"1.one-response", func(e *Evidence) { e.holdUp(DeadlineExceeded); e.Attempts[501].ID = e.Attempts[500].ID }},
	{"", func(e *Evidence) { e.keepBack(8 * time.Second) }},
	{"1.held-up", func(e *Evidence) { e.keepBack(5900 * time.Millisecond) }},
	{"1.one-response", func(e *Evidence) { // a full window excuses a late prediction, and never a second one
		e.keepBack(8 * time.Second)
		e.Attempts[501].ID = e.Attempts[500].ID
	}},
	{"1.held-up", func(e *Evidence) { e.holdUp(Predicted); e.Faults[0].Kind = "pause" }},
	{"", func(e *Evidence) { e.holdUp(DeadlineExceeded); e.Faults[0].Kind = "pause" }},
	{"1.unavailable", func(e *Evidence) {
		e.unavailable()
		e.Faults[0].Kind, e.Faults[0].Nodes = "restart", []string{"d0", "d1"}
	}},
	{"2.queries", func(e *Evidence) { e.End, e.Attempts = 5*time.Second, e.Attempts[:1000]; e.spoil(0, 20, 1, Overloaded) }},
	{"2.group", func(e *Evidence) { e.Attempts[9].Class, e.Attempts[9].Outcome = 1, Overloaded }},
	{"2.queries", func(e *Evidence) { // a machine that is rented long after a fault gives it no more time
		e.giveUp()
		e.Faults, e.Types[0].Boot = []Fault{kill("controller", "c2")}, time.Minute
		e.Ledger = append(e.Ledger, Rental{"x", "box", 1, 25 * time.Second, Never, 26 * time.Second})
	}},
	{"2.under-rated", func(e *Evidence) { e.warn(time.Minute) }},
	{"", func(e *Evidence) { e.warn(15 * time.Second); e.End = 15 * time.Second }},
	{"", func(e *Evidence) { e.release(); e.cutTo(24) }},
	{"2.released", func(e *Evidence) { e.release(); e.cutTo(25) }},
	{"4.ledger", func(e *Evidence) {
		e.lateLaunch(1, true)
		e.Ledger[0].Ended, e.Ledger[1].Ended = 5*time.Second, 5*time.Second
	}},
	{"4.orphan", func(e *Evidence) { e.Ledger = append(e.Ledger, Rental{"x", "box", 1, 0, Never, 11 * time.Second}) }},
}

// SelfTest plants a violation of every clause in a clean run, and returns an error for each that is misjudged.
func SelfTest() (planted int, err error) {
	for i, p := range plants {
		e := clean()
		p.plant(e)
		r := Judge(e)
		if p.clause == "" {
			if r.Failed() {
				err = errors.Join(err, fmt.Errorf("near miss %d was called %v", i, *r.Findings[0]))
			}
			continue
		}
		grade := Violation
		if p.clause == "library" {
			grade = Void
		}
		planted++
		if !slices.ContainsFunc(r.Findings, func(f *Finding) bool { return f.Clause == p.clause && f.Grade == grade }) {
			err = errors.Join(err, fmt.Errorf("plant %d, of %s, wasn't found", i, p.clause))
		}
	}
	return planted, err
}
