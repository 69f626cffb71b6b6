package play

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/control/admin"
	"larkspur/lab/cloud"
	"larkspur/lab/noise"
	"larkspur/lab/record"
	"larkspur/lab/scenario"
)

// retryEvery is how often an event is tried again while there is no leader, or no cloud, to carry it out.
const retryEvery = 100 * time.Millisecond

// perform carries out the scenario's event number i. The load generators play resends, and changes of
// classes and of shares.
func (p *Player) perform(i int) {
	e := p.scenario.Events[i]
	if p.leader == "" && needsLeader(e) {
		p.after(retryEvery, func() { p.perform(i) })
		return
	}
	// Each event has its own stream, so that adding one doesn't change the victims of those before it.
	draw := rand.New(rand.NewPCG(p.scenario.Seed, uint64(i)))
	switch {
	case e.Kill != nil:
		p.kill(e.Kill, p.victims(e.Kill.Victims, draw))
	case e.Pause != nil:
		p.pause(e.Pause, p.victims(e.Pause.Victims, draw))
	case e.Partition != nil:
		p.partition(e.Partition, p.victims(e.Partition.Victims, draw), i+1)
	case e.LoseZone != nil:
		p.loseZone(e.LoseZone, i+1)
	case e.Slow != nil:
		p.slow(e.Slow, p.victims(scenario.Victims{Role: node.Worker, Type: e.Slow.Type, Share: e.Slow.Share}, draw))
	case e.SlowHost != nil:
		p.slowHost(e.SlowHost, p.victims(e.SlowHost.Victims, draw))
	case e.Noise != nil:
		p.noise(e.Noise, draw)
	case e.Restart != nil:
		victims := p.alive(e.Restart.Role, e.Restart.Type)
		p.restart(p.note(record.Fault{Kind: record.Restart}, victims), victims)
	case e.Replace != nil:
		p.replace(e.Replace)
	case e.Reclaim != nil:
		p.reclaim(e.Reclaim, draw.Uint64())
	case e.SpotPrice != nil:
		p.setSpotPrice(e.SpotPrice)
	case e.Budget != nil:
		f := p.note(record.Fault{Kind: record.Budget, Amount: e.Budget.Budget}, nil)
		p.insistOn(f, "budget", admin.Change{BudgetUSD: new(e.Budget.Budget.USD())})
	case e.Rollout != nil:
		p.Say("rollout: %s/%s", e.Rollout.Model, e.Rollout.Version)
		p.move("rollout", record.Move{Version: e.Rollout.Version, To: *cmp.Or(e.Rollout.To, new(1.0))}, admin.Change{Rollout: e.Rollout})
	case e.Rollback != nil:
		p.Say("rollback")
		p.move("rollback", record.Move{}, admin.Change{Rollback: e.Rollback})
	case e.Price != nil:
		f := p.note(record.Fault{Kind: record.Price, Amount: e.Price.Price, Type: e.Price.Type}, nil)
		p.insist(f, "price of "+e.Price.Type, func(base uint64, done func(error)) { p.stage.SetPrice(e.Price.Type, e.Price.Price, base, done) })
	}
}

// move is a rollout or a rollback, whose times are in its command.
type move struct {
	record.Move
	command *record.Fault
}

func (p *Player) move(kind record.Kind, m record.Move, c admin.Change) {
	command := &record.Fault{Kind: kind, At: p.env.Now(), Until: node.Never}
	p.moves = append(p.moves, move{m, command})
	p.insistOn(command, "weights of "+m.Model, c)
}

func (p *Player) insistOn(f *record.Fault, setting string, c admin.Change) {
	p.insist(f, setting, func(base uint64, done func(error)) {
		attempt := c
		attempt.BaseVersion = &base
		p.stage.Change(attempt, done)
	})
}

func needsLeader(e scenario.Event) bool {
	return e.Kill != nil && e.Kill.Role == scenario.Leader ||
		e.Pause != nil && e.Pause.Role == scenario.Leader ||
		e.SlowHost != nil && e.SlowHost.Role == scenario.Leader ||
		e.Noise != nil && e.Noise.Role == scenario.Leader ||
		e.Restart != nil && e.Restart.Role == scenario.Leader ||
		e.Partition != nil && (e.Partition.Role == scenario.Leader || slices.Contains(e.Partition.From, scenario.Leader))
}

