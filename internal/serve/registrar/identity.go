package registrar

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/config"
)

// A restart and a replacement look alike from outside. But a replaced process may run on behind a partition, and make a majority
// there with the peers that haven't met the new one. So a registrar votes only while it holds its address's config.Identity.
//
// The invariant is that a new identity is taken only once the processes before it can never again be in a majority. There are
// four proofs of that. Silence, a refused connection and a node's name are none.
//
//   - The peers. So many holders have recorded the new identity that the other voters are no majority:
//     voters - holders < majority. Of three voters that is both peers, and of five it is three. The leader must then save it too.
//   - A handover. A newcomer has copied the IDs, which the leader orders only once most old voters know of the change.
//   - A founding. The leader saves the first identities in the lineup, once in the life of a cluster.
//   - The operator's word, on which the leader does the same. It names the identities that wait at that moment, so it is of no use
//     to any later process.
//
// A restart keeps the identity in its folder. That takes proof that the folder's last process has ended, and that no other has taken over:
//
//   - After a crash, the folder keeps its identity only on the same host, where the last process would still have the folder's lock.
//   - After an orderly stop, it keeps its identity on any host. But it may then have been copied, and neither copy can know. So each such
//     start counts the identity on.
//
// Peers and the lineup remember each address's latest identity. A process that hears of a later one than its own stops voting, and
// counts as new. A restart must hear from some that would know (witness.go). See journal/registrar-identities.md.

const (
	// A disk is taken for a copy if a peer heard its writer more than copiedAfter later than its last block. A loss of power takes less.
	copiedAfter = 5 * time.Second
	// staleFor outlasts the caches of most name servers.
	staleFor = 35 * time.Second
)

// record is what the disk has of identities.
type record struct {
	config.Identity
	Restored uint64 `json:"restored,omitempty"` // as in the lineup
	Host     string `json:"host,omitempty"`     // on which the identity was last held
	Boot     uint64 `json:"boot,omitempty"`     // under which it was, unless that run has stopped in good order
	// Ended says that the last process to hold it stopped in good order.
	Ended      bool `json:"ended,omitempty"`
	Unrecorded bool `json:"unrecorded,omitempty"` // as in tenure
	// Peers and Generations have the parts of the other addresses' identities.
	Peers       map[string]uint64            `json:"peers,omitempty"`
	Generations map[string]config.Generation `json:"generations,omitempty"`
	// A sealed folder has SealedID in place of the identity's own. See thin.go.
	IsSealed bool   `json:"sealed,omitempty"`
	SealedID uint64 `json:"sealed_id,omitempty"`
}

// tenure is how far a registrar has come with its identity.
type tenure struct {
	saved record
	kept  config.Identity // from its disk. The ID is 0 if it had none, or that has been refuted
	held  config.Identity // zero until it may vote
	// unrecorded says that kept has been counted on after an orderly stop, and has yet to be held. leaderHas says that a lineup has it.
	unrecorded, leaderHas bool
	// isLed says that a leader has been confirmed during this run, and leaderMayLack is its Inquiry.MayLackIdentities.
	isLed, leaderMayLack bool
	// candidate is the new identity that it asks for, if it needs one. It is shown to the peers once proposed is set. isAccepted is set once
	// enough of those have it, and given once a lineup has.
	candidate                   config.Identity
	proposed, isAccepted, given bool
	// known has the latest identity of each address, its own too.
	known    map[string]config.Identity
	replaces bool // as Server.isReplacement
	// insists says that it answers to no address but the kept one. A stale name may lead here, and must cost no one else their place.
	insists bool
	// sealedUntil is a tick. See thin.go.
	sealedUntil uint32
}

