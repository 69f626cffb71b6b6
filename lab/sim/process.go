package sim

import (
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/cut"
	"larkspur/lab/noise"
	"larkspur/lab/scenario"
	"larkspur/lab/virtual"
)

// stopTimeout is how long a graceful stop may take, as on a real node.
const stopTimeout = 30 * time.Second

// process is a named node through all its restarts.
type process struct {
	*virtual.Node // the latest start
	lane          *virtual.Lane
	zone          string
	former        []*virtual.Node // a cut still holds back their last words

	// boot builds the role on Node. It sets stop if the role has a graceful stop, and sees that becomeReady is called.
	boot func(p *process, disk scenario.Disk) error
	stop func(done func())

	ready           bool
	onReady, onGone []func()
}

// add starts a node for the first time.
func (s *stage) add(lane *virtual.Lane, peer node.Peer, zone string, boot func(*process, scenario.Disk) error) {
	p := &process{lane: lane, zone: zone, boot: boot}
	s.processes[peer] = p
	s.launch(p, peer, scenario.DiskKept)
}

func (s *stage) launch(p *process, peer node.Peer, disk scenario.Disk) {
	if p.Node != nil {
		p.former = append(p.former, p.Node)
	}
	p.Node, p.ready = s.start(p.lane, peer), false
	p.SetZone(p.zone)
	s.freeze(p)
	if err := p.boot(p, disk); err != nil {
		s.player.Fail(err)
	}
}

// first reports whether the node has never been restarted.
func (p *process) first() bool { return len(p.former) == 0 }

func (s *stage) becomeReady(p *process) {
	p.ready = true
	p.Report(func() { s.tell(&p.onReady) })
}

// when polls a role that has no way to say that it is ready.
func when(env node.Env, ready func() bool, then func()) {
	var poll node.Timer
	poll = node.Every(env, 10*time.Millisecond, func() {
		if ready() {
			poll.Set(node.Never)
			then()
		}
	})
}

// tell hands waiting functions to the player's turn, so that none runs inside another role's callback.
func (s *stage) tell(waiting *[]func()) {
	for _, fn := range *waiting {
		s.env.Post(fn)
	}
	*waiting = nil
}

func (s *stage) Kill(n node.Peer) {
	if p := s.processes[n]; p != nil {
		p.Kill()
		s.tell(&p.onGone)
	}
}

func (s *stage) Stop(n node.Peer, done func()) {
	p := s.processes[n]
	if p == nil || !p.Alive() {
		done()
		return
	}
	p.onGone = append(p.onGone, done)
	exit := func() {
		p.Exit()
		p.Report(func() { s.tell(&p.onGone) })
	}
	p.Post(func() {
		if p.stop == nil {
			exit()
			return
		}
		p.NewTimer(exit).Set(p.Now() + stopTimeout)
		p.stop(exit)
	})
}

func (s *stage) Revive(n node.Peer, disk scenario.Disk, done func()) {
	p := s.processes[n]
	if p == nil || p.Alive() && p.ready {
		done()
		return
	}
	p.onReady = append(p.onReady, done)
	if !p.Alive() {
		s.launch(p, n, disk)
	}
}

func (s *stage) Pause(n node.Peer) {
	if p := s.processes[n]; p != nil {
		p.Pause()
	}
}

func (s *stage) Resume(n node.Peer) {
	if p := s.processes[n]; p != nil {
		p.Resume()
	}
}

func (s *stage) Cut(n node.Peer, r cut.Rule) {
	if p := s.processes[n]; p != nil {
		p.Cut(r)
	}
}

func (s *stage) Heal(n node.Peer, rule int) {
	if p := s.processes[n]; p != nil {
		for _, former := range p.former {
			former.Heal(rule)
		}
		p.Heal(rule)
	}
}

func (s *stage) SetNoise(rules noise.Rules) {
	s.noise = rules.Shift(-s.env.Origin())
	s.world.SetDelay(s.noise.Delay)
	for _, p := range s.processes {
		s.freeze(p)
	}
}

// freeze gives a process the freezes of the noise in force.
func (s *stage) freeze(p *process) {
	if schedule := s.noise.Schedule(p.Self()); schedule != nil {
		p.SetFreezes(schedule)
	} else {
		p.SetFreezes(nil)
	}
}
