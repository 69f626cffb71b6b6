package admin

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/control/consensus"
)

// A change that got no answer may still be on its way, in a socket or a paused controller, for any length of time. A list of versions
// that lacks it must be the last word all the same. So each attempt first gets a ticket from the leader, and before the leader
// lists its versions it voids the tickets that haven't come back. A ticket also ends with its term. Whoever still waits for that
// attempt is told that nothing was saved, and sends it again.

const (
	ticketPath = "/v1/ticket"
	// ticketHeader carries a change's ticket. The controller that takes a change without one gets one for it.
	ticketHeader = "Larkspur-Ticket"
	// ticketGrace is how long a ticket is safe from being voided, so that a caller who keeps listing the versions holds up no change.
	ticketGrace = 2 * time.Second
)

var errVoidTicket = errors.New("the change was held up on its way to the leader, so nothing was saved")

// ticket is the answer at ticketPath.
type ticket struct {
	Ticket string `json:"ticket"`
}

// tickets are those of one term.
type tickets struct {
	env  node.Env
	term uint64
	// series is random, since old disks can repeat a term. last numbers the latest ticket, and all up to void are void.
	series, last, void uint64
	// out has the tickets that a list of versions waits for.
	out []outTicket
}

type outTicket struct {
	number uint64
	until  time.Duration
}

// ticketsNow returns the present term's.
func (s *Service) ticketsNow() *tickets {
	if term := s.Member().Status().Term; s.tickets == nil || s.tickets.term != term {
		s.tickets = &tickets{env: s.env, term: term, series: s.env.Rand().Uint64()}
	}
	return s.tickets
}

// issue returns a new ticket, which carries the latest version. slack is how much longer than usual the controllers take.
func (t *tickets) issue(version uint64, slack time.Duration) ticket {
	t.last++
	t.out = slices.DeleteFunc(t.out, func(o outTicket) bool { return o.until <= t.env.Now() })
	t.out = append(t.out, outTicket{t.last, t.env.Now() + ticketGrace + slack})
	return ticket{fmt.Sprintf("%x-%d-%d", t.series, t.last, version)}
}

// take admits a change's ticket, unless it is void, and returns the version in it. Lists of versions then wait until release is called.
func (t *tickets) take(text string) (version uint64, release func(), err error) {
	var series, number uint64
	if _, err := fmt.Sscanf(text, "%x-%d-%d", &series, &number, &version); err != nil || series != t.series || number <= t.void || number > t.last {
		return 0, nil, errVoidTicket
	}
	release = func() { t.out = slices.DeleteFunc(t.out, func(o outTicket) bool { return o.number == number }) }
	release()
	t.out = append(t.out, outTicket{number, node.Never})
	return version, release, nil
}

// settle calls done once each ticket that has been issued so far has come back or is void.
func (t *tickets) settle(done func()) { t.settleUpTo(t.last, done) }

func (t *tickets) settleUpTo(last uint64, done func()) {
	now := t.env.Now()
	if slices.ContainsFunc(t.out, func(o outTicket) bool { return o.number <= last && now < o.until }) {
		t.env.NewTimer(func() { t.settleUpTo(last, done) }).Set(now + ticketGrace/100)
		return
	}
	t.void = max(t.void, last)
	done()
}

// passWithTicket gets a ticket for a change, and then has the leader answer it. A caller that has hung up by then may have listed
// the versions already, so its change is dropped.
func (s *Service) passWithTicket(q request, done func(reply)) {
	s.pass(request{Path: ticketPath}, func(r reply) {
		var t ticket
		switch {
		case q.callerErr != nil && q.callerErr() != nil:
			done(s.failure(errVoidTicket))
		case r.Error == nil && json.Unmarshal(r.Value, &t) == nil && t.Ticket != "":
			q.Ticket, q.TicketAdded = t.Ticket, true
			s.pass(q, done)
		case r.Error != nil && r.Error.Code == http.StatusServiceUnavailable:
			done(r)
		default:
			done(s.failure(consensus.ErrNotLeader)) // the change itself was never sent
		}
	})
}