// enter takes the first lineup of a cluster, and the address by which the registrar was dialled. It returns its own address.
func (s *Server) enter(lineup config.Lineup, dialled string) string {
	var r record
	// A crash while the record was overwritten can leave the end of a longer one after it, which a Decoder doesn't read.
	if json.NewDecoder(bytes.NewReader(s.useDisk(lineup.Founded))).Decode(&r) != nil {
		r = record{}
	}
	r = r.opened()
	if s.opts.Disk != nil {
		s.outlets.earlierList = mended(s.opts.Disk.Outlets())
	}
	s.tenure = tenure{saved: r, kept: r.Identity, unrecorded: r.Unrecorded, known: map[string]config.Identity{}}
	if r.IsSealed {
		s.seal()
	}
	s.tenure.insists = slices.Contains(lineup.Addrs, r.Addr) && slices.Contains(lineup.Addrs, dialled)
	for addr, id := range r.Peers {
		s.tenure.known[addr] = config.Identity{ID: id, Addr: addr, Generation: r.Generations[addr]}
	}
	if s.opts.Disk != nil && s.opts.Disk.IsCopy() && !r.Ended {
		s.tenure.kept.ID, s.tenure.replaces = 0, true
	}
	s.archive.overtaken, s.lastRunHeard = r.Restored != lineup.Restored, longAgo
	for _, p := range s.peers.all { // what it knows of them is from another cluster
		p.formerHeard, p.last.sinceRival = longAgo, p.heard-longAgo
		p.last.accepts, p.last.holds = false, false
		p.seen, p.formerSeen, p.last.yourClock = sighting{}, sighting{}, sighting{}
	}
	if s.tenure.insists {
		return r.Addr
	}
	return dialled
}

// hear takes an identity that some process has held, or has proposed with its peers' consent.
func (t *tenure) hear(i config.Identity) {
	own := cmp.Or(t.held, t.kept)
	isRivalStart := i.ID != 0 && i.ID == own.ID && i.Supersedes(own) // which ends this one, whichever was recorded first
	if isRivalStart || i.IsNewsAfter(t.known[i.Addr]) {
		t.known[i.Addr] = i
	}
}

// isResuming reports whether the registrar waits for its start to be recorded.
func (t *tenure) isResuming() bool { return t.unrecorded && t.kept.ID != 0 }

// isKept reports whether that is the kept identity, as of the same start.
func (t *tenure) isKept(i config.Identity) bool {
	return i.ID == t.kept.ID && i.Generation == t.kept.Generation
}

// hearSaved takes the identities in a lineup of the registrar's cluster, however old that is.
func (t *tenure) hearSaved(lineup config.Lineup) {
	for _, i := range lineup.Identities {
		t.hear(i)
		t.leaderHas = t.leaderHas || (t.isResuming() && t.isKept(i))
		if i.ID == t.candidate.ID {
			t.candidate, t.given = i, true
		}
		if i.ID == t.held.ID && i.AfterLoss {
			t.replaces = false
		}
	}
}

// shownAt returns the identity that peers are to record for an address by which they have called, or the zero one.
func (s *Server) shownAt(addr string) config.Identity {
	switch t := &s.tenure; {
	case t.held.Addr == addr:
		return t.held
	case s.isRestart() && t.kept.Addr == addr:
		return t.kept
	case t.proposed && t.candidate.Addr == addr:
		return t.candidate
	}
	return config.Identity{}
}

// disowns reports whether the registrar knows that a name which has led to it is not its own.
func (s *Server) disowns(addr string) bool { return s.tenure.insists && addr != s.tenure.kept.Addr }

// hasTenure reports whether no earlier process at this address can still be in a majority.
func (s *Server) hasTenure() bool {
	return s.opts.Disk == nil || s.tenure.held.Addr == s.briefing.addr || !slices.Contains(s.briefing.lineup.Voters(), s.briefing.addr)
}

// awaitsIdentity reports whether the registrar would count by now, if it had a new identity.
func (s *Server) awaitsIdentity() bool {
	return !s.hasTenure() && s.tenure.candidate.ID != 0 && s.briefing.briefed && s.env.Now()-s.recovery.started > LookBack
}

// isBlank reports whether the registrar is a replacement that has yet to copy the others' IDs.
func (s *Server) isBlank() bool { return s.tenure.replaces && !s.recovery.caughtUp() }

// isAstray reports whether the address in the registrar's folder has long led nowhere. It has then been given a dead peer's.
func (s *Server) isAstray() bool {
	own := s.peers.at(s.briefing.addr)
	return s.tenure.insists && !s.hasTenure() && s.env.Now()-s.recovery.started > staleFor && own != nil && own.accepted != s.run
}