// alive lists the running nodes of a role, or of all of noise.Roles if it is empty.
func (p *Player) alive(role node.Role, machineType string) []node.Peer {
	if role == scenario.Leader {
		return []node.Peer{{Role: node.Controller, Name: p.leader}}
	}
	var peers []node.Peer
	if role == "" {
		for _, role := range noise.Roles {
			peers = append(peers, p.alive(role, "")...)
		}
		return peers
	}
	for _, name := range slices.Sorted(slices.Values(p.stage.Alive(role, machineType))) {
		peers = append(peers, node.Peer{Role: role, Name: name})
	}
	return slices.DeleteFunc(peers, p.replacements.hasLeft)
}

func (p *Player) victims(v scenario.Victims, draw *rand.Rand) []node.Peer {
	peers := p.alive(v.Role, v.Type)
	draw.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	return peers[:v.Of(len(peers))]
}

// note adds a fault that begins now. One that finds no victim is left out, so that it excuses nothing.
func (p *Player) note(f record.Fault, victims []node.Peer) *record.Fault {
	f.At, f.Until = p.env.Now(), node.Never
	for _, v := range victims {
		f.Role, f.Nodes = v.Role, append(f.Nodes, v.Name)
	}
	if len(victims) > 0 || f.SetsAmount() {
		p.faults = append(p.faults, &f)
	}
	p.Say("%s", describe(&f))
	return &f
}

func (p *Player) kill(k *scenario.Kill, victims []node.Peer) {
	f := p.note(record.Fault{Kind: record.Kill}, victims)
	for _, v := range victims {
		p.stage.Kill(v)
		p.ended(v)
	}
	if k.RestartAfter == nil {
		return
	}
	p.after(*k.RestartAfter, func() { p.reviveAll(f, victims, k.Disk) })
}

// reviveAll starts a kill's victims again, and ends the fault once they all do their jobs.
func (p *Player) reviveAll(f *record.Fault, victims []node.Peer, disk scenario.Disk) {
	left := len(victims)
	f.Restarted = p.env.Now()
	for _, v := range victims {
		ready := p.noteRevival(v, disk)
		p.revive(v, disk, func() {
			ready()
			left--
			if left == 0 {
				f.Until = p.env.Now()
			}
		})
	}
}

func (p *Player) restart(f *record.Fault, left []node.Peer) {
	// A node that another event has killed meanwhile is that event's to bring back.
	for len(left) > 0 && !slices.Contains(p.stage.Alive(left[0].Role, ""), left[0].Name) {
		left = left[1:]
	}
	if len(left) == 0 || p.over {
		f.Until = p.env.Now()
		return
	}
	p.stage.Stop(left[0], func() {
		p.ended(left[0])
		p.revive(left[0], scenario.DiskKept, func() { p.restart(f, left[1:]) })
	})
}

func (p *Player) reclaim(r *scenario.Reclaim, seed uint64) {
	asked := p.env.Now()
	order := cloud.Reclaim{Type: r.Type, Share: r.Share, Notice: r.Notice, SoldOutFor: r.SoldOutFor, Seed: seed}
	p.stage.Reclaim(order, func(warned []string, err error) {
		if err != nil {
			p.after(retryEvery, func() { p.reclaim(r, seed) })
			return
		}
		p.noteReclaim(warned, asked, r.Notice)
	})
}

// setSpotPrice notes the new price, and a reclaim of the machines whose cap it passes.
func (p *Player) setSpotPrice(e *scenario.Price) {
	asked := p.env.Now()
	p.stage.SetSpotPrice(e.Type, e.Price, func(warned []string, err error) {
		if err != nil {
			p.after(retryEvery, func() { p.setSpotPrice(e) })
			return
		}
		f := p.note(record.Fault{Kind: record.SpotPrice, Amount: e.Price, Type: e.Type}, nil)
		f.At, f.Until = asked, p.env.Now()
		if len(warned) > 0 {
			p.noteReclaim(warned, asked, cloud.SpotNotice)
		}
	})
}

func (p *Player) noteReclaim(warned []string, at, notice time.Duration) {
	victims := make([]node.Peer, len(warned))
	for i, name := range warned {
		victims[i] = node.Peer{Role: node.Worker, Name: name}
	}
	f := p.note(record.Fault{Kind: record.Reclaim}, victims)
	f.At, f.Until = at, at+notice
}
