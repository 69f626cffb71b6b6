package store

import (
	"cmp"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/members"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/reserve"
	"larkspur/internal/control/rollout"
)

// AddRetiring lists a type whose machines may go on serving, and of which no more are rented.
func (s *Settings) AddRetiring(t catalog.Type) {
	s.Catalog.SetTypes(catalog.TagOf(t.Name), append(s.Catalog.TypesOf(catalog.TagOf(t.Name)), t))
	s.Retiring = append(slices.Clip(s.Retiring), t.Name)
}

// Settings are what a cluster is asked to do. Their slices and maps are never changed in place.
type Settings struct {
	// Name is the founding file's, if the release that founded the cluster kept it.
	Name string `json:"name,omitempty"`
	// Budget is the most that all the pools together may cost for an hour.
	Budget catalog.Money `json:"budget"`
	// Catalog has every pool's types, each under its pool's tag.
	Catalog catalog.Catalog `json:"catalog"`
	// Traffic is the default model's, or the one pool's if the models share machines.
	Traffic
	// Policy names the dispatchers' matching policy. The ratings are rehearsed with the same one.
	Policy string `json:"policy"`
	// Protocol is how most queries arrive, which decides what a dispatcher is assumed to carry.
	Protocol catalog.Protocol `json:"protocol,omitempty"`
	// InTime is the share of queries in time to aim for, or 0 for the default. Read it with InTimeTarget.
	InTime float64 `json:"in_time,omitempty"`
	// Pool, if set, is rented instead of the planner's choice.
	Pool       plan.Pool     `json:"pool,omitempty"`
	Registrars []string      `json:"registrars"` // addresses
	Members    members.State `json:"members,omitzero"`
	// Speeds holds the measured capacity of each type that differs from its profile, as a multiple of it.
	Speeds map[string]float64 `json:"speeds,omitempty"`
	// Corrections holds the measured times of each type whose profile has the wrong shape. Its speed is then a multiple of those.
	Corrections map[string]catalog.Correction `json:"corrections,omitempty"`
	// ClientZones has the share of the load that each zone is rented for. It starts as declared, and then follows what the leader measures.
	ClientZones catalog.ZoneShares `json:"client_zones,omitempty"`
	// InsureZone is as in plan.Request.
	InsureZone bool `json:"insure_zone,omitempty"`
	// Retiring names the types that the operator's catalog lacks, and that Catalog keeps until their machines have gone.
	Retiring []string `json:"retiring,omitempty"`
	// DroppedPrices has the last price of each uncapped offer that has left the catalog, in case a restore brings it back.
	DroppedPrices map[string]catalog.Money `json:"dropped_prices,omitempty"`
	// UnlistedRollbacks has the versions that were taken back, of models that Models no longer lists. The oldest is first.
	UnlistedRollbacks []catalog.ModelID `json:"unlisted_rollbacks,omitempty"`
	// UnlistedConfigs has the digests of versions that have left the list, the oldest first. See unlisted.go.
	UnlistedConfigs []unlistedConfigs `json:"unlisted_configs,omitempty"`
	// Served has the versions that have answered an open model's callers. See served.go.
	Served served `json:"served,omitzero"`
	// RealModel says that a real model has joined or been described, or that nobody asked for a simulation. So no
	// simulated machine is rented, rated or given batches.
	RealModel bool           `json:"real_model,omitempty"`
	Tenants   config.Tenants `json:"tenants,omitempty"`
	// Revision is that of the file that was applied last. See package edits.
	Revision uint64 `json:"revision,omitempty"`
	// Vacating names the machines that an operator has drained, and that serve until others have taken their place.
	Vacating []string `json:"vacating,omitempty"`
	// SharedQPS is the demand that the models with a Share have in common. See shares.go.
	SharedQPS float64 `json:"shared_qps,omitempty"`
	// SharesMachines says that all the models are on one pool. See sharing.go.
	SharesMachines bool `json:"shares_machines,omitempty"`
	// Models has the default model first. First settings may list none, and then get an open one. See models.go.
	Models []Model `json:"models,omitempty"`
	// Pipelines name only listed models. See pipelines.go.
	Pipelines []Pipeline `json:"pipelines,omitempty"`
}

// MemberLists returns the part of the settings that package members works on.
func (s *Settings) MemberLists() members.Lists {
	return members.Lists{Registrars: s.Registrars, State: s.Members}
}

func (s *Settings) SetMemberLists(l members.Lists) { s.Registrars, s.Members = l.Registrars, l.State }

// Listed returns first settings with their list of models. If they name none, that has one open model.
func (s Settings) Listed() Settings {
	if len(s.Models) == 0 {
		s.Models = []Model{rollout.NewOpen("", &s.Catalog)}
	}
	return s
}

// EndSimulation ends the use of simulated machines, for good. Their scores are made up, so they can't stand in for a real model.
// It marks the catalog as real too, which is what an export shows and the planner reads.
func (d *Draft) EndSimulation(why string) {
	if s := d.Settings(); s.RealModel && s.Catalog.Real {
		return
	}
	s := d.EditSettings()
	s.RealModel, s.Catalog.Real = true, true
	d.Note("%s, so simulated machines are no longer used", why)
	for _, m := range d.Find(func(m Machine) bool { return m.InPool() && !m.Leaving() && d.Settings().simulates(m.Type) }) {
		d.Move(m, Draining, "simulated")
	}
}

// simulates reports whether a type's rented machines are simulated, as they are unless it says where their model is.
func (s *Settings) simulates(machineType string) bool {
	t := s.Catalog.Find(machineType)
	return t == nil || !t.HasServer()
}

// OpenTo reports whether the cluster takes any version of a model.
func (s *Settings) OpenTo(model string) bool {
	m := s.Model("")
	return m.Open() && model == cmp.Or(m.Name, s.Catalog.First().Model)
}

// InTimeTarget returns the share of queries in time that the reserve aims for.
func (s *Settings) InTimeTarget() float64 { return s.AsPool().InTimeTarget() }

// ReserveState returns the default model's reserve.
func (s *Settings) ReserveState() reserve.State { return s.AsPool().ReserveState() }