// reviewTenure takes up the address's identity once it may, gives up one that has been superseded, and keeps the disk's record up to
// date.
func (s *Server) reviewTenure() {
	t, b := &s.tenure, &s.briefing
	if s.opts.Disk == nil || b.addr == "" || s.retired || (s.archive.last == 0 && s.isLoading()) {
		return
	}
	if t.held.ID != 0 && t.known[t.held.Addr].Supersedes(t.held) {
		s.env.Log().Warn("another process has had this registrar's address, so this one needs a new identity")
		t.held, t.kept.ID = config.Identity{}, 0
		s.startAgain()
	}
	// Once it has handed its IDs over, a restore from an older backup must not make it a voter again beside its successors.
	if had := cmp.Or(t.held, t.kept).Addr; b.briefed && !slices.Contains(b.lineup.Voters(), had) && !slices.Contains(b.lineup.Next, had) {
		t.held, t.kept.ID = config.Identity{}, 0
	}
	if t.held.Addr != b.addr {
		s.seekIdentity()
	}
	s.saveRecord(t.saved.Ended && t.held.ID == 0 && !t.isResuming())
}

// seekIdentity is for a registrar that holds none at its address.
func (s *Server) seekIdentity() {
	t, b := &s.tenure, &s.briefing
	if s.isReplacement() {
		t.replaces, t.kept.ID, s.archive.overtaken = true, 0, true
	}
	voters := b.lineup.Voters()
	votes := slices.Contains(voters, b.addr)
	isHandedOver := !votes && s.recovery.tookOver()
	if s.isRestart() && !t.given {
		// Until it is briefed, it may not have heard of a later identity.
		mayResume := isHandedOver || (votes && b.briefed && s.peers.acceptMe(voters))
		if !mayResume || !s.resume(isHandedOver) {
			return
		}
	}
	if latest := t.known[b.addr]; t.candidate.Addr != b.addr || latest.Supersedes(t.candidate) {
		s.drawCandidate(b.addr)
	}
	switch {
	case isHandedOver, s.opts.Fresh && s.recovery.firstRun, t.given && t.isAccepted:
		s.hold(t.candidate)
	case t.given && t.candidate.First:
		s.hold(t.candidate)
		t.replaces = false // any earlier process here had no identity, and so no vote
	case t.given:
		t.replaces = t.replaces && !t.candidate.AfterLoss
		s.hold(t.candidate)
		s.startAgain() // the old processes may have granted keys until now
	case !votes, s.isRestart():
	case s.holdersAreEnough(func(p *peer) bool { return p.last.yours.ID == t.candidate.ID }):
		t.isAccepted = true
	case s.holdersAreEnough(func(*peer) bool { return true }):
		// Peers that merely accept this run would forget that in a restart, so they record its identity first.
		t.proposed = true
	}
}

// drawCandidate picks a new identity that supersedes every one which is known for the address.
func (s *Server) drawCandidate(addr string) {
	t := &s.tenure
	t.candidate = config.Identity{ID: s.env.Rand().Uint64() | 1, Addr: addr}
	t.candidate.Since = max(uint64(max(s.env.WallClock(), 0)), t.known[addr].Since+1, t.kept.Since+1)
	t.proposed, t.isAccepted, t.given = false, false, false
}

func (s *Server) hold(i config.Identity) {
	t, a := &s.tenure, s.archive
	a.overtaken = a.overtaken || (s.claim().ID == 0 && a.until <= s.started)
	t.held, t.kept.ID, t.candidate, t.proposed, t.given = i, 0, config.Identity{}, false, false
	t.unrecorded, t.leaderHas, t.isAccepted = false, false, false
}

// followRenaming keeps a holder one, if a restore has replaced its address by another that leads to the same process. The leader
// lets that lineup vote only if it is so for all the voters, or on the operator's word.
func (s *Server) followRenaming(next config.Lineup, addr string) {
	was := s.tenure.held.Addr
	if was != "" && next.BreaksWith(s.briefing.lineup) && !slices.Contains(next.Addrs, was) && slices.Contains(next.Addrs, addr) {
		s.drawCandidate(addr)
		s.tenure.held, s.tenure.candidate, s.tenure.insists = s.tenure.candidate, config.Identity{}, false
	}
}

