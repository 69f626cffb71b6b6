package dispatch

import (
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
)

// namedBy returns the model as an answer names it. A version that nobody has vouched for still has a name inside the cluster, by
// which its machines are listed and rated, but no answer claims that name.
func (v *version) namedBy(n wire.Naming) *wire.Model {
	if n == wire.Named && v.model.OtherConfig == "" {
		return &v.model
	}
	unknown := v.model
	unknown.Version, unknown.AnyInputs = wire.UnknownVersion, tensor.SignatureOf(&v.model).TakesAnyInputs()
	return &unknown
}

// nameAnswer notes the model of a part of the query's answer. If one part names no version, the answer names none.
func (q *query) nameAnswer(first bool, model *wire.Model) {
	if first || model.Version == wire.UnknownVersion {
		q.model = model
	}
}
