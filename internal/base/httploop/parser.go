package httploop

import (
	"bufio"
	"io"
	"iter"
)

// maxSpareParsers is more than are usually in the middle of a request at once.
const maxSpareParsers = 64

// parser is a coroutine that runs the libraries' parsers, which expect a read to wait. A read that finds no bytes
// switches back to the loop, and wakes no thread. A connection has a parser only in the middle of a request or a frame,
// so the same one serves nearly all, and stays in the cache.
type parser struct {
	conn   *Conn
	buffer *bufio.Reader // for HTTP/1.1
	yield  func(finished bool) bool
	next   func() (finished, running bool)
	stop   func()
}

func (s *Server) takeParser() *parser {
	if last := len(s.parsers) - 1; last >= 0 {
		p := s.parsers[last]
		s.parsers = s.parsers[:last]
		return p
	}
	p := &parser{buffer: bufio.NewReader(nil)}
	p.next, p.stop = iter.Pull(func(yield func(bool) bool) {
		for p.yield = yield; ; {
			p.conn.protocol.parse(p)
			if !yield(true) {
				return
			}
		}
	})
	return p
}

// feed parses as many of the bytes as can be parsed now.
func (c *Conn) feed(data []byte) {
	mayParse := func() bool { return !c.closed && (c.parser != nil || c.protocol.wants()) }
	for c.in = data; len(c.in) > 0 && mayParse(); {
		if c.parser == nil {
			c.parser = c.server.takeParser()
			c.parser.conn = c
		}
		c.resume()
	}
	rest := c.in
	c.in = nil
	if !c.closed {
		c.protocol.parsed(rest)
	}
}

// resume runs the connection's parser until it has finished, or needs more bytes.
func (c *Conn) resume() {
	p, s := c.parser, c.server
	c.parsing = true
	finished, _ := p.next()
	c.parsing = false
	if !finished {
		return
	}
	c.parser, p.conn = nil, nil
	if len(s.parsers) < maxSpareParsers {
		s.parsers = append(s.parsers, p)
	} else {
		p.stop()
	}
}

// wait is for the parser. It waits for bytes, and reports whether the connection is still open.
func (c *Conn) wait() bool {
	for len(c.in) == 0 && !c.closed {
		c.parser.yield(false)
	}
	return !c.closed
}

// Read is for the parser, and waits for bytes.
func (c *Conn) Read(b []byte) (int, error) {
	if !c.wait() {
		return 0, io.ErrClosedPipe
	}
	n := copy(b, c.in)
	c.in = c.in[n:]
	return n, nil
}

// take is for the parser. It takes up to that many of the bytes that have arrived, in place.
func (c *Conn) take(most int64) []byte {
	piece := c.in[:min(int64(len(c.in)), most)]
	c.in = c.in[len(piece):]
	return piece
}
