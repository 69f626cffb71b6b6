package registrar

import (
	"cmp"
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
	env  node.Env
	keys *table
	// started is when the recovery began. horizon is the time from which the table is known to be complete: at first the
	// same, and earlier once there are enough copies.
	started, horizon time.Duration
	wholeAt          time.Duration // Never until it has been seen to be whole
	restart          *copying      // nil until the registrar knows that it is a voter
	handover         *copying      // nil unless the leader has ordered one for the present lineup
}

// remembers returns how far back the table is known to be complete, up to Keep.
func (r *recovery) remembers() time.Duration { return min(r.env.Now()-r.horizon, Keep) }

func (r *recovery) whole() bool { return r.remembers() == Keep }

// stranded reports whether copies can't make the memory whole, since a majority is down or has lost its own.
func (r *recovery) stranded() bool { return cmp.Or(r.restart, r.handover).stranded() }

// complete reports whether the registrar has all that the others can give it.
func (r *recovery) complete() bool {
	c := r.restart
	if r.whole() {
		return true
	}
	return c != nil && r.env.Now()-r.started >= copyAfter && c.copies() >= min(c.needs(), len(c.sources))
}

// startAgain stops vouching for anything from before now. The keys stay, since they can only show duplicates.
func (r *recovery) startAgain() {
	r.stop()
	r.restart, r.handover = nil, nil
	r.started, r.horizon, r.wholeAt = r.env.Now(), r.env.Now(), node.Never
}

// follow takes a later lineup. A voter starts to recover from the other voters, unless it has already.
func (r *recovery) follow(lineup config.Lineup, self string) {
	wasStranded := r.stranded()
	r.handover.stop()
	r.handover = nil
	if r.restart != nil && slices.Equal(lineup.Voters(), r.restart.lineup.Voters()) {
		return
	}
	r.restart.stop()
	r.restart = nil
	if !r.whole() && slices.Contains(lineup.Voters(), self) {
		r.restart = newCopying(r, lineup, self)
		if wasStranded { // or its votes would stop counting for a round trip
			r.restart.presumeStranded()
		}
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
	if c == nil || c.mayImprove() {
		return false
	}
	return c.copies()+int(flag(!c.isNewcomers() && r.whole())) >= c.needs()
}

func (r *recovery) stop() {
	r.restart.stop()
	r.handover.stop()
}

// adopt puts a piece's keys in the table, and reports whether there was room for them all.
func (r *recovery) adopt(keys []byte) bool {
	for some := range slices.Chunk(keys, warmKeys*copiedBytes) {
		r.keys.warm(some, copiedBytes)
		for b := range slices.Chunk(some, copiedBytes) {
			key := Key{Hash: le.Uint64(b), Rest: uint32(le.Uint32(b[keyBytes:]))}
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
