package cloud

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/checked"
	"larkspur/internal/control/provider"
)

const (
	// pageSize is the most instances on one page, as on EC2. With habits, pages are short, so that small pools have several.
	pageSize, shortPageSize = 1000, 100
	// listEndedFor is how long listings go on showing a machine after they first showed that it has ended.
	listEndedFor = time.Minute
)

// The cloud's own errors.
const (
	ErrExpired provider.Error = "the request reached the cloud after it had expired"
	ErrLedger  provider.Error = "the cloud could not write its ledger"
	ErrPage    provider.Error = "there is no such page"
)

// session serves one controller's calls.
type session struct {
	*Cloud
	conn    node.Conn
	cluster string // of its latest call
}

func (c *Cloud) accept(conn node.Conn) node.Handler {
	switch {
	case conn.Peer().Role == node.Controller:
		return &session{Cloud: c, conn: conn}
	case c.opts.Accept != nil:
		return c.opts.Accept(conn)
	}
	return nil
}

func (s *session) Opened(node.Conn) { s.sessions = append(s.sessions, s) }

func (s *session) Closed(node.Conn, error) {
	s.sessions = slices.DeleteFunc(s.sessions, func(other *session) bool { return other == s })
}

func (s *session) Frame(conn node.Conn, kind byte, body []byte) {
	var call provider.Call
	isCall := (kind >= provider.KindLaunch && kind <= provider.KindPing) || kind == provider.KindMark
	if !isCall || checked.ReadJSON(kind, body, &call) != nil {
		s.env.Log().Warn("bad frame from a controller, which may run another release", "peer", conn.Peer().Name, "kind", kind)
		conn.Close()
		s.Closed(conn, nil)
		return
	}
	s.cluster = call.Cluster
	if h, draw := &s.habits, s.env.Rand(); kind != provider.KindPing && h.LateShare > 0 && draw.Float64() < h.LateShare {
		s.env.NewTimer(func() { s.serve(kind, &call) }).Set(s.env.Now() + time.Duration(draw.Int64N(int64(h.LateBy)+1)))
		return
	}
	checked.SendJSON(conn, provider.KindReply, s.serve(kind, &call))
}

func (c *Cloud) serve(kind byte, call *provider.Call) provider.Reply {
	reply := provider.Reply{Number: call.Number}
	var err error
	switch kind {
	case provider.KindLaunch, provider.KindWithdraw:
		reply.Outcome, err = c.launch(call, kind == provider.KindWithdraw)
	case provider.KindRelease:
		reply.Ended, err = c.release(call)
	case provider.KindMark:
		err = c.mark(call)
	case provider.KindList:
		reply.Page, err = c.list(call)
	}
	reply.Error, _ = errors.AsType[provider.Error](err)
	reply.Now = c.opts.Clock()
	return reply
}

// release ends all of the call's machines, or none if that would pass the rate limit.
func (c *Cloud) release(call *provider.Call) (ended []string, err error) {
	var entries []Entry
	for _, name := range slices.Compact(slices.Sorted(slices.Values(call.IDs))) {
		l := c.live[name]
		if l != nil && l.rent.Cluster != call.Cluster {
			continue
		}
		ended = append(ended, name)
		if l != nil {
			e := l.entry(Released, 0)
			e.Token = call.Mark
			entries = append(entries, e)
		}
	}
	if float64(len(entries)) > c.releases.Tokens(c.opts.Clock()) {
		return nil, provider.ErrThrottled
	}
	return ended, c.write(entries)
}

// list returns a page, whose name is the place of its first machine in the order of launch.
func (c *Cloud) list(call *provider.Call) (provider.Page, error) {
	first, err := strconv.Atoi(cmp.Or(call.Page, "0"))
	if err != nil || first < 0 || first > len(c.launched) {
		return provider.Page{}, ErrPage
	}
	now, size := c.opts.Clock(), shortPageSize
	page := provider.Page{Terms: provider.Terms{
		Types: c.opts.Catalog.TypeNames(), MinimumBill: c.habits.MinimumBill, Launches: c.habits.Rents, Lag: c.habits.ListLag + c.habits.LateBy,
		ListsEnded: listEndedFor,
	}}
	if c.opts.Habits == nil {
		size = pageSize
		page.Terms.SoldOut = slices.DeleteFunc(c.opts.Catalog.TypeNames(), func(name string) bool { return !c.isSoldOut(name) })
	}
	for i, l := range c.launched[first:] {
		if l.rent.Cluster != call.Cluster || now < l.listedAt || now-listEndedFor > l.endListedAt {
			continue
		}
		if len(page.Instances) == size {
			page.Next = strconv.Itoa(first + i)
			break
		}
		page.Instances = append(page.Instances, l.describe(now))
	}
	return page, nil
}

func (c *Cloud) isSoldOut(machineType string) bool {
	until, ok := c.soldOut[machineType]
	return ok && c.opts.Clock() < until
}

func (l *lease) describe(now time.Duration) provider.Instance {
	got := provider.Instance{
		ID: l.rent.Name, Token: l.rent.Token, Type: l.rent.Type, MaxPrice: l.rent.MaxPrice(), Zone: l.rent.Zone,
		Age: now - l.rent.At, Ended: now >= l.endListedAt, Machine: provider.Machine{Name: l.rent.Name, Seat: l.rent.Seat},
	}
	if l.runs != nil {
		got.Runs = l.runs.ModelID
	}
	if runs := l.endListedAt == node.Never; runs || got.Ended {
		got.Mark = l.mark
	}
	return got
}
