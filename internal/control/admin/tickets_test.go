package admin

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/controller"
	"larkspur/internal/control/store"
	"larkspur/lab/virtual"
)

// onFirstChange has its function carry the first change that a client sends.
type onFirstChange struct {
	http.RoundTripper
	carry func(http.RoundTripper, *http.Request) (*http.Response, error)
	once  sync.Once
}

func (o *onFirstChange) RoundTrip(r *http.Request) (*http.Response, error) {
	carry := http.RoundTripper.RoundTrip
	if r.URL.Path == changesPath {
		o.once.Do(func() { carry = o.carry })
	}
	return carry(o.RoundTripper, r)
}

func (c *cluster) clientWhoseFirstChange(carry func(http.RoundTripper, *http.Request) (*http.Response, error)) *Client {
	client := c.client()
	client.http.Transport = &onFirstChange{RoundTripper: client.http.Transport, carry: carry}
	return client
}

func TestAChangeThatTheVersionsLackIsNeverSaved(t *testing.T) {
	c := startCluster(t)
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	var deliver func() *http.Response
	_, err := c.clientWhoseFirstChange(func(next http.RoundTripper, r *http.Request) (*http.Response, error) {
		deliver = func() *http.Response { return must(next.RoundTrip(r.WithContext(t.Context()))) }
		giveUp()
		return nil, io.EOF
	}).SetBudget(ctx, 9)
	if err == nil || !strings.Contains(err.Error(), "may or may not be saved") {
		t.Fatalf("the change ended with %v", err)
	}
	must(c.client().Versions(t.Context()))
	must(0, deliver().Body.Close())
	if budget := must(c.client().Status(t.Context())).BudgetUSD; budget != 4 {
		t.Errorf("the budget became $%v after the versions had shown that it wouldn't", budget)
	}
}

func TestAChangeWithoutATicketIsDroppedIfItsCallerHasHungUp(t *testing.T) {
	world := virtual.NewWorld(1)
	s := must(NewService(world.Start(node.Peer{Role: node.Controller, Name: "c"}), controller.Options{
		Consensus: consensus.Options{Peers: []string{"c"}, Disk: new(consensus.MemoryDisk), NewCluster: true}, Initial: firstSettings(),
	}))
	world.RunFor(10 * time.Second)
	for _, hangsUp := range []bool{true, false} {
		ctx, hangUp := context.WithCancel(t.Context())
		s.pass(request{Path: changesPath, Change: Change{BudgetUSD: new(3.0)}, callerErr: ctx.Err}, func(reply) {})
		if hangsUp {
			hangUp()
		}
		world.RunFor(10 * time.Second)
		if saved := s.Config().Settings.Budget == 3*catalog.Dollar; saved == hangsUp {
			t.Errorf("hung up: %v, saved: %v", hangsUp, saved)
		}
		hangUp()
	}
}

func TestACommandWhoseTicketIsVoidedSendsItsChangeAgain(t *testing.T) {
	c := startCluster(t)
	r, err := c.clientWhoseFirstChange(func(next http.RoundTripper, r *http.Request) (*http.Response, error) {
		must(c.client().Versions(t.Context()))
		return next.RoundTrip(r)
	}).SetBudget(t.Context(), 3)
	if err != nil || !r.Saved {
		t.Errorf("it ended with %+v, %v", r, err)
	}
}

func TestListingTheVersionsVoidsNoYoungTicket(t *testing.T) {
	world := virtual.NewWorld(1)
	all := &tickets{env: world.Start(node.Peer{Role: node.Controller, Name: "c"})}
	prompt, late, settled := all.issue(1, 0), all.issue(1, 0), false
	all.settle(func() { settled = true })
	world.RunFor(ticketGrace / 2)
	_, release, err := all.take(prompt.Ticket)
	world.RunFor(time.Minute)
	if err != nil || settled {
		t.Fatalf("the prompt ticket gave %v, and the list went ahead of its change: %v", err, settled)
	}
	release()
	world.RunFor(time.Second)
	if _, _, err := all.take(late.Ticket); !settled || !errors.Is(err, errVoidTicket) {
		t.Errorf("the late ticket gave %v, and the list was given: %v", err, settled)
	}
}

