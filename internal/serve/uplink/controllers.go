package uplink

import (
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/checked"
)

// seedsAfter is how long a dispatcher looks for the leader only among the controllers that it has been told of. Each of its seeds
// that has been removed may cost it a timeout. But a restore may have put the controllers back there.
const seedsAfter = 10 * time.Second

// controllers returns the addresses at which to look for the leader.
func (l *Link) controllers() []string {
	addrs := slices.Concat(l.saved, l.referred)
	if len(l.saved) == 0 || l.env.Now()-l.ackedAt >= seedsAfter {
		addrs = slices.Concat(l.opts.Controllers, addrs)
	}
	return distinct(addrs)
}

// useControllers takes a version's list. After a restore that is empty, and the controllers may be at any address known so far.
func (l *Link) useControllers(saved []string) {
	if len(saved) == 0 {
		l.opts.Controllers = distinct(slices.Concat(l.opts.Controllers, l.saved, l.referred))
	}
	l.saved, l.referred = saved, nil
}

func distinct(addrs []string) (list []string) {
	for _, addr := range addrs {
		if !slices.Contains(list, addr) {
			list = append(list, addr)
		}
	}
	return list
}

// SendNotLeader turns a dispatcher away. It names the controllers if they have been changed, so that one seed which still runs is enough.
func SendNotLeader(c node.Conn, controllers []string) {
	if len(controllers) == 0 {
		c.Reserve(KindNotLeader, 0, 0)
		return
	}
	checked.SendJSON(c, KindNotLeader, controllers)
}

// readReferral takes the addresses in a frame, and reports whether it could be read.
func (l *Link) readReferral(kind byte, body []byte) bool {
	var addrs []string
	if checked.ReadJSON(kind, body, &addrs) != nil {
		return false
	}
	l.referred = addrs
	return true
}
