package settings

import (
	"larkspur/internal/base/input"
	"larkspur/internal/control/manifest"
)

// ReadManifest reads a settings file that is to be applied. It describes the cluster that the file would found, so the two uses of
// a file can't part.
func ReadManifest(f input.File) (*manifest.Cluster, error) {
	s := &Cluster{running: true}
	if err := input.ReadYAML(f, s.ReadValue); err != nil {
		return nil, err
	}
	return new(s.FirstVersion("", nil)).Describe(), nil
}
