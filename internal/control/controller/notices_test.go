package controller

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/control/provider"
	"larkspur/internal/control/store"
)

// alarmist is a cloud that gives notices which it doesn't carry out.
type alarmist struct {
	provider.Provider
	notify *func(provider.Notice)
}

func (a alarmist) Watch(notice func(provider.Notice)) {
	if notice != nil {
		*a.notify = notice
	}
	a.Provider.Watch(notice)
}

func expectReplacedAfterAFalseNotice(t *testing.T, s store.Settings, left time.Duration) {
	t.Helper()
	var notify func(provider.Notice)
	r := newRigOn(t, 1, s, nil, func(r *rig) {
		r.wrap = func(_ node.Env, p provider.Provider) provider.Provider { return alarmist{p, &notify} }
	})
	r.await("the first pool", time.Minute, r.steady)
	rated, warned := r.latest().RatedQPS, r.rented("cheap")[:2]
	for _, name := range warned {
		notify(provider.Notice{ID: idPrefix + name, Left: left})
	}
	r.await("the replacements", time.Minute, func() bool {
		stays := func(name string) bool { return slices.Contains(warned, name) }
		return r.steady() && r.latest().RatedQPS >= rated && !slices.ContainsFunc(r.rented("cheap"), stays)
	})
}

func TestAMachineThatOutlivesItsNoticeMakesWayOnAFullBudget(t *testing.T) {
	expectReplacedAfterAFalseNotice(t, quick(6, 500), 10*time.Second)
}

func TestAFixedPoolReleasesWarnedMachinesOnceTheyAreReplaced(t *testing.T) {
	s := quick(100, 0)
	s.Pool = map[string]int{"cheap": 6}
	expectReplacedAfterAFalseNotice(t, s, time.Hour)
}
