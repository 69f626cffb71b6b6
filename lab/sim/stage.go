package sim

import (
	"errors"
	"fmt"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/admin"
	"larkspur/internal/control/edits"
	"larkspur/lab/cloud"
	"larkspur/lab/noise"
	"larkspur/lab/play"
	"larkspur/lab/virtual"
	"larkspur/lab/virtual/kernel"
)

// answerWithin is how long the operator waits for a node that may be dead or frozen.
const answerWithin = 3 * time.Second

var errNoAnswer = errors.New("no answer")

// stage is a cluster in a virtual world. It implements play.Stage.
type stage struct {
	world   *virtual.World
	env     *virtual.Node // the player's
	opts    Options
	player  *play.Player
	lanes   lanes
	network kernel.Network // of the gateways and stock callers

	processes   map[node.Peer]*process
	controllers map[string]*controllerHost
	fleet       fleet
	cloud       *cloud.Cloud
	ledger      cloud.Memory
	generators  []generator
	costs       map[node.Role]*virtual.Costs // nil if work is free
	started     []*virtual.Node              // every node that has run
	usage       map[time.Duration]Usage      // of each offer, by its time 0
	noise       noise.Rules                  // in true time
}

func newStage(world *virtual.World, opts Options) *stage {
	s := &stage{
		world: world, env: world.Start(node.Peer{Role: node.Operator, Name: "player"}), opts: opts, lanes: newLanes(world, opts),
		processes: map[node.Peer]*process{}, controllers: map[string]*controllerHost{}, usage: map[time.Duration]Usage{},
		costs: costsByRole(&opts),
	}
	s.fleet = fleet{stage: s, machines: map[string]*rented{}}
	return s
}

func (s *stage) Alive(role node.Role, machineType string) (names []string) {
	for peer, p := range s.processes {
		running := peer.Role == role && p.Alive()
		if running && (machineType == "" || s.fleet.machines[peer.Name].typeName() == machineType) {
			names = append(names, peer.Name)
		}
	}
	return names
}

func (s *stage) CopyDisks(done func(error)) {
	for _, c := range s.controllers {
		c.old = c.disk.Copy()
	}
	done(nil)
}

// ask runs a command on a node, as an operator's call would. One that the node finds too late is not run.
func (s *stage) ask(n node.Peer, done func(error), command func(reply func(error))) {
	over := false
	reply := func(err error) {
		if !over {
			over = true
			s.env.Post(func() { done(err) })
		}
	}
	p := s.processes[n]
	if p == nil || !p.Alive() {
		reply(fmt.Errorf("the %s is down", n.Role))
		return
	}
	s.env.NewTimer(func() { reply(errNoAnswer) }).Set(s.env.Now() + answerWithin)
	p.Post(func() {
		if !over {
			command(reply)
		}
	})
}

func (s *stage) Reclaim(r cloud.Reclaim, done func([]string, error)) {
	s.askToWarn(func() ([]string, error) { return s.cloud.Reclaim(r) }, done)
}

func (s *stage) SetSpotPrice(machineType string, price catalog.Money, done func([]string, error)) {
	s.askToWarn(func() ([]string, error) { return s.cloud.SetSpotPrice(machineType, price) }, done)
}

// askToWarn runs a command on the cloud that returns the machines which it has warned.
func (s *stage) askToWarn(command func() ([]string, error), done func([]string, error)) {
	var warned []string
	s.ask(cloudPeer, func(err error) { done(warned, err) }, func(reply func(error)) {
		var err error
		warned, err = command()
		reply(err)
	})
}

func (s *stage) change(e edits.Edit, done func(error)) {
	leader := s.player.Leader()
	s.ask(node.Peer{Role: node.Controller, Name: leader}, done, func(reply func(error)) {
		s.controllers[leader].Change(e, false, func(_ edits.Outcome, err error) { reply(err) })
	})
}

func (s *stage) Change(c admin.Change, done func(error)) {
	if edit, err := c.Edit(); err != nil {
		done(err)
	} else {
		s.change(edit, done)
	}
}

func (s *stage) SetPrice(machineType string, price catalog.Money, base uint64, done func(error)) {
	s.ask(cloudPeer, func(err error) {
		if err != nil {
			done(err)
		} else {
			s.change(edits.Edit{Base: &base, Prices: map[string]catalog.Money{machineType: price}}, done)
		}
	}, func(reply func(error)) { reply(s.cloud.SetPrice(machineType, price)) })
}

func (s *stage) Ledger(done func([]cloud.Entry, time.Duration, error)) {
	done(s.ledger.Entries, s.world.Now(), nil)
}
