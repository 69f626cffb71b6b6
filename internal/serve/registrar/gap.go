package registrar

import (
	"slices"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
)

// A registrar that restarts on its own folder copies only the keys that it has missed: the gap.
//
// No file can prove that it is the newest, but one can prove that it was complete when it was written. So once in each tick a block has a
// proof: how far back its writer remembered, and a bookmark in each peer's clock. Each key that was won with a later grant of this address, by
// any run and on any folder, is at one of the sources that the copy needs, which granted it after its bookmark. So the folder and that
// source's keys since its bookmark are as good as all of that source's keys. The gap is measured on the source's own clock, and only within one
// of its runs. In any doubt the source is copied in full.

// edition tells a lineup from every other of its cluster, even across a restore.
type edition struct{ number, restored uint64 }

const editionBytes = 16

func editionOf(l *config.Lineup) edition { return edition{l.Number, l.Restored} }

func (e edition) append(b []byte) []byte {
	return le.AppendUint64(le.AppendUint64(b, e.number), e.restored)
}

func readEdition(b []byte) edition { return edition{le.Uint64(b), le.Uint64(b[8:])} }

// proof says that the blocks up to its own have every key that was won with a grant of that address in the time that is proved.
type proof struct {
	addr      uint64 // as wire.Key
	edition   edition
	proved    time.Duration
	unknown   unknown // as in births
	bookmarks []bookmark
	written   time.Duration // on the clock of the run that writes or reads it
}

// bookmark is the uptime that a peer's run last reported, and how long before the proof it was asked for that.
type bookmark struct {
	run         uint64
	uptime, age time.Duration
}

const proofHeader, bookmarkBytes = 8 + editionBytes + 8 + unknownBytes, 24

func (p *proof) append(b []byte) []byte {
	b = p.unknown.append(le.AppendUint64(p.edition.append(le.AppendUint64(b, p.addr)), uint64(p.proved)), p.written)
	for _, m := range p.bookmarks {
		b = le.AppendUint64(le.AppendUint64(le.AppendUint64(b, m.run), uint64(m.uptime)), uint64(m.age))
	}
	return b
}

// readProof returns nil for a block that has none.
func readProof(b []byte, written time.Duration) *proof {
	if len(b) < proofHeader || (len(b)-proofHeader)%bookmarkBytes != 0 {
		return nil
	}
	rest := b[8+editionBytes:]
	p := &proof{addr: le.Uint64(b), edition: readEdition(b[8:]), proved: readTime(rest), written: written}
	p.unknown = readUnknown(rest[8:], written+clockSlack)
	for m := range slices.Chunk(b[proofHeader:], bookmarkBytes) {
		p.bookmarks = append(p.bookmarks, bookmark{le.Uint64(m), readTime(m[8:]), readTime(m[16:])})
	}
	return p
}

// prove returns the proof for the next block. A run that has yet to catch up gives none, which leaves its folder's last one standing. A proof
// with no bookmarks allows no gap.
func (a *archive) prove() []byte {
	s := a.server
	lineup, caughtUp := &s.briefing.lineup, s.recovery.caughtUp()
	if !caughtUp && !a.overtaken {
		return nil
	}
	p := proof{
		addr: wire.Key(s.briefing.addr), edition: editionOf(lineup), written: s.env.Now(),
		proved: min(s.recovery.remembers(), Keep), unknown: s.keys.births.unknown,
	}
	for _, peer := range s.peers.all {
		if caughtUp && a.hasHadAll && lineup.Step == "" && !s.retired && peer.last.accepts && peer.last.run != s.run {
			p.bookmarks = append(p.bookmarks, bookmark{peer.last.run, peer.last.uptime, s.env.Now() - peer.heard})
		}
	}
	return p.append(nil)
}

// gap is the part of a source's keys that a folder lacks.
type gap struct {
	since time.Duration // on the source's uptime
	reach time.Duration // from when on the folder has the rest
}

// noGap asks for all keys.
var noGap = gap{since: longAgo, reach: node.Never}

// gapAt returns what to ask a source for, which has just said that of itself.
func (a *archive) gapAt(h *pieceHeader) gap {
	s, p, now := a.server, a.proof, a.server.env.Now()
	if p == nil || a.loading != nil || a.overtaken || (!a.gaveIdentity && !s.isRestart()) {
		return noGap
	}
	i := slices.IndexFunc(p.bookmarks, func(m bookmark) bool { return m.run == h.run })
	if i < 0 || p.addr != wire.Key(s.briefing.addr) || p.edition != editionOf(&s.briefing.lineup) || p.edition != h.edition {
		return noGap
	}
	m := p.bookmarks[i]
	g := gap{since: m.uptime - LookBack, reach: max(p.written-p.proved+clockSlack, a.lacked)}
	if !g.isWithin(h) || g.reach > now-min(h.remembers, Keep) { // the source's own memory may reach further than the folder
		return noGap
	}
	return g
}

// isWithin reports whether the source remembers all of the gap.
func (g gap) isWithin(h *pieceHeader) bool { return h.remembers >= h.uptime-g.since }
