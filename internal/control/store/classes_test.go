package store

import (
	"reflect"
	"strings"
	"testing"
)

// The classes of the saved fields, which facts.go explains. A name covers all that is below it. So a new field of a struct that
// has several classes, or that a restore treats field by field, needs a word here, and a rule if it is a fact.
const (
	// intent comes from the backup.
	intent = `
		Settings.Budget Settings.Catalog Settings.Policy Settings.Protocol Settings.InTime Settings.Pool Settings.InsureZone
		Settings.Tenants Settings.Revision Settings.Vacating Settings.SharedQPS Settings.SharesMachines Settings.Traffic Settings.Pipelines
		Model.Aliases Model.Features Model.Bytes Model.Traffic Model.Rollout Model.Share Model.GivenShare Model.MinZones
		Model.Control Model.Seed Model.Salt Model.Proven Model.Canary Model.Bake Settings.Name
		Version.Tag Version.Goal Version.Before Version.PlacesBefore Version.PlacesSettled Version.DemandQPS Version.MemoryGB
		Version.Bytes Version.Settings Version.Profiled Version.ByName Version.Dark Version.Retired
		Version.Shadow Version.WasShadow Version.Features Model.LeastAgreement Model.HadOthers
		State.Controllers State.NextControllers restoration.GivenRegistrars annals.Applied`

	// observations are made again by the restored leader.
	observations = `
		snapshot.Machines Config.Rating Config.Membership Config.Retired Config.Cutoff Config.CountedEpoch Config.Orphaned
		Predecessors.Clusters Predecessors.Bill
		Settings.Speeds Settings.Corrections Settings.ClientZones Settings.Retiring Model.HeldFeatures Model.Unshared Model.HoldQPS Model.Spread
		Version.Version Version.Weight Version.Places Version.Ahead Version.Cost Version.Unconfirmed
		State.PastMemberships State.Unidentified annals.Learnt annals.Waits`

	// bookkeeping describes the log and its restores, and nothing outside them.
	bookkeeping = `
		snapshot.Format snapshot.Patch Config.Founding Config.Rebuilding Config.Gathering Config.CutUnmet Config.CutFrom annals.Successions State.ByRestore State.SilentStopped State.Reidentified
		annals.History annals.Edits annals.SetIn annals.Restored annals.Loss annals.Key annals.Tightened annals.Witnessed
		restoration.Epoch restoration.Version restoration.Unheard restoration.Restores restoration.Replaces restoration.Unnamed
		restoration.Source restoration.Informed restoration.Restarted restoration.Commanded restoration.Doubted restoration.KnownUpTo restoration.SureUpTo restoration.UnsureUpTo restoration.Fallback`
)

// facts gives, for each, the field of a legacy that tells a restore of it. uplink.Used has the versions' numbers, and the digests.
var facts = map[string]string{
	"Version.Configs": "", "Settings.UnlistedConfigs": "UnlistedConfigs",
	"Config.Lineage": "", "Config.Version": "", "annals.Eras": "Eras", "restoration.Heard": "Eras", "restoration.Billed": "Eras",
	"Config.Limits": "Limits", "Config.Tag": "Tags", "Config.OtherTags": "Tags", "Config.Requests": "Debts", "Config.Debts": "Debts",
	"Predecessors.Later": "Later", "restoration.Inherits": "Inherits", "Settings.RealModel": "RealModel", "Model.Name": "DefaultModel",
	"Settings.Registrars": "Registrars", "State.Handover": "Registrars", "State.PastRegistrars": "Registrars", "State.Dismissed": "Registrars",
	"restoration.Lineup": "Registrars", "restoration.Voters": "Registrars", "State.Succession": "Generation", "Model.TakenBack": "TakenBack", "Model.Ended": "Ended",
	"Settings.Served": "Served", "Settings.DroppedPrices": "Prices", "Settings.UnlistedRollbacks": "TakenBack", "restoration.Unconfirmed": "Unconfirmed",
	"restoration.Drains": "Drained", "restoration.RegistrarsRan": "RegistrarsRan",
}

func TestEverySavedFieldHasAClass(t *testing.T) {
	found := map[string]bool{}
	for _, name := range strings.Fields(intent + observations + bookkeeping) {
		found[name] = false
	}
	for name, carrier := range facts {
		found[name] = false
		if _, ok := reflect.TypeFor[legacy]().FieldByName(carrier); !ok && carrier != "" {
			t.Errorf("no informant can tell of %s, since a legacy has no %s", name, carrier)
		}
	}
	var walk func(reflect.Type)
	walk = func(of reflect.Type) {
		for f := range of.Fields() {
			name, inner := of.Name()+"."+f.Name, f.Type
			if inner.Kind() == reflect.Slice {
				inner = inner.Elem()
			}
			switch _, classed := found[name]; {
			case !f.IsExported() && !f.Anonymous:
			case classed:
				found[name] = true
			case inner.Kind() == reflect.Struct && strings.HasPrefix(inner.PkgPath(), "larkspur"):
				walk(inner)
			default:
				t.Errorf("%s is saved, and has no class: say here what a restore does with it", name)
			}
		}
	}
	walk(reflect.TypeFor[snapshot]())
	for name, is := range found {
		if !is {
			t.Errorf("%s is no longer saved", name)
		}
	}
}
