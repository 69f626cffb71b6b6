package dispatch

import (
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
)

// namedBy returns the model as an answer names it. A version that nobody has vouched for still has a name inside the cluster, by
// which its machines are listed and rated, but no answer claims that name.
func (v *version) namedBy(n wire.Naming) *wire.Model {
	if n == wire.Named {
		return &v.model
	}
	unknown := v.model
	unknown.Version, unknown.AnyInputs = wire.UnknownVersion, tensor.SignatureOf(&v.model).TakesAnyInputs()
	return &unknown
}
