package wire

import "larkspur/internal/base/node"

// KindCrashes goes from a dispatcher to each of the others, on a connection of its own: Crashes.
const KindCrashes byte = 95

// KindDebuts may follow it: Debuts as JSON.
const KindDebuts = KindCrashes + 1

// Debuts has the versions that a cell has just found Proven or Barred, or lost a server under, by their keys.
type Debuts map[uint64]Debut

// These values are only in Debuts. They say how many servers have gone down under a proven version, one after another.
const (
	CrashedOnce  Debut = "crashed once"
	CrashedTwice Debut = "crashed twice"
)

// Crashes counts the model servers that have gone down under some queries, by a hash of each one's content. A count
// of 0 stands for the loss of one worker.
type Crashes map[uint64]uint8

// Cleared, in place of a count, says that the content has been scored since.
const Cleared = 255

const crashBytes = 9

// Send writes them, in any order.
func (all Crashes) Send(c node.Conn) {
	b := c.Reserve(KindCrashes, crashBytes*len(all), 0)
	for content, count := range all {
		le.PutUint64(b, content)
		b[8], b = count, b[crashBytes:]
	}
}

// ParseCrashes reads them.
func ParseCrashes(b []byte) (Crashes, error) {
	if len(b)%crashBytes != 0 {
		return nil, ErrMalformed
	}
	all := Crashes{}
	for ; len(b) > 0; b = b[crashBytes:] {
		all[le.Uint64(b)] = b[8]
	}
	return all, nil
}
