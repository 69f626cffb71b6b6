package holdings

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
)

// play has machines answer their orders for some time. fail says how a load ends, or returns nil if it ends well.
func (r *rig) play(length time.Duration, fail func(machine string) *wire.LoadFailure) {
	for end := r.now + length; r.now < end; {
		for _, o := range r.round(time.Second) {
			was, h := r.machines[o.Machine].report, wire.Holdings{Order: o.Order}
			for _, w := range o.Versions {
				if was.Order.Find(w.Key()) != nil {
					h.Held, h.Failed = was.Held, was.Failed
				} else if f := fail(o.Machine); f != nil {
					f.Wanted = w
					h.Failed = append(h.Failed, *f)
				} else {
					h.Held = append(h.Held, wire.Model{Name: w.Name, Version: w.Version})
				}
			}
			r.Hear("d", &config.Summary{Holdings: []config.Holdings{{Machine: o.Machine, Holdings: h}}}, r.now)
			if slices.ContainsFunc(h.Failed, func(f wire.LoadFailure) bool { return f.Crashed }) {
				r.Forget(o.Machine)
				r.attach(o.Machine + "'")
			}
		}
	}
}

func TestAVersionThatCrashesServersIsTriedEverMoreRarely(t *testing.T) {
	r, tries := newRig("a"), 0
	r.play(time.Hour, func(string) *wire.LoadFailure {
		tries++
		return &wire.LoadFailure{Crashed: true}
	})
	if tries != 6 || r.Failure("m/1") == "" { // after 0, 1, 3, 7, 15 and 31 minutes
		t.Errorf("it crashed %d servers in an hour, and its failure is %q", tries, r.Failure("m/1"))
	}
}

func TestAVersionFindsTheFixedServersThatHaveIt(t *testing.T) {
	for _, holder := range []string{"d", "none"} {
		r := newRig("a", "b", "c", "d")
		r.play(10*time.Second, func(machine string) *wire.LoadFailure {
			if machine == holder {
				return nil
			}
			return &wire.LoadFailure{Absent: true}
		})
		if exists := holder != "none"; r.held("m/1") != exists || (r.Failure("m/1") == "") != exists {
			t.Errorf("on %s: held %v, failure %q", holder, r.held("m/1"), r.Failure("m/1"))
		}
	}
}
