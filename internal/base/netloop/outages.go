package netloop

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/handshake"
)

const (
	// quietOutage is how long dials may fail before the log says so. Nodes start in any order, and restart.
	quietOutage = 3 * time.Second
	// repeatOutage is how often the log says so again. An address that isn't dialled for that long is forgotten.
	repeatOutage = time.Minute
)

// outages logs why a node can't connect to a peer. The roles only dial again, without a word.
type outages struct {
	mu     sync.Mutex
	byPeer map[node.Peer]*outage // Name is the address
}

// outage is a run of failed dials.
type outage struct{ began, lastFailed, logged time.Time }

// note takes the outcome of a dial.
func (o *outages) note(log *slog.Logger, peer node.Peer, began time.Time, err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	now, current := time.Now(), o.byPeer[peer]
	if err == nil {
		if current != nil && !current.logged.IsZero() {
			log.Info("connected to a peer after all", "peer_role", peer.Role, "peer", peer.Name)
		}
		delete(o.byPeer, peer)
		return
	}
	if current == nil || now.Sub(current.lastFailed) > repeatOutage {
		current = o.begin(peer, began)
	}
	current.lastFailed = now
	refused := errors.Is(err, handshake.ErrRefused)
	if now.Sub(current.logged) < repeatOutage || (!refused && now.Sub(current.began) < quietOutage) {
		return
	}
	current.logged = now
	switch {
	case refused:
		log.Warn("a peer has turned this node away", "peer", peer.Name, "reason", err)
	case errors.Is(err, context.Canceled): // the role lost patience
		log.Warn("can't connect to a peer", "peer_role", peer.Role, "peer", peer.Name, "reason", "it doesn't answer in time")
	default:
		log.Warn("can't connect to a peer", "peer_role", peer.Role, "peer", peer.Name, "reason", err)
	}
}

func (o *outages) begin(peer node.Peer, at time.Time) *outage {
	if o.byPeer == nil {
		o.byPeer = map[node.Peer]*outage{}
	}
	maps.DeleteFunc(o.byPeer, func(_ node.Peer, old *outage) bool { return time.Since(old.lastFailed) > repeatOutage })
	o.byPeer[peer] = &outage{began: at}
	return o.byPeer[peer]
}
