package admin

import (
	"maps"
	"math"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/telemetry"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/metrics"
	"larkspur/internal/control/store"
)

// shownVersions is how many versions go with a status that has its history.
const shownVersions = 50

func (s *Service) self() telemetry.Controller {
	m := s.Status()
	return telemetry.Controller{Name: s.env.Self().Name, Term: m.Term, Leading: m.Leading, Recovering: m.Recovering, Leaderless: m.Leader == consensus.NoLeader}
}

func (s *Service) status(withHistory bool) telemetry.Status {
	s.meter.Advance(s.env.Now())
	c, live, history := s.Config(), s.Status(), s.meter.History(s.env.Now())
	wanted := s.Wanted()
	copies, memory := s.Copies()
	types := s.types(wanted.Machines)
	status := telemetry.Status{
		Controller: s.self(), Version: c.Version.Number, Hash: c.Version.Hash, Policy: c.Settings.Policy, Ready: live.Ready,
		BudgetUSD: c.Version.Budget.USD(), CommittedUSD: c.Version.Spend.USD(),
		LedgerUSD: live.LedgerRate.USD(), CloudAnswers: live.CloudAnswers, CutPending: s.CutPending(), RestoreUnconfirmed: live.Unconfirmed,
		LimitsUnwitnessed: live.Unwitnessed,
		PredecessorsUSD:   c.Predecessors.Bill.USD(), Predecessors: c.Predecessors.Clusters,
		DemandQPS: c.Settings.Demand(), AutoDemand: c.Settings.Auto, RatedQPS: c.Rating.QPS, Workloads: workloads(&c.Settings),
		Reserve: describeReserve(&c.Settings), Protocol: c.Settings.Protocol.String(), MachinesRatedQPS: c.Rating.MachinesQPS,
		Traffic: history[len(history)-1], Types: types, WantedDispatchers: wanted.Dispatchers, Dispatchers: []telemetry.Dispatcher{},
		Forecast: s.forecast(), Floors: s.floors(),
		Models: s.models(types, copies), Pipelines: s.pipelines(), Memory: memory, OtherConfigs: s.otherConfigs(),
		Recent: s.meter.Recent(), Workers: s.workers(telemetry.WorkerFilter{Troubled: true, Limit: maxTroubled}),
	}
	m := s.members()
	status.Controllers, status.Registrars, status.MembersChange = m.Controllers, m.Registrars, m.Change
	if driver := s.Members(); driver != nil {
		status.RegistrarsRoomQPS = math.Ceil(driver.Room())
	}
	status.RegistrarsLimitRating = c.Rating.RegistrarsQPS > 0
	if left := live.CountsIn; left != nil {
		status.CountsInSeconds = new(math.Ceil(left.Seconds()))
	}
	for _, d := range c.Membership.Dispatchers {
		status.Dispatchers = append(status.Dispatchers,
			telemetry.Dispatcher{Name: d.Name, Addr: d.Addr, HTTP: d.HTTP, GRPC: d.GRPC, Cell: s.meter.Cell(d.Name)})
	}
	status.AllIn, status.WantedDispatcherCores = s.allIn(&status), s.Cores().Dispatcher
	status.Tenants = s.meter.Tenants(c.Settings.Tenants, status.AllIn.MachinesUSD)
	status.Zones, status.InsureZone = s.zones(), c.Settings.InsureZone
	if withHistory {
		versions := s.versions()
		status.History, status.Versions = history, versions[max(0, len(versions)-shownVersions):]
	}
	return status
}

func describeReserve(s *store.Settings) telemetry.Reserve {
	state := s.ReserveState()
	return telemetry.Reserve{InTimeTarget: s.InTimeTarget(), Share: state.Share, State: string(state.Phase), IncurableShare: state.Incurable}
}

// types lists the catalog's types, then any others whose machines are still draining.
func (s *Service) types(wanted map[string]int) []telemetry.Type {
	known, counts := &s.Config().Settings.Catalog, s.Config().Counts()
	names, own, runs := known.TypeNames(), s.OwnMachines(), s.versionsByTag()
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		if known.Find(name) == nil {
			names = append(names, name)
		}
	}
	work := s.meter.Work()
	types := make([]telemetry.Type, len(names))
	for i, name := range names {
		n := counts[name]
		types[i] = telemetry.Type{
			Name: name, Work: work[name],
			Machines: n[store.Requested] + n[store.Booting] + n[store.Serving] + n[store.Warned] + n[store.Draining],
			Booting:  n[store.Requested] + n[store.Booting], Warned: n[store.Warned], Draining: n[store.Draining] + n[store.Evicted],
		}
		id := runs[catalog.TagOf(name)]
		types[i].Model, types[i].Version, types[i].Own = id.Model, id.Version, own[name]
		if n, planned := wanted[name]; planned {
			types[i].Wanted = &n
		}
		if t := known.Find(name); t != nil {
			types[i].PriceUSD = t.Price.USD()
			if inUse := s.Config().Settings.Corrected(t); inUse.Learned {
				types[i].MeasuredTimes = inUse.TimesText()
			}
		}
	}
	return types
}

// versionsByTag returns the named versions that have machines of their own.
func (s *Service) versionsByTag() map[string]catalog.ModelID {
	ids, settings := map[string]catalog.ModelID{}, &s.Config().Settings
	for i := range settings.Models {
		if m := &settings.Models[i]; !m.Open() && !settings.SharesMachines {
			for _, v := range m.Versions {
				ids[v.Tag] = catalog.ModelID{Model: m.Name, Version: v.Version}
			}
		}
	}
	return ids
}

func (s *Service) versions() []telemetry.Version {
	var versions []telemetry.Version
	for _, v := range s.History() {
		versions = append(versions, brief(v))
	}
	return versions
}

func brief(v store.Version) telemetry.Version {
	return telemetry.Version{
		Version: v.Number, Hash: v.Hash, Reason: v.Reason, Machines: v.Machines,
		Limits: telemetry.Limits{RatedQPS: v.RatedQPS, BudgetUSD: v.Budget.USD(), CommittedUSD: v.Spend.USD()},
	}
}

func (s *Service) machines() []Machine {
	machines := []Machine{}
	for _, m := range s.Config().Pool() {
		machines = append(machines, Machine{Name: m.Name, Type: m.Type, State: string(m.Stage), PriceUSD: m.Price.USD()})
	}
	return machines
}

func (s *Service) reading() metrics.Reading {
	return metrics.Reading{Status: s.status(false), Totals: s.meter.Totals()}
}
