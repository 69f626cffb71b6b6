package controller_test

import (
	"larkspur/internal/base/input"
	"larkspur/internal/control/controller"
	"larkspur/internal/control/settings"
	"larkspur/internal/control/store"
)

// The reader of files imports this package, so only an outside test can hand it to the others.
func init() {
	controller.ReadManifest = settings.ReadManifest
	controller.ReadFirst = func(f input.File) (store.Settings, error) {
		var s settings.Cluster
		if err := input.ReadYAML(f, s.ReadValue); err != nil {
			return store.Settings{}, err
		}
		return s.FirstVersion("pack", nil), nil
	}
}
