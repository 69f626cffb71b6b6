package config

import (
	"maps"

	"larkspur/internal/base/wire"
)

// ModelConfigs has the ModelVersion.Configs of all of each model's versions, by the model's name.
type ModelConfigs map[string]map[string]wire.Digests

// Add puts one version's digests in. Like append, it may change c, which may be nil.
func (c ModelConfigs) Add(model string, configs map[string]wire.Digests) ModelConfigs {
	if len(configs) == 0 {
		return c
	}
	if c == nil {
		c = ModelConfigs{}
	}
	if c[model] == nil {
		c[model] = map[string]wire.Digests{}
	}
	maps.Copy(c[model], configs)
	return c
}
