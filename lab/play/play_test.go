package play

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/admin"
	"larkspur/lab/cloud"
	"larkspur/lab/cut"
	"larkspur/lab/noise"
	"larkspur/lab/record"
	"larkspur/lab/scenario"
	"larkspur/lab/virtual"
)

const sec = time.Second

// diary is a stage that notes what is done to it. A graceful stop and a start take a second each.
type diary struct {
	Stage
	env     node.Env
	player  *Player
	zero    time.Duration
	dead    map[string]bool
	entries []string
}

func (d *diary) note(what ...any) {
	d.entries = append(d.entries, strings.TrimSpace(fmt.Sprintln(append([]any{d.env.Now() - d.zero}, what...)...)))
}

func (d *diary) later(by time.Duration, fn func()) { d.env.NewTimer(fn).Set(d.env.Now() + by) }

func (d *diary) Start(p *Player) {
	d.player = p
	p.Saved("controller-1", d.env.Now(), Saving{Version: record.Version{Version: 1, RatedQPS: 10}, Ready: true})
	p.Leads("controller-2", 1, true)
	p.ClientsReady()
}

func (d *diary) Alive(role node.Role, _ string) (names []string) {
	for i := range map[node.Role]int{node.Worker: 100, node.Controller: 3, node.Dispatcher: 2, node.Cloud: 1}[role] {
		if name := fmt.Sprintf("%s-%d", role, i+1); !d.dead[name] {
			names = append(names, name)
		}
	}
	d.env.Rand().Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names
}

func (d *diary) CopyDisks(done func(error))    { done(nil) }
func (d *diary) Kill(n node.Peer)              { d.dead[n.Name] = true; d.note("kill", n.Name) }
func (d *diary) Stop(n node.Peer, done func()) { d.note("stop", n.Name); d.later(sec, done) }
func (d *diary) Pause(n node.Peer)             { d.note("pause", n.Name) }
func (d *diary) Resume(n node.Peer)            { d.note("resume", n.Name) }
func (d *diary) Cut(n node.Peer, r cut.Rule)   { d.note("cut", n.Name, r.Roles, r.Peers) }
func (d *diary) Heal(n node.Peer, _ int)       { d.note("heal", n.Name) }

func (d *diary) SetNoise(rules noise.Rules) { d.note("noise", len(rules)) }

func (d *diary) Revive(n node.Peer, disk scenario.Disk, done func()) {
	d.dead[n.Name] = false
	d.note("revive", n.Name, disk)
	d.later(sec, done)
}

func (d *diary) Change(_ admin.Change, done func(error)) {
	if d.env.Now()-d.zero < 3*sec {
		done(errors.New("no majority"))
		return
	}
	done(nil)
}

func (d *diary) Offer(o Offer, done func([]Part, error)) {
	d.zero = o.Zero
	d.later(o.Zero-d.env.Now()+o.Run.End(), func() { done(nil, nil) })
}

func (d *diary) SetSpotPrice(_ string, _ catalog.Money, done func([]string, error)) { done(nil, nil) }

// Ledger is on a clock that is an hour ahead of the run's.
func (d *diary) Ledger(done func([]cloud.Entry, time.Duration, error)) {
	done([]cloud.Entry{
		{At: time.Hour - sec, Event: cloud.Rented, Name: "m"}, {At: time.Hour + sec, Event: cloud.Reclaimed, Name: "m"},
	}, time.Hour+d.env.Now()-d.zero, nil)
}

// perform plays events for 20 s, in a world whose own seed changes the order in which nodes are listed.
func perform(t *testing.T, world, seed uint64, events ...scenario.Event) ([]string, *record.Facts) {
	t.Helper()
	s, err := scenario.Read("peak")
	if err != nil {
		t.Fatal(err)
	}
	s.Seed, s.Events, s.Load = seed, events, EndAt(s.Load, 20*sec)
	w := virtual.NewWorld(world)
	d := &diary{env: w.Start(node.Peer{Role: node.Operator}), dead: map[string]bool{}}
	var outcome *Outcome
	Play(d.env, d, Options{Scenario: s}, func(o *Outcome, e error) { outcome, err = o, e })
	w.RunFor(time.Minute)
	if outcome == nil {
		t.Fatalf("the play ended with %v", err)
	}
	return d.entries, outcome.Facts
}

func expect(t *testing.T, got []string, want ...string) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Errorf("got  %q\nwant %q", got, want)
	}
}

func TestTheSeedAloneDrawsTheVictims(t *testing.T) {
	kill := scenario.Event{Kill: &scenario.Kill{Victims: scenario.Victims{Role: node.Worker, Share: 0.05}}}
	first, _ := perform(t, 1, 7, kill)
	again, _ := perform(t, 2, 7, kill)
	other, _ := perform(t, 1, 8, kill)
	expect(t, again, first...)
	if len(first) != 5 || slices.Equal(first, other) {
		t.Errorf("seed 7 hit %q, and seed 8 %q", first, other)
	}
}

