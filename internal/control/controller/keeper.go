package controller

import (
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/ledger"
	"larkspur/internal/control/provider"
)

// keeper is all that a leader's ledger sees of it. It implements ledger.Keeper.
type keeper struct{ l *leader }

func (k keeper) Saved() ledger.Saved {
	c := &k.l.state.Config
	return ledger.Saved{
		Requests: c.Requests, Counted: c.Counted(), Rebuilding: c.Rebuilding, Whole: c.whole(),
		Empty: c.Version.Machines == 0, Rated: c.Rating.LimitQPS > 0, Predecessors: c.Predecessors,
	}
}

func (k keeper) Spare() catalog.Money          { return k.l.state.spare() }
func (k keeper) Cutting() bool                 { return k.l.cutting() }
func (k keeper) Wake()                         { k.l.wake() }
func (k keeper) Wants(r provider.Request) bool { return k.l.state.wants(r) }

func (k keeper) TypeOf(r provider.Request) *catalog.Type {
	return k.l.state.Settings.Catalog.Find(k.l.state.machines[r.Machines[0].Name].Type)
}

func (k keeper) Lists(id string) bool {
	_, listed := k.l.state.withID(id)
	return listed
}

// Owns allows for a cloud on which a name is an ID, so that a machine that is only requested has one too. An instance without
// a token is from before there were requests.
func (k keeper) Owns(got provider.Instance) bool {
	m, listed := k.l.state.withID(got.ID)
	return listed && (got.Token == "" || (m.Stage != Requested && !k.l.state.isAsked(m.Name)))
}

func (k keeper) Foreign(token string) bool {
	return k.l.state.foreign(token) && !slices.Contains(k.l.state.Restoration.Inherits, ledger.ClusterOf(token))
}

func (k keeper) Vet(got provider.Instance) bool {
	return k.l.traced(max(k.l.state.marked(got.Token), k.l.state.marked(got.Mark)))
}

func (k keeper) Serving() []string {
	for name := range k.l.health.attachments {
		if m := k.l.state.machines[name]; m.Stage == Serving {
			return []string{m.id()}
		}
	}
	return nil
}

func (k keeper) Confirm(done func(leads bool)) {
	k.l.member.Confirm(func(err error) { done(err == nil && !k.l.resigned) })
}

func (k keeper) Changed(id string) bool {
	m, listed := k.l.state.withID(id)
	if listed {
		k.l.news[m.Name] = struct{}{}
	}
	return listed
}

// callCloud makes every call to the cloud that is due.
func (l *leader) callCloud() {
	if !l.resigned && l.state.Version.Number > 0 {
		l.releaseEvicted(l.env.Now())
		l.ledger.Call()
	}
}

// cloudAnswers reports whether some call to the cloud has lately succeeded, or been throttled.
func (l *leader) cloudAnswers() bool { return l.ledger.Answers() }

// ended reports whether the cloud has said that a machine has ended.
func (l *leader) ended(m Machine) bool { return l.ledger.Ended(m.id()) }

// sells reports whether the cloud has such a type. Until it has said, the saved catalog is believed.
func (l *leader) sells(machineType *catalog.Type) bool {
	if terms := l.ledger.Terms(); terms != nil {
		return terms.Sells(machineType)
	}
	known := func(t catalog.Type) bool { return plainType(t.Name) == plainType(machineType.Name) }
	return l.opts.Provider != nil && slices.ContainsFunc(l.state.Settings.Catalog.Types, known)
}
