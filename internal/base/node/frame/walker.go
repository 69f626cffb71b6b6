package frame

import "larkspur/internal/base/payload"

// Walker finds the frames in a queue that Reserve and Begin have written, without copying them.
type Walker struct {
	pieces [][]byte
	owners []payload.Ref // one for each piece, and only lent
}

// Walk gives each frame to visit, in its pieces, and then clears the queue. An empty body is one empty piece.
func (w *Walker) Walk(q *payload.Queue, visit func(kind byte, pieces [][]byte)) {
	var kind byte
	missing := 0
	for owner := range q.Pieces {
		for rest := owner.Bytes(); len(rest) > 0; {
			if missing == 0 {
				kind, missing, rest = rest[Header-1], Length(rest)-Header, rest[Header:]
			}
			n := min(missing, len(rest))
			if n > 0 || missing == 0 {
				w.pieces, w.owners = append(w.pieces, rest[:n:n]), append(w.owners, owner)
			}
			missing, rest = missing-n, rest[n:]
			if missing == 0 {
				visit(kind, w.pieces)
				clear(w.pieces)
				clear(w.owners)
				w.pieces, w.owners = w.pieces[:0], w.owners[:0]
			}
		}
	}
	q.Clear()
}

// Held returns the reference that contains a part of the frame that is being visited, or the zero Ref. It is only lent.
func (w *Walker) Held(part []byte) payload.Ref {
	for _, owner := range w.owners {
		if owner.Contains(part) {
			return owner
		}
	}
	return payload.Ref{}
}

// Join copies pieces into one buffer, which the caller must release.
func Join(pieces [][]byte) payload.Ref {
	size := 0
	for _, piece := range pieces {
		size += len(piece)
	}
	joined := payload.New(size)
	rest := joined.Bytes()
	for _, piece := range pieces {
		rest = rest[copy(rest, piece):]
	}
	return joined
}