// holdersAreEnough reports whether, without the holders that accept this run and match, the voters are no majority.
func (s *Server) holdersAreEnough(match func(*peer) bool) bool {
	voters := s.briefing.lineup.Voters()
	holders := s.peers.count(voters, func(p *peer) bool {
		return p.last.accepts && p.last.holds && s.env.Now()-p.heard < redialAfter && match(p)
	})
	return AreEnough(holders, len(voters))
}

// AreEnough reports whether so many registrars that hold their identities can give a new one to another of those voters.
func AreEnough(holders, voters int) bool { return voters-holders < majorityOf(voters) }

// claim returns the identity that the disk has for this run's address, or the zero one.
func (s *Server) claim() config.Identity {
	if kept := s.tenure.kept; kept.ID != 0 && kept.Addr == s.briefing.addr {
		return kept
	}
	return config.Identity{}
}

// isRestart reports whether the disk has the address's identity, and no other process can still hold that. After a crash, a folder
// on another host may be a snapshot of one that is still in use.
func (s *Server) isRestart() bool {
	return s.claim().ID != 0 && (s.tenure.saved.Ended || s.tenure.saved.Host == s.opts.Host)
}

// isReplacement reports whether this address is known to have had a process whose disk this run lacks.
func (s *Server) isReplacement() bool {
	claim, until := s.claim(), max(s.archive.clock.end, s.archive.failedUntil())
	if latest := s.tenure.known[s.briefing.addr]; latest.ID != s.tenure.candidate.ID && latest.Supersedes(claim) {
		return true
	}
	if claim.ID != 0 && s.archive.isEmpty { // so it can't even say which outlets to doubt
		return true
	}
	outlivedDisk := func(p *peer) bool { return p.last.yourClock.reading-until > copiedAfter }
	return (claim.ID == 0 && s.lastRunHeard > longAgo/2) || s.peers.count(s.briefing.lineup.Voters(), outlivedDisk) > 0
}

// saveRecord writes the record, if it has changed.
func (s *Server) saveRecord(ended bool) {
	t, b := &s.tenure, &s.briefing
	r := record{
		Identity: cmp.Or(t.held, t.kept), Restored: b.lineup.Restored, Host: t.saved.Host, Boot: t.saved.Boot, Ended: ended, Unrecorded: t.isResuming(),
		Peers: map[string]uint64{}, Generations: map[string]config.Generation{}, IsSealed: s.keys.now < t.sealedUntil,
	}
	if t.held.ID != 0 || t.isResuming() {
		r.Host = s.opts.Host
	}
	if ended {
		r.Boot = 0
	} else if t.held.ID != 0 {
		r.Boot = s.opts.Boot
	}
	for _, p := range s.peers.all {
		if i := t.known[p.addr]; i.ID != 0 && p.addr != b.addr {
			r.Peers[p.addr], r.Generations[p.addr] = i.ID, i.Generation
		}
	}
	was := &t.saved
	samePeers := maps.Equal(r.Peers, was.Peers) && maps.Equal(r.Generations, was.Generations)
	sameFlags := r.Ended == was.Ended && r.Unrecorded == was.Unrecorded && r.IsSealed == was.IsSealed
	if r.Identity != was.Identity || r.Restored != was.Restored || r.Host != was.Host || r.Boot != was.Boot || !sameFlags || !samePeers {
		text, _ := json.Marshal(r.stored()) // it has only numbers and strings
		s.opts.Disk.KeepIdentity(text)
		t.saved = r
	}
}

// Ended records that the registrar has stopped in good order, so that its folder keeps its identity on any host. It must be called
// only once the node's loop has ended, since no vote may follow it. A run that never held the identity can't say that its holder has ended.
func (s *Server) Ended() {
	if s.archive.timer != nil && s.archive.loading == nil {
		s.outlets.noteOrderlyStop()
		s.archive.write()
	}
	if s.opts.Disk != nil && s.tenure.held.ID != 0 {
		s.saveRecord(true)
	}
}
