package cloud

import (
	"errors"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/provider"
	"larkspur/lab/virtual"
)

// stalling is a Store whose last write, the one after the confirmation, takes 5 s.
type stalling struct {
	Memory
	now time.Duration
}

func (s *stalling) Append(entries []Entry, confirm func() error) error {
	return s.Memory.Append(entries, func() error {
		err := confirm()
		s.now += 5 * time.Second
		return err
	})
}

func TestALaunchThatStallsInItsLastWriteRentsNothing(t *testing.T) {
	store, l := new(stalling), &lab{T: t, world: virtual.NewWorld(1)}
	c, err := New(l.world.Start(node.Peer{Role: node.Cloud, Name: "cloud"}), Options{
		Listen: "cloud", Store: store, Launcher: l, Clock: func() time.Duration { return store.now },
		Catalog: catalog.Catalog{Types: []catalog.Type{{Name: "box", Price: 5}}},
	})
	orFatal(t, err)
	_, err = c.launch(&provider.Call{Request: l.request("late"), Expires: store.now + 2*time.Second}, false)
	if len(c.live) > 0 {
		t.Errorf("a machine is billed from 3 s after its launch expired: %v", err)
	}
}

func TestALaunchWhoseHeaderLandsLateIsTakenOutOfTheFile(t *testing.T) {
	dir := t.TempDir()
	store, err := OpenFile(dir)
	orFatal(t, err)
	defer store.Close()
	entries := func() int {
		all, err := ReadLedger(dir)
		orFatal(t, err)
		return len(all)
	}
	l := &lab{T: t, world: virtual.NewWorld(1)}
	c, err := New(l.world.Start(node.Peer{Role: node.Cloud, Name: "cloud"}), Options{
		Listen: "cloud", Store: store, Launcher: l, Clock: func() time.Duration { return time.Duration(entries()) * time.Minute },
		Catalog: catalog.Catalog{Types: []catalog.Type{{Name: "box", Price: 5}}},
	})
	orFatal(t, err)
	_, err = c.launch(&provider.Call{Request: l.request("late"), Expires: 2 * time.Second}, false)
	l.equal([]any{errors.Is(err, ErrExpired), len(c.live), entries()}, []any{true, 0, 0})
}

func TestASteadyClockIsNeverSetBack(t *testing.T) {
	wall, elapsed := time.Hour, time.Duration(0)
	clock := Steady(func() time.Duration { return wall }, func() time.Duration { return elapsed })
	for _, step := range []struct{ wall, elapsed, want time.Duration }{
		{time.Hour, 0, time.Hour},
		{time.Minute, time.Second, time.Hour + time.Second}, // it was set back
		{2 * time.Hour, 2 * time.Second, 2 * time.Hour},     // the host was suspended
	} {
		wall, elapsed = step.wall, step.elapsed
		if clock() != step.want {
			t.Errorf("%+v gave %v", step, clock())
		}
	}
}

func TestALaunchExpiresOnACloudThatRestartedWithItsClockSetBack(t *testing.T) {
	l, store := &lab{T: t, world: virtual.NewWorld(1)}, new(Memory)
	start := func(ahead time.Duration) *virtual.Node {
		n := l.world.Start(node.Peer{Role: node.Cloud, Name: "cloud"})
		_, err := New(n, Options{
			Listen: "cloud", Store: store, Launcher: l, Clock: func() time.Duration { return ahead + l.world.Now() },
			Catalog: catalog.Catalog{Types: []catalog.Type{{Name: "box", Price: 5}}},
		})
		orFatal(t, err)
		return n
	}
	first, caller := start(2*time.Hour), l.world.Start(node.Peer{Role: node.Controller, Name: "c"})
	client := provider.NewClient(caller, "cloud")
	client.Ping(func(error) {})
	l.world.RunFor(time.Second)
	first.Kill()
	l.world.RunFor(time.Second)
	second := start(time.Hour)
	second.Pause()
	client.Launch(l.request("late"), caller.Now()+time.Second, func(provider.Outcome, error) {})
	l.world.RunFor(1500 * time.Millisecond)
	second.Resume()
	l.world.RunFor(time.Second)
	l.equal(len(store.Entries), 0)
}
