package ec2

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/control/provider"
	"larkspur/lab/ec2proxy"
)

func TestAReleaseLeavesItsMarkOnOneInstance(t *testing.T) {
	p := newProvider(t, newLoop(t), ec2proxy.StartMoto(t).NewProxy(t, ec2proxy.Options{PageSize: 100}), "marked")
	list := func() []provider.Instance {
		return await(t, func(done func(provider.Page, error)) { p.List("", done) }).Instances
	}
	await(t, func(done func(provider.Outcome, error)) { p.Launch(request("a", 3), node.Never, done) })
	p.Sign("shop:v7")
	for _, i := range list() {
		await(t, func(done func([]string, error)) { p.Release([]string{i.ID}, done) })
	}
	var marked []provider.Instance
	for limit := time.Now().Add(time.Minute); len(marked) == 0 && time.Now().Before(limit); time.Sleep(50 * time.Millisecond) {
		marked = slices.DeleteFunc(list(), func(i provider.Instance) bool { return i.Mark == "" })
	}
	if len(marked) != 1 || marked[0].Mark != "shop:v7" || !marked[0].Ended {
		t.Errorf("the marked instances are %+v", marked)
	}
}

func TestRunningInstancesCanBeMarked(t *testing.T) {
	p := newProvider(t, newLoop(t), ec2proxy.StartMoto(t).NewProxy(t, ec2proxy.Options{PageSize: 100}), "running")
	launched := await(t, func(done func(provider.Outcome, error)) { p.Launch(request("a", 3), node.Never, done) }).Instances
	p.Sign("shop:v7")
	await(t, func(done func(struct{}, error)) {
		p.Mark([]string{launched[0].ID, launched[1].ID}, func(err error) { done(struct{}{}, err) })
	})
	listed := await(t, func(done func(provider.Page, error)) { p.List("", done) }).Instances
	marked := slices.DeleteFunc(listed, func(i provider.Instance) bool { return i.Mark != "shop:v7" || i.Ended })
	if len(marked) != 2 {
		t.Errorf("the marked instances are %+v", marked)
	}
}
