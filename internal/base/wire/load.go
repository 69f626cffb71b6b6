package wire

import (
	"time"

	"larkspur/internal/base/node"
)

// KindLoad goes from a dispatcher to a client, with the Status that answers a Ping, if the cluster has more cells than
// a client's subset. It holds a Load.
const KindLoad = KindWon + 1

// Load tells a client how busy a cell is, so that it can move load among the dispatchers of its subset.
type Load struct {
	Echo time.Duration // Now of the ping that this answers
	// Work is all that the cell has been offered, as the time that it takes at the weight that the cell asked for. It only
	// rises, and its rate is the cell's utilization.
	Work time.Duration
	// Refusing says that the cell has been refusing queries as overloaded for some time.
	Refusing bool
	// Versions has the work of each model version of the cell's that has more cells than a client's subset.
	Versions []VersionWork
}

// VersionWork is Load.Work for one model version's machines.
type VersionWork struct {
	Target uint64
	Work   time.Duration
}

const loadHeader, versionWorkBytes = 17, 16

// Send writes the load.
func (l *Load) Send(c node.Conn) {
	b := c.Reserve(KindLoad, loadHeader+versionWorkBytes*len(l.Versions), 0)
	putTime(b, l.Echo)
	putTime(b[8:], l.Work)
	b[16] = flag(l.Refusing)
	b = b[loadHeader:]
	for _, v := range l.Versions {
		le.PutUint64(b, v.Target)
		putTime(b[8:], v.Work)
		b = b[versionWorkBytes:]
	}
}

// Parse reads a load, and reuses its list.
func (l *Load) Parse(b []byte) error {
	if len(b) < loadHeader || (len(b)-loadHeader)%versionWorkBytes != 0 || b[16] > 1 {
		return ErrMalformed
	}
	*l = Load{getTime(b), getTime(b[8:]), b[16] != 0, l.Versions[:0]}
	for b = b[loadHeader:]; len(b) > 0; b = b[versionWorkBytes:] {
		l.Versions = append(l.Versions, VersionWork{le.Uint64(b), getTime(b[8:])})
	}
	return nil
}
