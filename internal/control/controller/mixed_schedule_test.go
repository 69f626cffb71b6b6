package controller

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/store"
	"larkspur/lab/cloud"
	"larkspur/lab/cut"
	"larkspur/lab/long"
)

var (
	mixtures     = flag.Int("mixtures", 12, "how many random schedules of edits and restores to play")
	firstMixture = flag.Uint64("first-mixture", 0, "the seed of the first")
)

// mixture is a random schedule of every kind of edit, with restores of any backup. The rig checks the budget and the versions throughout.
type mixture struct {
	*rig
	draw    *rand.Rand
	log     func(...any)
	backups [][]byte
	disks   [][3]consensus.MemoryDisk // as they were at each backup
	// What the operator has last said, for as long as some informant can have known it.
	budget  catalog.Money
	revoked []string // tokens
	tokens  int
}

func TestEditsOfEveryKindMixWithRestores(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for seed := *firstMixture; seed < *firstMixture+uint64(*mixtures); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newMixture(t, seed)
			for range 4 {
				for range 1 + m.draw.IntN(5) {
					m.backUp()
					m.edit()
					m.RunFor(pick(m.draw, 300*time.Millisecond, 2*time.Second, 15*time.Second, 15*time.Second))
				}
				m.restoreAny()
			}
			m.expectToEndServing()
		})
	}
}

func pick[T any](draw *rand.Rand, from ...T) T { return from[draw.IntN(len(from))] }

func newMixture(t *testing.T, seed uint64) *mixture {
	draw := rand.New(rand.NewPCG(seed, 2))
	s, err := ReadFirst([]settingsFile{plainFile, modelsFile, sharedFile}[seed%3].open())
	if err != nil {
		t.Fatal(err)
	}
	habits := pick(draw, nil, &cloud.Habits{ListLag: 5 * time.Second}, &cloud.Habits{ListLag: 3 * time.Second, MinimumBill: 20 * time.Second, LateShare: 0.1, LateBy: 2 * time.Second})
	r := newRigOn(t, seed, withoutReserve(s), habits, func(r *rig) { r.sold, r.dawn, r.restoresCuts = &s.Describe().Catalog, 1<<40, true })
	r.await("the first pool", time.Minute, r.steady)
	return &mixture{rig: r, draw: draw, log: t.Log, budget: s.Budget}
}

func (m *mixture) backUp() {
	m.backups = append(m.backups, m.leader().Snapshot())
	m.disks = append(m.disks, [3]consensus.MemoryDisk{*m.rig.disks[0].Copy(), *m.rig.disks[1].Copy(), *m.rig.disks[2].Copy()})
}

// edit makes one edit, which the state may well refuse.
func (m *mixture) edit() {
	draw, s := m.draw, m.saved()
	model := pick(draw, s.Models...).Name
	if model == "" {
		model = catalog.FirstModel.Model
	}
	version := fmt.Sprint(model, "/", pick(draw, "1", "v1", "2", "3"))
	added := canaryOf(pick(draw, "ads/1", "ads/2", "feed/1"), 0, 0)
	added.DemandQPS, added.Rollout.MemoryGB = new(100.0), float64(sets.OneIf(s.SharesMachines))
	offered := *m.sold
	offered.Types = slices.Clone(pick(draw, offered.Types, offered.Types[:1], offered.Types[1:]))
	tenant := pick(draw, "web", "bulk", "app")
	m.tokens++
	e := pick(draw,
		canaryOf(version, 0, 0), canaryOf(version, 0, 0), canaryOf(version, 0, 0), canaryOf(version, whole/10, 5*time.Second), shareOf(version, 30), added, added,
		edits.Edit{Rollback: &edits.RollbackEdit{Model: model, Now: draw.IntN(2) == 0}}, edits.Edit{Retire: pick(draw, model, version)},
		edits.Edit{Budget: new(catalog.Money(60+draw.IntN(60)) * catalog.Dollar)}, edits.Edit{Model: pick(draw, "", model), DemandQPS: new(float64(100 + draw.IntN(500)))},
		edits.Edit{Catalog: &offered}, edits.Edit{Drain: pick(draw, append(sets.Sorted(m.live), "none")...)},
		edits.Edit{Tenant: &edits.TenantEdit{Name: tenant, Add: s.Tenants.Index(tenant) < 0, TokenHash: tokenHash(m.tokens)}},
		edits.Edit{Tenant: &edits.TenantEdit{Name: tenant, Revoke: true}}, m.applying(sharedFile))
	tenants, budget := s.Tenants, s.Budget
	if _, err := m.try(e, false); err != nil {
		return
	}
	if e.Budget != nil || m.saved().Budget != budget {
		m.budget = m.saved().Budget
	}
	for _, x := range tenants {
		if x.TokenHash != "" && !honours(m.saved().Tenants, x.TokenHash) {
			m.revoked = append(m.revoked, x.TokenHash)
		}
	}
}

