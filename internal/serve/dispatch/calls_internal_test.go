package dispatch

import "larkspur/internal/base/config"

// ListMachines returns the machines as a full summary has them.
func (d *Dispatcher) ListMachines() []config.Machine { return d.summarize(true).Machines }
