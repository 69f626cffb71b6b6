package registrar

import "time"

// mostErrands bounds what clients can leave with a claimer that is cut off. It is seconds of a whole dispatcher's load.
const mostErrands = 1 << 18

// errand is a claim that a client asked for.
type errand struct {
	key    uint64
	holder holder
	until  time.Duration
	tell   func(Verdict)
}

type errands struct {
	byHandle   map[uint64]errand
	lastHandle uint64
	waiting    []uint64 // for another try
}

// ClaimForClient asks for the key on behalf of a query that was sent to some dispatcher before. It wins whether or not
// that dispatcher has claimed the key for this copy. If the client has responded already, it wins from any copy.
//
// It keeps trying until the given time, and calls tell if it learns who has the key. Before that it may tell Unknown,
// if some registrar holds the key for another copy.
func (c *Claimer) ClaimForClient(key uint64, copyNumber uint32, responded bool, until time.Duration, tell func(Verdict)) {
	s, now := &c.errands, c.env.Now()
	if now >= until || len(s.byHandle) >= mostErrands {
		return
	}
	if s.byHandle == nil {
		s.byHandle = map[uint64]errand{}
	}
	e := errand{key, holder(copyNumber)&copyMask | byClient, min(until, now+Keep), tell}
	if responded {
		e.holder |= shared
	}
	s.lastHandle++
	s.byHandle[s.lastHandle] = e
	c.add(e.key, e.holder, s.lastHandle, e.until)
}

func (c *Claimer) errandEnded(handle uint64, v Verdict) {
	s := &c.errands
	if v == Unknown {
		s.waiting = append(s.waiting, handle)
		return
	}
	tell := s.byHandle[handle].tell
	delete(s.byHandle, handle)
	tell(v)
}

// retryErrands also runs the moment that the registrars are back, so that no later copy gets in first here.
func (c *Claimer) retryErrands() {
	s, now, reachable := &c.errands, c.env.Now(), c.Reachable()
	waiting := s.waiting[:0]
	for _, handle := range s.waiting {
		switch e := s.byHandle[handle]; {
		case now >= e.until:
			delete(s.byHandle, handle)
		case reachable:
			c.add(e.key, e.holder, handle, e.until)
		default:
			waiting = append(waiting, handle)
		}
	}
	if s.waiting = waiting; len(s.byHandle) == 0 {
		s.byHandle, s.waiting = nil, nil
	}
}