// restoreAny restores any backup, and checks that it keeps the limits, and every model that it should.
func (m *mixture) restoreAny() {
	var served []string
	for _, model := range m.saved().Models {
		if m.modelRating(model.Name) > 0 {
			served = append(served, model.Name)
		}
	}
	from, who := m.draw.IntN(len(m.backups)), pick(m.draw, ownFolder, anotherFolder, aDispatcher, aDispatcher, noInformant)
	late, oldDisk := who == aDispatcher && m.draw.IntN(2) == 0, m.draw.IntN(2) == 0
	m.log(m.Now(), "backup", from, "is restored with", who, "late:", late, "an old disk:", oldDisk)
	if m.draw.IntN(3) == 0 && m.steady() { // so that no replacement has room
		m.budget = m.latest().Spend
		m.change(edits.Edit{Budget: new(m.budget)})
	}
	m.change(edits.Edit{InTime: new(0.99)}) // a follower's disk learns of a commit only with the next
	m.RunFor(100 * time.Millisecond)
	cost := m.maxBill()
	if late {
		m.dispatchers[0].node.Cut(cut.Rule{})
	}
	m.restoreWith(who, m.backups[from])
	if oldDisk {
		m.nodes[1].Kill()
		m.rig.disks[1] = *new(pick(m.draw, m.disks...)[1]).Copy()
		m.start(1)
	}
	if m.draw.IntN(3) == 0 {
		m.leader()
		m.RunFor(time.Duration(m.draw.IntN(1000)) * time.Millisecond)
		m.leader().member.Yield()
	}
	if late {
		m.RunFor(8 * time.Second)
		m.dispatchers[0].node.Heal(0)
	}
	m.RunFor(10 * time.Second)
	if m.habits != nil {
		m.RunFor(m.habits.ListLag + m.habits.LateBy)
	}
	s := m.saved()
	if who == noInformant {
		m.budget, m.revoked = catalog.Money(1000)*catalog.Dollar, nil
	}
	revived := slices.ContainsFunc(m.revoked, func(token string) bool { return honours(s.Tenants, token) })
	m.expect(s.Budget <= m.budget && !revived, "the budget is %d, and the tenants are %+v", s.Budget, s.Tenants)
	if s.Budget < cost { // so it may buy none of a model's machines
		served = nil
	}
	for range pick(m.draw, 1, 30) {
		m.must(m.saved().Check())
		for _, name := range served {
			if kept := m.saved().Model(name); kept != nil && !kept.Heaviest().Retired {
				m.expect(m.modelRating(name) > 0, "%s is rated at 0", name)
			}
		}
		m.RunFor(time.Second)
	}
}

func (m *mixture) expectToEndServing() {
	m.change(edits.Edit{Budget: &m.initial.Budget})
	m.await("every model's goals and demand", 5*time.Minute, func() bool {
		c := m.leader().Config()
		return m.steady() && !c.Rebuilding && !c.Gathering && len(c.Debts)+len(c.Strays()) == 0 && !slices.ContainsFunc(c.Settings.Models, func(x store.Model) bool {
			return x.Rollout.Active() || x.Heaviest().Retired || c.ModelRating(&x) < (1-2*ratingSlack)*c.Settings.TrafficOf(&x).DemandQPS
		})
	})
}
