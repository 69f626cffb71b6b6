package main

import (
	"os"
	"strconv"

	"larkspur/internal/control/settings"
)

// simulateFlag asks for simulated machines. Their scores are made up, and a caller can't tell them from a model's, so a
// cluster has none unless someone asks. See journal/simulation-on-request.md.
type simulateFlag struct {
	Simulate bool `env:"LARKSPUR_SIMULATE" help:"Let the simulated cloud supply simulated machines, whose scores are made up, until the cluster has a real model. A built-in catalog implies this."`
}

// simulates reports whether the flag or the settings ask for simulated machines. The settings are nil if they couldn't be read.
func (f *simulateFlag) simulates(s *settings.Cluster) bool {
	return f.Simulate || (s != nil && s.BuiltInCatalogs)
}

// simulateVariable reports whether the flag's variable is true. A worker goes by it only if it has no model to serve.
func simulateVariable() bool {
	on, _ := strconv.ParseBool(os.Getenv("LARKSPUR_SIMULATE")) // anything else asks for nothing
	return on
}

// realOnly reports whether a controller could start simulated machines that nobody has asked for. Only the simulated cloud starts
// them by itself. Anywhere else a machine is simulated because the operator has given its worker --simulate.
func (c *controllerCommand) realOnly(s *settings.Cluster) bool {
	return c.Cloud != "" && !c.simulates(s)
}
