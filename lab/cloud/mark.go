package cloud

import "larkspur/internal/control/provider"

// mark puts the call's mark on those of its machines that run.
func (c *Cloud) mark(call *provider.Call) error {
	var entries []Entry
	for _, name := range call.IDs {
		if l := c.live[name]; l != nil && l.rent.Cluster == call.Cluster {
			e := l.entry(Marked, 0)
			e.Token = call.Mark
			entries = append(entries, e)
		}
	}
	return c.write(entries)
}
