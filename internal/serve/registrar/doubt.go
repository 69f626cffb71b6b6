package registrar

// A registrar that loses power loses the grants of about its last second, which weren't yet synced. If most registrars do, an ID may be in
// no folder while its answer waits in a paused outlet. Nobody can say which ID that is. But the folder does say which outlets there were.
// The same goes for a folder that is damaged, or has lately been full.
//
// So after a loss of power, each of those outlets is in doubt, and the registrar's votes don't count while any is. The doubt about one
// outlet ends with any proof that its grants are settled (outlets.go). All of it ends once the registrar has copied enough others that are
// in no doubt. A registrar that copies one in doubt takes the doubt over.
//
// For example, a whole cluster loses power, and its hosts boot again. Each new dispatcher proves that the one on its host's last boot is
// gone, and each proxy that has stayed up is heard. IDs are then served with no word. If one host doesn't come back, they wait for the word.

// mayVote reports whether the registrar has its identity, and is in no doubt.
func (s *Server) mayVote() bool { return s.hasTenure() && s.outlets.inDoubt == 0 }

// doubt puts an outlet in doubt, unless its grants up to this run's start are known to be settled.
func (ol *outlets) doubt(o *outlet) {
	if !o.inDoubt && !o.ended && o.settled < ol.server.started {
		o.inDoubt, o.absent = true, false
		ol.inDoubt++
		ol.note(o)
	}
}

// account ends the doubt about an outlet.
func (ol *outlets) account(o *outlet) {
	if o.inDoubt {
		o.inDoubt = false
		ol.inDoubt--
		ol.note(o)
	}
}

// reviewDoubt ends all doubt if the copies have made up for what this registrar has lost.
func (ol *outlets) reviewDoubt() {
	r := &ol.server.recovery
	if ol.inDoubt > 0 && (r.restart.isBeyondDoubt() || r.handover.isBeyondDoubt()) {
		for _, o := range ol.all {
			ol.account(o)
		}
	}
}

// isBeyondDoubt reports whether one registrar of every majority has been copied, and each of those was in no doubt, and
// remembered from before this run. It may be called on nil.
func (c *copying) isBeyondDoubt() bool {
	isSure := func(s *source) bool {
		return s.copied && !s.inDoubt && !s.partial && s.horizon < c.recovery.server.started
	}
	return c != nil && c.count(isSure) >= c.needs()
}