func TestARestartWaitsForEachNodeToServe(t *testing.T) {
	got, facts := perform(t, 1, 1, scenario.Event{At: sec, Restart: &scenario.Restart{Role: node.Dispatcher}})
	expect(t, got, "1s stop dispatcher-1", "2s revive dispatcher-1 kept", "3s stop dispatcher-2", "4s revive dispatcher-2 kept")
	if f := facts.Faults[0]; f.At != sec || f.Until != 5*sec {
		t.Errorf("noted as %+v", f)
	}
}

func TestFaultsThatOverlapEndAlone(t *testing.T) {
	victim := scenario.Victims{Role: node.Cloud, Count: 1}
	got, _ := perform(t, 1, 1,
		scenario.Event{At: 1 * sec, Pause: &scenario.Pause{Victims: victim, For: 2 * sec}},
		scenario.Event{At: 2 * sec, Pause: &scenario.Pause{Victims: victim, For: 2 * sec}},
		scenario.Event{At: 5 * sec, Partition: &scenario.Partition{Victims: victim, From: []node.Role{scenario.Leader}, For: 5 * sec}},
		scenario.Event{At: 6 * sec, Kill: &scenario.Kill{Victims: victim, RestartAfter: new(sec), Disk: scenario.DiskOld}},
	)
	const cutOff = " cut cloud-1 [] [{controller controller-2 }]"
	expect(t, got, "1s pause cloud-1", "2s pause cloud-1", "4s resume cloud-1",
		"5s"+cutOff, "6s kill cloud-1", "7s revive cloud-1 old", "7s"+cutOff, "10s heal cloud-1")
}

func TestNoiseIsRecordedWithTheFreezesOfDispatchers(t *testing.T) {
	got, facts := perform(t, 1, 1,
		scenario.Event{At: sec, Noise: &scenario.Noise{Victims: scenario.Victims{Share: 1}, Stalls: []scenario.Stall{{Every: sec, For: sec / 10}}, For: new(9 * sec)}},
		scenario.Event{At: 2 * sec, Noise: &scenario.Noise{Victims: scenario.Victims{Role: node.Worker, Share: 0.1}, Delay: time.Millisecond}},
	)
	expect(t, got, "1s noise 1", "2s noise 2", "10s noise 1")
	all, some := facts.Faults[0], facts.Faults[1]
	if all.Role != "" || all.Nodes != nil || all.Frozen != 0.1 || all.Until != 10*sec || len(some.Nodes) != 10 || some.Delay != time.Millisecond || some.Until != node.Never {
		t.Errorf("noted %+v", facts.Faults)
	}
	outside := func(s record.Stall) bool {
		return s.At < sec || s.At > 10*sec || !strings.HasPrefix(s.Node, "dispatcher")
	}
	if len(facts.Stalls) < 9 || slices.ContainsFunc(facts.Stalls, outside) {
		t.Errorf("noted %+v", facts.Stalls)
	}
}

func TestAFaultThatHitsNoOneExcusesNothing(t *testing.T) {
	var events []scenario.Event
	for _, role := range []node.Role{scenario.Leader, scenario.Leader, node.Cloud, node.Cloud} {
		events = append(events, scenario.Event{At: time.Duration(len(events)) * sec, Kill: &scenario.Kill{Victims: scenario.Victims{Role: role, Count: 1}}})
	}
	got, facts := perform(t, 1, 1, events...)
	expect(t, got, "0s kill controller-2", "2s kill cloud-1")
	if len(facts.Faults) != 2 {
		t.Errorf("noted %+v", facts.Faults)
	}
}

func TestTheOperatorAsksUntilTheBudgetIsSaved(t *testing.T) {
	_, facts := perform(t, 1, 1, scenario.Event{At: sec, Budget: &scenario.Budget{Budget: catalog.Dollar}})
	if f := facts.Faults[0]; f.At != sec || f.Until != 3*sec {
		t.Errorf("noted as %+v", f)
	}
}

func TestTheLedgerIsTimedFromZero(t *testing.T) {
	_, facts := perform(t, 1, 1)
	if want := []record.Rental{{Machine: "m", Rented: -sec, Booted: node.Never, Ended: sec}}; !reflect.DeepEqual(facts.Ledger, want) {
		t.Errorf("got %+v", facts.Ledger)
	}
}

func TestEndAtKeepsTheLoadUntilThen(t *testing.T) {
	l := scenario.Load{{QPS: 10}, {At: 10 * sec, Rated: 2}, {At: 10 * sec, QPS: 5}, {At: 20 * sec, QPS: 50}}
	rapid.Check(t, func(t *rapid.T) {
		end := time.Duration(rapid.IntRange(1, 30).Draw(t, "end")) * sec
		at := time.Duration(rapid.Int64Range(0, int64(end)-1).Draw(t, "at"))
		got := EndAt(l, end)
		if off := got.At(at, 100) - l.At(at, 100); got.End() != end || off*off > 1e-12 {
			t.Fatalf("got %v", got)
		}
	})
}
