package blame

import (
	"maps"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/retry"
)

// The other dispatchers are told at most every tellEvery, on connections that last for tellWait.
const tellEvery, tellWait = 50 * time.Millisecond, time.Second

// Memory is what one cell knows of its models' failures. It shares crashes and debuts with the other dispatchers, since any of
// them may get a fatal query next, and may hold the pool's last server.
type Memory struct {
	Crashes   retry.Crashes // call TellSoon after a change
	Sightings Sightings

	env     node.Env
	peers   func() []string
	debuts  map[uint64]*Debut // by version
	untold  wire.Debuts
	toldAt  time.Duration
	telling bool // a timer is set for that
}

// NewMemory returns an empty one. peers lists the addresses of the other dispatchers.
func NewMemory(env node.Env, peers func() []string) *Memory {
	return &Memory{Sightings: Sightings{}, env: env, peers: peers, debuts: map[uint64]*Debut{}}
}

// Debut returns that of the version with that key, which all its machines in the cell share.
func (m *Memory) Debut(key uint64) *Debut {
	if m.debuts[key] == nil {
		m.debuts[key] = new(Debut)
	}
	return m.debuts[key]
}

// HasDebuts reports whether any version has one.
func (m *Memory) HasDebuts() bool { return len(m.debuts) > 0 }

// KeepDebuts forgets all others, once they are no longer barred.
func (m *Memory) KeepDebuts(now time.Duration, held map[*Debut]bool) {
	maps.DeleteFunc(m.debuts, func(_ uint64, b *Debut) bool { return !held[b] && now >= b.barredUntil })
}

// HearDebuts acts on some verdicts.
func (m *Memory) HearDebuts(now time.Duration, news wire.Debuts) {
	for key, verdict := range news {
		if b := m.debuts[key]; b != nil {
			b.take(now, verdict)
		}
	}
}

// EndDebut acts on a verdict of this cell's, and tells the others. By way of the leader that takes up to half a second, in which this
// cell would get all of a busy model's load.
func (m *Memory) EndDebut(now time.Duration, key uint64, verdict wire.Debut) {
	news := wire.Debuts{key: verdict}
	m.HearDebuts(now, news)
	maps.Copy(news, m.untold)
	m.untold = news
	m.TellSoon(now)
}

// TellSoon has the other dispatchers told, if there is any news.
func (m *Memory) TellSoon(now time.Duration) {
	if hasNews := m.Crashes.HasUntold() || len(m.untold) > 0; hasNews && !m.telling {
		m.telling = true
		m.env.NewTimer(m.tell).Set(max(now, m.toldAt+tellEvery))
	}
}

func (m *Memory) tell() {
	news := teller{crashes: m.Crashes.Untold(), debuts: m.untold}
	m.telling, m.toldAt, m.untold = false, m.env.Now(), nil
	for _, addr := range m.peers() {
		m.env.NewTimer(m.env.Dial(addr, node.Dispatcher, news).Close).Set(m.toldAt + tellWait)
	}
}

// teller is the handler of a connection that carries only this news.
type teller struct {
	crashes wire.Crashes
	debuts  wire.Debuts
}

func (teller) Frame(node.Conn, byte, []byte) {}
func (teller) Closed(node.Conn, error)       {}

func (t teller) Opened(c node.Conn) {
	t.crashes.Send(c)
	if len(t.debuts) > 0 {
		node.SendJSON(c, wire.KindDebuts, t.debuts)
	}
}
