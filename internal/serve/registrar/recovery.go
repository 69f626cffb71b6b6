package registrar

import (
	"slices"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
)

// recovery gets a restarted registrar's memory back. Its invariant is that the table has each key that was won with a grant which
// this address made after the horizon, in any run, until that key's end. A key that it took over in a handover counts as granted.
//
// Such a key is at majority-1 of the other voters too. So one of them is among any voters+1-majority, which of three registrars
// is both the others. The horizon moves back as far as so many whole copies all reach.
type recovery struct {
	env              node.Env
	keys             *table
	started, horizon time.Duration
	restart          *copying // nil until the registrar knows that it is a voter
	handover         *copying // nil unless the leader has ordered one for the present lineup
}

func (r *recovery) remembers() time.Duration { return min(r.env.Now()-r.horizon, Keep) }

func (r *recovery) whole() bool { return r.remembers() == Keep }

// stranded reports whether copies can't make the memory whole, since a majority is down or has lost its own.
func (r *recovery) stranded() bool {
	return r.restart != nil && r.restart.count(func(s *source) bool { return !s.down && !s.partial }) < r.restart.needs()
}

// complete reports whether the registrar has all that the others can give it.
func (r *recovery) complete() bool {
	c := r.restart
	return r.whole() || (c != nil && r.env.Now()-r.started >= copyAfter && c.copies() >= min(c.needs(), len(c.sources)))
}

// startAgain gives up the claim to remember anything from before now. The keys stay, since they can only show duplicates.
func (r *recovery) startAgain() {
	r.stop()
	r.restart, r.handover = nil, nil
	r.started, r.horizon = r.env.Now(), r.env.Now()
}

// follow takes a later lineup. A voter starts to recover from the other voters, unless it has already.
func (r *recovery) follow(lineup config.Lineup, self string) {
	r.handover.stop()
	r.handover = nil
	if r.restart != nil && slices.Equal(lineup.Voters(), r.restart.lineup.Voters()) {
		return
	}
	r.restart.stop()
	r.restart = nil
	if !r.whole() && slices.Contains(lineup.Voters(), self) {
		r.restart = newCopying(r, lineup, self)
	}
}

// takeOver starts to copy every key that the lineup's voters have granted, unless it has already.
func (r *recovery) takeOver(lineup config.Lineup, self string) {
	if r.handover == nil {
		r.handover = newCopying(r, lineup, self)
	}
}

// tookOver reports whether that is done. A voter's own memory counts as a copy.
func (r *recovery) tookOver() bool {
	c := r.handover
	if c == nil {
		return false
	}
	isVoter := len(c.sources) < len(c.lineup.Voters())
	return c.copies()+int(flag(isVoter && r.whole())) >= c.needs()
}

func (r *recovery) stop() {
	r.restart.stop()
	r.handover.stop()
}

func (r *recovery) adopt(keys []byte) bool {
	for some := range slices.Chunk(keys, warmKeys*copiedBytes) {
		r.keys.warm(some, copiedBytes)
		for b := range slices.Chunk(some, copiedBytes) {
			key := Key{Hash: le.Uint64(b), Space: config.Space(le.Uint32(b[keyBytes:]))}
			if !r.keys.adopt(key, min(le.Uint16(b[keyBytes+numberBytes:]), uint16(keepTicks+longestPin+1))) {
				return false
			}
		}
	}
	return true
}

// piece returns the source's answer to a kindCopy, in that buffer.
func (r *recovery) piece(b, question []byte, lineupSince uint32) []byte {
	t, next := r.keys, len(r.keys.shards)
	if len(question) == numberBytes {
		next = min(int(le.Uint32(question)), next)
	}
	b = le.AppendUint32(le.AppendUint64(b[:0], uint64(r.remembers())), 0)
	b = append(b, flag(t.now-lineupSince >= settledTicks))
	for ; next < len(t.shards) && len(b) < pieceKeys*copiedBytes; next++ {
		for _, k := range t.live(&t.shards[next]) {
			if k.holder&shared != 0 || uint16(t.now)-k.granted >= settledTicks {
				left := t.left(&k.entry) + 1 // the other end's tick may be nearly over
				b = le.AppendUint16(le.AppendUint32(le.AppendUint64(b, k.hash), uint32(k.space)), uint16(left))
			}
		}
	}
	le.PutUint32(b[8:], uint32(next%len(t.shards)))
	return b
}
