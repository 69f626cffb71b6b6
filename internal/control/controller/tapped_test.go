package controller

import (
	"strings"
	"time"

	"larkspur/internal/control/provider"
)

type (
	rentDone = func(provider.Outcome, error)
	rentCall = func(done rentDone)
)

// tapped puts the rig's around function around each launch. It also gives instances IDs that differ from their
// machines' names, as a real cloud does and the simulated one doesn't.
type tapped struct {
	provider.Provider
	rig   *rig
	index int
}

const idPrefix = "i-"

func prefixed(instances []provider.Instance) {
	for i := range instances {
		if instances[i].Token != "" { // an earlier release knew each machine by its name
			instances[i].ID = idPrefix + instances[i].ID
		}
	}
}

func prefixing(done rentDone) rentDone {
	return func(o provider.Outcome, err error) { prefixed(o.Instances); done(o, err) }
}

func (p tapped) Launch(r provider.Request, expires time.Duration, done rentDone) {
	rent := func(done rentDone) { p.Provider.Launch(r, expires, prefixing(done)) }
	if p.rig.around == nil {
		rent(done)
		return
	}
	p.rig.around(p.index, rent, done)
}

func (p tapped) Withdraw(r provider.Request, done rentDone) { p.Provider.Withdraw(r, prefixing(done)) }

func (p tapped) List(page string, done func(provider.Page, error)) {
	p.Provider.List(page, func(got provider.Page, err error) { prefixed(got.Instances); done(got, err) })
}

func (p tapped) Release(ids []string, done func([]string, error)) {
	var names []string
	for _, id := range ids {
		name, isID := strings.CutPrefix(id, idPrefix)
		p.rig.expect(isID, "%s was released by its name", id)
		names = append(names, name)
	}
	p.Provider.Release(names, func(ended []string, err error) {
		for i := range ended {
			ended[i] = idPrefix + ended[i]
		}
		done(ended, err)
	})
}

func (p tapped) Watch(notice func(provider.Notice)) {
	if notice == nil {
		p.Provider.Watch(nil)
		return
	}
	p.Provider.Watch(func(n provider.Notice) { notice(provider.Notice{ID: idPrefix + n.ID, Left: n.Left}) })
}
