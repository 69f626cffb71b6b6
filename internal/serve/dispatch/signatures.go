package dispatch

import "larkspur/internal/base/wire"

// knownModels returns the versions that a query of this cell can be scored by, here or in a cell that it is passed to.
// Unlike those in replies, they have their signatures.
func (d *Dispatcher) knownModels() (models []wire.Model) {
	for _, v := range d.policy.list {
		models = append(models, v.model)
	}
	if d.relay.router != nil {
		for _, elsewhere := range d.relay.router.Models() {
			models = append(models, elsewhere...)
		}
	}
	return models
}
