package virtual

import "larkspur/internal/base/node/frame"

// SetZone puts the node in a zone, before it has any connection. Its links to nodes in other zones are counted. A node
// without a zone is local to all.
func (n *Node) SetZone(zone string) { n.zone = zone }

func crosses(a, b *Node) bool {
	return a.main.zone != b.main.zone && a.main.zone != "" && b.main.zone != ""
}

// Crossed counts the bytes of the frames that nodes have read from other zones, with what LeftOut adds to them.
func (w *World) Crossed() (bytes uint64) {
	for _, l := range w.lanes {
		bytes += l.crossed
	}
	return bytes
}

func (l *Lane) countCrossing(kind byte, body []byte) {
	l.crossed += uint64(frame.Header + len(body))
	if leftOut := l.world.LeftOut; leftOut != nil {
		l.crossed += leftOut(kind, body)
	}
}
