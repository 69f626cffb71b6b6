package gateway

import (
	"cmp"
	"compress/gzip"
	"compress/zlib"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"slices"

	"larkspur/internal/base/memory"
	"larkspur/internal/base/payload"
)

const (
	// firstBufferBytes holds a typical query without features.
	firstBufferBytes = 4 << 10
	// pieceBytes holds the IDs of the largest query, and takes a front under a millisecond to decode as JSON.
	pieceBytes = 128 << 10
	// lightBytes of raw tensors take a front no longer than that, even if they have to be converted.
	lightBytes = 2 << 20
	// maxAdvanceBytes bounds the buffers' room for bytes that have only been declared. It is beside MaxHeldBytes.
	maxAdvanceBytes = 32 << 20
	// inflaterBytes is a decompressor's window and tables.
	inflaterBytes = 64 << 10
)

var (
	errNoRoom   = errors.New("this server holds too many requests and answers")
	errTooLarge = fmt.Errorf("a body may have %d bytes", MaxBodyBytes)
	errOutgrown = errors.New("reading this body takes more memory than this server has for one request")
)

// meter counts one request's memory against MaxHeldBytes, always before it is allocated: first the body as it arrives,
// then what decoding it will take, and last its answer. Going by the declared length would miss chunked and compressed bodies, and let a
// few clients that send only headers shut out all others.
//
// A body lands once, in a buffer of its declared size, if there is an advance for that. Those who declare bodies and send none
// can use up only the advances. Other bodies then grow by copying, and large ones are gathered in pieces.
type meter struct {
	gateway *Gateway
	account
	bytes int64
	// outgrown says that the latest bytes to be refused would be refused by an idle gateway too.
	outgrown bool

	body     payload.Ref // that first lies in
	first    []byte      // the body, or its first piece
	rest     net.Buffers // its other pieces
	length   int64
	declared int64 // the size that first may grow to, or 0 for pieceBytes
	advance  int64 // the part of body that isn't counted yet
}

// newMeter admits a request, until the meter's release.
func (g *Gateway) newMeter(a account) (meter, *failure) {
	var f *failure
	if a.fits(openQueries, 1, g.open.Load(), memory.Bound[int64](MaxOpen)) {
		f = g.admit(0)
	} else {
		f = unavailable.because("this server has too many queries open, and this caller has its share of them")
	}
	if f != nil {
		a.tenant.refused.Add(1)
		return meter{}, f
	}
	a.add(openQueries, 1)
	return meter{gateway: g, account: a}, nil
}

// release does nothing to a meter that is zero, or released.
func (m *meter) release() {
	m.dropBody()
	if m.gateway != nil {
		m.gateway.leave(m.bytes)
		m.gateway = nil
		m.account.add(openQueries, -1)
		m.account.add(heldBytes, -m.bytes)
	}
}

// dropBody says that nothing points into the body any more.
func (m *meter) dropBody() {
	m.repay(m.advance)
	m.body.Release()
	m.first, m.rest = nil, nil
}

func (m *meter) repay(bytes int64) {
	if bytes > 0 {
		m.gateway.advanced.Add(-bytes)
		m.advance -= bytes
	}
}

// expect takes the body's declared size, which is negative if there is none. It does nothing to a meter that is zero.
func (m *meter) expect(size int64) {
	if m.gateway == nil || size <= 0 {
		return
	}
	if size <= lightBytes {
		m.declared = size
	}
	if size <= firstBufferBytes {
		return
	}
	m.gateway.advanced.Add(size)
	m.advance = size
	if m.gateway.advanced.Load() > memory.Bound[int64](maxAdvanceBytes) {
		m.repay(size)
		return
	}
	m.moveTo(int(size))
}

// moveTo gives first a buffer of that size.
func (m *meter) moveTo(size int) {
	outgrown := m.body
	m.body = payload.New(size)
	m.first = append(m.body.Bytes()[:0], m.first...)
	outgrown.Release()
}

// take reports whether there was room for more bytes.
func (m *meter) take(bytes int64) bool {
	if held := m.gateway.held.Add(bytes); !m.fits(heldBytes, bytes, held-bytes, memory.Bound[int64](MaxHeldBytes)) {
		m.gateway.held.Add(-bytes)
		m.tenant.refused.Add(1)
		m.outgrown = !m.fitsAlone(bytes, m.bytes, memory.Bound[int64](MaxHeldBytes))
		return false
	}
	m.account.add(heldBytes, bytes)
	m.bytes += bytes
	return true
}

// noRoom says why take has just failed. A caller that is told "unavailable" tries again, for ever if its request can never fit.
func (m *meter) noRoom() error {
	if m.outgrown {
		return errOutgrown
	}
	return errNoRoom
}

// cover reports whether there is room for an answer of that size, in place of the request.
func (m *meter) cover(bytes int) bool {
	return m.gateway == nil || int64(bytes) <= m.bytes || m.take(int64(bytes)-m.bytes)
}

