package store

import (
	"maps"
	"strings"
)

// SoleConfigs returns those of v.Configs that are for one version on machines that aren't shared, or nil. An open model's only
// entry stands for every version that its servers go through, and has the digests of all.
func SoleConfigs(v *ModelVersion, version string) map[string]string {
	own := maps.Clone(v.Configs)
	maps.DeleteFunc(own, func(scope, _ string) bool { return !strings.HasPrefix(scope, version+" ") })
	if len(own) == 0 {
		return nil
	}
	return own
}
