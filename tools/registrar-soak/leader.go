package main

import (
	"encoding/json"
	"slices"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/registrar"
)

// leader does what the leading controller does for the registrars: it briefs them, gives them their first identities and records their starts.
type leader struct {
	lineup config.Lineup
}

// inquirer is the leader's connection to one of them.
type inquirer struct {
	*leader
	addr string
	conn node.Conn
}

// lead starts a leader, and returns the lineup that it founds.
func lead(env node.Env, addrs []string, founded uint64) config.Lineup {
	const askEvery = 250 * time.Millisecond
	l := &leader{config.Lineup{Addrs: addrs, Handover: config.Handover{Founded: founded, Number: founded}}}
	for _, addr := range addrs {
		q := &inquirer{leader: l, addr: addr}
		node.Every(env, askEvery, func() {
			if q.conn == nil {
				q.conn = env.Dial(addr, node.Registrar, q)
			}
			node.SendJSON(q.conn, registrar.KindInquiry, registrar.Inquiry{Lineup: l.lineup, You: addr, Brief: true})
		})
	}
	return l.lineup
}

func (*inquirer) Opened(node.Conn) {}

func (q *inquirer) Closed(node.Conn, error) { q.conn = nil }

func (q *inquirer) Frame(_ node.Conn, kind byte, body []byte) {
	var a registrar.Account
	if kind != registrar.KindAccount || json.Unmarshal(body, &a) != nil {
		return
	}
	saved, shown := q.lineup.IdentityAt(q.addr), a.Identity
	if saved.ID == 0 && a.Candidate.ID != 0 {
		shown = a.Candidate
		shown.First = true
	}
	if shown.IsNewsAfter(saved) {
		q.lineup.Identities = append(slices.DeleteFunc(q.lineup.Identities, func(i config.Identity) bool { return i.Addr == q.addr }), shown)
	}
}