// spare is take for bytes that the job can do without. They never keep others out.
func (m *meter) spare(bytes int) bool {
	return m.gateway.held.Load() < memory.Bound[int64](MaxHeldBytes)/4 && m.take(int64(bytes))
}

// force is cover whether or not there is room.
func (m *meter) force(bytes int) {
	if more := int64(bytes) - m.bytes; more > 0 && m.gateway != nil {
		m.count(more)
	}
}

// shrink gives back what decoding has not used, so that the meter counts no more than that many bytes.
func (m *meter) shrink(bytes int) {
	if less := m.bytes - int64(bytes); less > 0 {
		m.count(-less)
	}
}

func (m *meter) count(more int64) {
	m.gateway.held.Add(more)
	m.account.add(heldBytes, more)
	m.bytes += more
}

// add gathers the body's next bytes.
func (m *meter) add(b []byte) *failure {
	m.length += int64(len(b))
	if m.length > MaxBodyBytes {
		return readFailure(errTooLarge)
	}
	if m.advance > 0 {
		due := int64(len(b))
		m.repay(due)
		if m.advance == 0 {
			due += int64(m.body.Footprint() - m.body.Len())
		}
		if !m.take(due) {
			return readFailure(m.noRoom())
		}
	}
	for len(b) > 0 {
		last := &m.first
		if m.rest != nil {
			last = &m.rest[len(m.rest)-1]
		}
		if n := min(len(b), cap(*last)-len(*last)); n > 0 {
			*last, b = appendAligned(*last, b[:n]), b[n:]
			continue
		}
		size := min(max(2*cap(m.first), firstBufferBytes), int(cmp.Or(m.declared, pieceBytes)))
		switch more := size - cap(m.first); {
		case more > 0 && m.take(int64(more)):
			m.moveTo(size)
		case more <= 0 && m.take(pieceBytes):
			m.rest = append(m.rest, make([]byte, 0, pieceBytes))
		default:
			return readFailure(m.noRoom())
		}
	}
	return nil
}

// appendAligned is append, where there is room. A body's buffer has left the cache since its last use, and the runtime copies
// to such memory a third sooner on Intel processors if the place is aligned. After a gRPC call's first frame, it isn't.
func appendAligned(to, b []byte) []byte {
	const alignment = 16
	head := min(-len(to)&(alignment-1), len(b))
	return append(append(to, b[:head]...), b[head:]...)
}

// assemble returns the body in one piece, decompressed. With a failure it returns the start of the body, if it has that.
func (m *meter) assemble(encoding string) (body []byte, _ *failure) {
	if encoding == "" && m.rest == nil {
		return m.first, nil
	}
	pieces := append(net.Buffers{m.first}, m.rest...)
	m.rest = nil // each piece is freed once it has been read
	var source io.Reader = &pieces
	var err error
	switch {
	case encoding == "":
		if !m.take(m.length) {
			return m.first, readFailure(m.noRoom())
		}
		body = make([]byte, 0, m.length+1) // with room for the read that finds the end
	case !m.take(inflaterBytes):
		err = m.noRoom()
	default:
		source, err = inflate(source, encoding)
	}
	for err == nil {
		if len(body) == cap(body) {
			size := max(min(2*int64(cap(body)), MaxBodyBytes+1), firstBufferBytes)
			if !m.take(size - int64(cap(body))) {
				err = m.noRoom()
				break
			}
			body = grow(body, size)
		}
		var n int
		n, err = source.Read(body[len(body):min(cap(body), len(body)+pieceBytes)])
		body = body[:len(body)+n]
		if len(body) > MaxBodyBytes {
			err = errTooLarge
		}
	}
	return body, readFailure(err)
}

func inflate(source io.Reader, encoding string) (io.Reader, error) {
	switch encoding {
	case "gzip", "x-gzip":
		return gzip.NewReader(source)
	case "deflate":
		return zlib.NewReader(source)
	}
	return nil, fmt.Errorf("its Content-Encoding is %.32q; use gzip, deflate or none", encoding)
}

// grow moves a body to a buffer of that size. The runtime can't interrupt a copy, and a garbage collection that waits for
// one stops every goroutine, the dispatcher's loop too. So it copies a piece at a time, and yields in between.
func grow(body []byte, size int64) []byte {
	grown := make([]byte, 0, size)
	for piece := range slices.Chunk(body, pieceBytes) {
		if len(grown) > 0 {
			runtime.Gosched()
		}
		grown = append(grown, piece...)
	}
	return grown
}

func readFailure(err error) *failure {
	switch {
	case errors.Is(err, io.EOF):
		return nil
	case errors.Is(err, errTooLarge), errors.Is(err, errOutgrown):
		return tooLarge.because(err.Error())
	case errors.Is(err, errNoRoom):
		return unavailable.because(err.Error())
	}
	return invalid.because("the body can't be read: " + err.Error())
}

// takeWeight finds room to decode a body. Its arguments are the results of weighing it.
func (m *meter) takeWeight(weight int64, err error) *failure {
	if err != nil {
		return invalid.because(err.Error())
	}
	if !m.take(weight) {
		return readFailure(m.noRoom())
	}
	return nil
}