func TestARolloutThatHasToBeSentAgainSavesItsOwnBake(t *testing.T) {
	c := startCluster(t)
	canary := func(bake time.Duration) Change {
		return Change{Rollout: &Rollout{Model: "ranker", Version: "2", Canary: new(0.05), BakeSeconds: new(bake.Seconds())}}
	}
	must(c.client().Change(t.Context(), canary(time.Hour)))
	dropping := c.clientWhoseFirstChange(func(http.RoundTripper, *http.Request) (*http.Response, error) { return nil, io.EOF })
	must(dropping.Change(t.Context(), canary(2*time.Hour)))
	if got := must(store.Open(must(c.client().Backup(t.Context())).State)).Settings.Models[0].Rollout; got.Bake != 2*time.Hour {
		t.Errorf("the saved rollout is %+v", got)
	}
}

// inVirtualTime returns two of three controllers.
func inVirtualTime() (world *virtual.World, leader, follower *Service) {
	world, peers := virtual.NewWorld(1), []string{"a", "b", "c"}
	first := store.Settings{Policy: "pack", Catalog: *must(catalog.Parse("test", []byte(testCatalog)))}
	first.Workload = catalog.Workload{GapCV: 1, Classes: []catalog.Class{{Share: 1, Deadline: time.Second, Sizes: []catalog.Size{{Products: 1, Weight: 1}}}}}
	var services []*Service
	for i, name := range peers {
		services = append(services, must(NewService(world.Start(node.Peer{Role: node.Controller, Name: name}), controller.Options{
			Consensus: consensus.Options{Peers: peers, Index: i, Disk: new(consensus.MemoryDisk), NewCluster: true}, Initial: first,
		})))
	}
	world.RunFor(10 * time.Second)
	i := services[0].Member().Status().Leader
	return world, services[i], services[(i+1)%3]
}

func TestAChangeThatAFollowerHoldsUpIsNotSavedAfterTheVersionsLackedIt(t *testing.T) {
	world, leader, follower := inVirtualTime()
	var outcome, list reply
	follower.pass(request{Path: changesPath, Change: Change{BudgetUSD: new(9.0)}}, func(r reply) { outcome = r })
	world.RunUntil(time.Second, func() bool { return leader.tickets != nil })
	follower.env.(*virtual.Node).Pause()
	leader.pass(request{Path: versionsPath}, func(r reply) { list = r })
	world.RunUntil(time.Minute, func() bool { return list.Value != nil })
	follower.env.(*virtual.Node).Resume()
	world.RunFor(10 * time.Second)
	if outcome.Error == nil || outcome.Error.Message != errVoidTicket.Error() || leader.Config().Settings.Budget != 0 {
		t.Errorf("it ended with %s, %v", outcome.Value, outcome.Error)
	}
}

func TestATicketEndsWithItsTerm(t *testing.T) {
	world, first, second := inVirtualTime()
	held := first.ticketsNow().issue(1, 0)
	for _, leader := range []*Service{second, first} {
		leader.Member().AskToLead()
		world.RunFor(5 * time.Second)
		leader.ticketsNow().issue(1, 0) // which has the same number
		var outcome reply
		leader.pass(request{Path: changesPath, Change: Change{BudgetUSD: new(9.0)}, Ticket: held.Ticket}, func(r reply) { outcome = r })
		world.RunFor(5 * time.Second)
		if outcome.Error == nil || outcome.Error.Message != errVoidTicket.Error() {
			t.Errorf("it ended with %s, %v", outcome.Value, outcome.Error)
		}
	}
}

func TestALeaderThatIsDeposedWhileItWaitsForATicketListsNoVersions(t *testing.T) {
	world, leader, _ := inVirtualTime()
	var answer reply
	leader.pass(request{Path: ticketPath}, func(reply) {})
	leader.pass(request{Path: versionsPath}, func(r reply) { answer = r })
	world.RunFor(10 * time.Millisecond)
	leader.Member().Yield()
	world.RunFor(10 * time.Second)
	if answer.Error == nil || !strings.Contains(answer.Error.Message, "no leader") {
		t.Errorf("it answered %s, %v", answer.Value, answer.Error)
	}
}
