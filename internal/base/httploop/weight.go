package httploop

import (
	"slices"

	"larkspur/internal/base/sets"
)

// The parsers' buffers grow with what a client sends, before any handler can count it or ask for a token. Thousands of
// connections could each fill theirs. So only a few may be heavy at once, and the host that has most of them gives up its oldest.
const (
	// maxHeavy is for each server. One takes up to 150 KiB.
	maxHeavy = 64
	// lightBytes is far over the head of a usual request, and over a whole probe.
	lightBytes = 4 << 10
)

type weight struct {
	host      uint32 // see SetHost
	stranger  bool   // see SetStranger
	gathering bool   // it is in the middle of a header block of over lightBytes
	heavy     bool
}

// SetStranger says whether the client has yet to show that it may be served. A stranger may make small requests, and must
// read their answers. Otherwise it may be dropped.
func (c *Conn) SetStranger(on bool) { c.stranger = on }

// SetHost names the client's host.
func (c *Conn) SetHost(host uint32) { c.host = host }

// weigh follows the parsing of that many bytes. A stranger stays heavy, since the buffers never shrink.
func (c *Conn) weigh(bytes int) {
	grown := c.heavy || c.parser != nil || bytes > lightBytes
	heavy := c.gathering || (c.stranger && grown)
	c.setHeavy(!c.closed && heavy)
}

func (c *Conn) setHeavy(on bool) {
	s := c.server
	switch {
	case on == c.heavy:
	case on:
		c.heavy, s.heavy = true, append(s.heavy, c)
		if len(s.heavy) > maxHeavy {
			sets.FirstOfCommonest(s.heavy, func(c *Conn) uint32 { return c.host }).Close()
		}
	default:
		i := slices.Index(s.heavy, c)
		c.heavy, s.heavy = false, slices.Delete(s.heavy, i, i+1)
	}
}
