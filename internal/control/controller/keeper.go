package controller

import (
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/ledger"
	"larkspur/internal/control/provider"
	"larkspur/internal/control/rebuild"
	"larkspur/internal/control/store"
)

// keeper is all that a leader's ledger sees of it. It implements ledger.Keeper.
type keeper struct{ l *leader }

func (k keeper) Saved() ledger.Saved {
	c := &k.l.state.Config
	return ledger.Saved{
		Requests: c.Requests, Counted: c.Counted(), Rebuilding: c.Rebuilding, Whole: c.HoldsWholeBill(), NoOrphans: c.HoldsItsLaunches(),
		Empty: c.Version.Machines == 0, Rated: c.Rating.LimitQPS > 0, Predecessors: c.Predecessors, Debts: c.Debts,
		Founding: c.Founding, First: k.isFirst(),
	}
}

// isFirst reports whether the operator's word that no cluster came before this one counts. After a restore or a majority's restart, the log
// may have lost what the cluster has rented. And the flag may have been left in place since an earlier founding, which the registrars witness.
func (k keeper) isFirst() bool {
	s := &k.l.state
	isFounding := s.Founding && s.CountedEpoch == 0 && !s.Rebuilding && len(s.Eras) == 1
	return k.l.opts.FirstCluster && isFounding && k.l.members.KnowNoOtherCluster()
}

func (k keeper) Spare() catalog.Money          { return k.l.state.Spare() }
func (k keeper) Cutting() bool                 { return k.l.cutting() }
func (k keeper) Wake()                         { k.l.wake() }
func (k keeper) Wants(r provider.Request) bool { return k.l.state.Wants(r) }

func (k keeper) TypeOf(r provider.Request) *catalog.Type {
	return k.l.state.Settings.Catalog.Find(k.l.state.Machine(r.Machines[0].Name).Type)
}

// MayRepeat needs the request's own tag and price. A machine that runs under one of its names shows that it was settled.
func (k keeper) MayRepeat(r provider.Request) bool {
	s, got := &k.l.state, provider.Instance{Type: r.Type}
	if r.Runs != nil {
		got.Runs = r.Runs.ModelID
	}
	t := s.Settings.Catalog.Find(rebuild.TypeOf(&s.Settings, got))
	isOffered := t != nil && t.Price == r.MaxPrice && k.l.fleet.Rents(&s.Settings, t)
	nameTaken := slices.ContainsFunc(r.Machines, func(m provider.Machine) bool { return s.Machine(m.Name).Stage != "" })
	return s.Rebuilding && !s.OwesCut() && len(s.OtherTags) == 0 && isOffered && !nameTaken
}

func (k keeper) Lists(id string) bool {
	_, listed := k.l.state.WithID(id)
	return listed
}

// Owns allows for a cloud on which a name is an ID, so that a machine that is only requested has one too. An instance without
// a token is from before there were requests.
func (k keeper) Owns(got provider.Instance) bool {
	m, listed := k.l.state.WithID(got.ID)
	if !listed {
		return false
	}
	return got.Token == "" || (m.Stage != store.Requested && !k.l.state.IsAsked(m.Name))
}

func (k keeper) Foreign(token string) bool {
	return k.l.state.Foreign(token) && !slices.Contains(k.l.state.Restoration.Inherits, ledger.ClusterOf(token))
}

func (k keeper) Vet(got provider.Instance) bool {
	return k.l.traced(max(k.l.state.Marked(got.Token), k.l.state.Marked(got.Mark)))
}

func (k keeper) Serving() []string {
	for name := range k.l.presence.AllAttached() {
		if m := k.l.state.Machine(name); m.Stage == store.Serving {
			return []string{m.CloudID()}
		}
	}
	return nil
}

func (k keeper) Confirm(done func(leads bool)) {
	k.l.member.Confirm(func(err error) { done(err == nil && !k.l.resigned) })
}

func (k keeper) Changed(id string) bool {
	m, listed := k.l.state.WithID(id)
	if listed {
		k.l.fleet.InstanceChanged(m.Name)
	}
	return listed
}

// callCloud makes every call to the cloud that is due.
func (l *leader) callCloud() {
	if !l.resigned && l.state.Version.Number > 0 {
		l.fleet.ReleaseEvicted(l.env.Now())
		l.fleet.ReleaseStandIns()
		l.ledger.Call()
	}
}
