package host

// Connected reports whether the agent has a connection to the cloud or the bench that it works for.
func (a *Agent) Connected() bool {
	if a.bench != nil {
		return a.bench.tether.open
	}
	return a.carrier != nil && a.carrier.tether.open
}
