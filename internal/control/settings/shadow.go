package settings

import (
	"slices"

	"larkspur/internal/base/input"
	"larkspur/internal/control/manifest"
)

const notOnSharedMachines = "can't be used where models share machines, since a version that crashed there would take callers' queries down with it"

func isShadow(v manifest.Version) bool { return v.Shadow > 0 }
func hasShadow(m manifest.Model) bool  { return slices.ContainsFunc(m.Versions, isShadow) }

// readShadow reads a version's share of copies. The version has that weight, and comes after the others.
func readShadow(v input.Value, weight int, others []manifest.Version, shared bool) float64 {
	if !v.Given() {
		return 0
	}
	share := v.Float(0, 1)
	switch i := slices.IndexFunc(others, isShadow); {
	case share == 0:
	case shared:
		v.Failf(notOnSharedMachines)
	case weight > 0:
		v.Failf("is for a version with no share of the shoppers, and the model's version gives this one some: take shadow out to roll it out")
	case i >= 0:
		v.Failf("a model may have one shadow version, and %s is one already", others[i].Name)
	}
	return share
}

// readAgreement reads what a model's canaries are held to. It follows the model's canary and size.
func readAgreement(model input.Value, m *manifest.Model) {
	v := model.Get("least_agreement")
	if !v.Given() {
		return
	}
	m.LeastAgreement = v.Float(0, 1)
	switch {
	case m.LeastAgreement == 0:
	case m.MemoryGB > 0:
		v.Failf(notOnSharedMachines)
	case m.Canary != nil && *m.Canary == 0:
		v.Failf("is what a canary is held to, and with canary: 0 there is none")
	}
}
