package members

import "slices"

// synced returns the latest version whose keepsake this leader has left with the registrar at an address, and that it has synced.
func (d *Driver) synced(addr string) uint64 {
	if c := d.contact(addr); c != nil {
		return c.synced
	}
	return 0
}

// Witnessed returns the latest version whose keepsake, or a later one's, most voters have synced. It is 0 until they have said so.
func (d *Driver) Witnessed() uint64 {
	var versions []uint64
	for _, addr := range d.lineup.Voters() {
		versions = append(versions, d.synced(addr))
	}
	if len(versions) == 0 {
		return 0
	}
	slices.Sort(versions)
	return versions[(len(versions)-1)/2]
}

// Lacking returns the voters that aren't known to have synced a version.
func (d *Driver) Lacking(version uint64) []string {
	return slices.DeleteFunc(slices.Clone(d.lineup.Voters()), func(addr string) bool { return d.synced(addr) >= version })
}

// HurryWitnesses asks those again, if they are connected.
func (d *Driver) HurryWitnesses(version uint64) {
	for _, addr := range d.Lacking(version) {
		if c := d.contact(addr); c != nil && c.heard {
			c.hurry()
		}
	}
}

// KeepsakesAt asks some registrars about once a second, and returns the keepsakes that they have shown so far, by address. That of one
// which has answered with none is nil.
func (t Trail) KeepsakesAt(addrs []string) map[string][]byte {
	t.registrars.ask(addrs)
	kept := map[string][]byte{}
	for _, addr := range addrs {
		switch reply, replied := t.registrars.replies[addr]; {
		case reply.Keepsake != nil:
			kept[addr] = reply.Keepsake.Data
		case replied && reply.err == nil:
			kept[addr] = nil
		}
	}
	return kept
}

// KnowNoOtherCluster reports whether every voter has said that it has witnessed no other cluster. Most wouldn't do, since they may be blank.
func (d *Driver) KnowNoOtherCluster() bool {
	return !slices.ContainsFunc(d.lineup.Voters(), func(addr string) bool {
		c := d.contact(addr)
		return c == nil || c.knowsOthers == nil || *c.knowsOthers
	})
}
