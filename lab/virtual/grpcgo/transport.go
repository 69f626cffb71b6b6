package grpcgo

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"

	"larkspur/lab/virtual/kernel"
)

const (
	frameHeaderBytes, prefixBytes = 9, 5
	// maxDataBytes is the library's largest frame, whatever the server allows.
	maxDataBytes  = 16 << 10
	defaultWindow = 65535
	// maxReplayBytes of a call's messages are kept for another attempt.
	maxReplayBytes = 256 << 10
)

// attempt is a call's state on one connection.
type attempt struct {
	transport    *transport // nil before it is picked, and once it is over
	id           uint32     // 0 while it waits for a free stream
	part, offset int        // of its next byte to send
	unsent, sent int
	credit       int  // its window is this plus the connection's initialWindow
	active       bool // it is in the transport's list
	sentEnd      bool
	charged      int // messages

	received   []byte // the start of a message
	unreported int    // bytes received since its last WINDOW_UPDATE
}

// transport is one HTTP/2 connection. Its frames go to a buffer, so no write fails.
type transport struct {
	channel *Channel
	addr    netip.AddrPort
	socket  *kernel.Conn
	window  int // ours
	// greeted is called once the server's settings have come. lost is called once, when it will take no more calls.
	greeted, lost func()

	framer  *http2.Framer
	in      bytes.Buffer
	block   bytes.Buffer
	encoder *hpack.Encoder
	decoder *hpack.Decoder
	heard   time.Duration
	// The fields of the header block that is arriving.
	status, message string
	endsStream      bool

	streams                               map[uint32]*Call
	waiting                               []*Call // for a free stream
	active                                []*Call // that have something to send, in turn
	lastID                                uint32
	maxStreams, initialWindow, sendWindow int
	unreported                            int
	listed, draining, closed              bool
}

func (ch *Channel) dial(addr netip.AddrPort, window int, greeted, lost func()) *transport {
	t := &transport{
		channel: ch, addr: addr, window: window, greeted: greeted, lost: lost, streams: map[uint32]*Call{},
		maxStreams: math.MaxInt32, initialWindow: defaultWindow, sendWindow: defaultWindow,
	}
	t.socket = ch.process.Dial(addr, t)
	t.socket.ResetOnClose(true)
	t.framer, t.encoder = http2.NewFramer(t.socket, &t.in), hpack.NewEncoder(&t.block)
	t.framer.SetReuseFrames()
	t.decoder = hpack.NewDecoder(4096, func(f hpack.HeaderField) {
		switch f.Name {
		case "grpc-status":
			t.status = f.Value
		case "grpc-message":
			t.message = f.Value
		}
	})
	return t
}

// Opened implements kernel.Dialer.
func (t *transport) Opened() {
	_, _ = t.socket.Write([]byte(http2.ClientPreface))
	if t.window > defaultWindow {
		_ = t.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: uint32(t.window)})
		_ = t.framer.WriteWindowUpdate(0, uint32(t.window-defaultWindow))
	} else {
		_ = t.framer.WriteSettings()
	}
	t.list()
}

// list has flush called at the end of the turn.
func (t *transport) list() {
	if !t.listed {
		t.listed, t.channel.written = true, append(t.channel.written, t)
	}
}

// Writable implements kernel.Dialer.
func (t *transport) Writable() { t.list() }

func (t *transport) open(c *Call) {
	c.transport, t.waiting = t, append(t.waiting, c)
	t.list()
}

// activate follows anything that may let a call send more.
func (t *transport) activate(c *Call) {
	if c.id != 0 && !c.active && (c.unsent > 0 || c.closed && !c.sentEnd) {
		c.active, t.active = true, append(t.active, c)
		t.list()
	}
}

// flush opens streams and sends their data, a frame from each in turn, until a window or the socket is full.
func (t *transport) flush() {
	for !t.closed && !t.socket.Full() {
		opened := t.openNext()
		if sent := t.sendNext(); !opened && !sent {
			break
		}
	}
	t.socket.Flush()
	t.listed = false
}

func (t *transport) openNext() bool {
	if len(t.waiting) == 0 || len(t.streams) >= t.maxStreams {
		return false
	}
	c := t.waiting[0]
	t.waiting[0], t.waiting = nil, t.waiting[1:]
	if c.transport != t {
		return true // it has been cancelled
	}
	t.lastID = (t.lastID + 1) | 1
	c.id, t.streams[t.lastID] = t.lastID, c
	c.chargeCalls(t.socket)
	_ = t.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: c.id, BlockFragment: t.headers(c), EndHeaders: true})
	t.activate(c)
	if c.Drained != nil && c.unsent == 0 {
		c.Drained()
	}
	return true
}

func (t *transport) headers(c *Call) []byte {
	o := &t.channel.opts
	t.block.Reset()
	for _, f := range [...][2]string{
		{":method", "POST"}, {":scheme", "http"}, {":path", c.Method}, {":authority", o.Target},
		{"content-type", "application/grpc"}, {"user-agent", "grpc-go/1.86.0"}, {"te", "trailers"},
	} {
		_ = t.encoder.WriteField(hpack.HeaderField{Name: f[0], Value: f[1]})
	}
	if c.Deadline > 0 {
		// The library's value differs from call to call, so its entries in the table of headers are of no use.
		_ = t.encoder.WriteField(hpack.HeaderField{Name: "grpc-timeout", Value: encodeTimeout(c.Deadline - t.channel.loop.Now()), Sensitive: true})
	}
	if c.endpoint != nil {
		for _, f := range o.Metadata {
			_ = t.encoder.WriteField(f)
		}
	}
	return t.block.Bytes()
}

// encodeTimeout uses the finest unit that eight digits allow.
func encodeTimeout(d time.Duration) string {
	d, unit := max(d, 0), 0
	for ; d >= 1e8; unit++ {
		d = (d + 999) / 1000
	}
	return strconv.FormatInt(int64(d), 10) + "numS"[unit:unit+1]
}

func (t *transport) sendNext() bool {
	if len(t.active) == 0 || t.sendWindow <= 0 {
		return false
	}
	c := t.active[0]
	t.active[0], t.active = nil, t.active[1:]
	if c.transport != t {
		return true
	}
	c.active = false
	size := min(c.unsent, maxDataBytes, t.sendWindow, max(t.initialWindow+c.credit, 0))
	if size == 0 && c.unsent > 0 {
		return true // until its window opens
	}
	c.chargeCalls(t.socket)
	c.unsent, c.sent, c.credit, t.sendWindow = c.unsent-size, c.sent+size, c.credit-size, t.sendWindow-size
	c.sentEnd = c.closed && c.unsent == 0
	header := [frameHeaderBytes]byte{byte(size >> 16), byte(size >> 8), byte(size), byte(http2.FrameData)}
	if c.sentEnd {
		header[4] = byte(http2.FlagDataEndStream)
	}
	binary.BigEndian.PutUint32(header[5:], c.id)
	_, _ = t.socket.Write(header[:])
	c.writeData(t.socket, size)
	t.activate(c)
	if c.Drained != nil && c.unsent == 0 {
		c.Drained()
	}
	return true
}

func (c *Call) writeData(socket *kernel.Conn, size int) {
	for size > 0 {
		rest := c.parts[c.part][c.offset:]
		n, _ := socket.Write(rest[:min(size, len(rest))])
		size, c.offset = size-n, c.offset+n
		if n == len(rest) {
			c.part, c.offset = c.part+1, 0
		}
	}
	c.committed = c.committed || c.sent > maxReplayBytes
	if c.committed {
		c.parts, c.part = slices.Delete(c.parts, 0, c.part), 0
	}
}

// Arrive implements kernel.Dialer.
func (t *transport) Arrive(_ time.Duration, data []byte, end error) {
	t.in.Write(data)
	t.heard = t.channel.loop.Now()
	for b := t.in.Bytes(); !t.closed && len(b) >= frameHeaderBytes; b = t.in.Bytes() {
		if size := int(b[0])<<16 | int(b[1])<<8 | int(b[2]); len(b) < frameHeaderBytes+size {
			break
		}
		frame, err := t.framer.ReadFrame()
		if err != nil {
			panic("the gateway has sent a bad frame: " + err.Error())
		}
		t.take(frame)
	}
	if end != nil {
		t.close()
	}
}

func (t *transport) take(frame http2.Frame) {
	c := t.streams[frame.Header().StreamID]
	switch f := frame.(type) {
	case *http2.SettingsFrame:
		t.takeSettings(f)
	case *http2.PingFrame:
		if !f.IsAck() {
			_ = t.framer.WritePing(true, f.Data)
			t.list()
		}
	case *http2.WindowUpdateFrame:
		if f.StreamID == 0 {
			t.sendWindow += int(f.Increment)
			t.list()
		} else if c != nil {
			c.credit += int(f.Increment)
			t.activate(c)
		}
	case *http2.HeadersFrame:
		t.status, t.message, t.endsStream = "", "", f.StreamEnded()
		t.takeHeaders(c, f.HeaderBlockFragment(), f.HeadersEnded())
	case *http2.ContinuationFrame:
		t.takeHeaders(c, f.HeaderBlockFragment(), f.HeadersEnded())
	case *http2.DataFrame:
		t.takeData(c, f.Data())
	case *http2.RSTStreamFrame:
		t.takeReset(c, f.ErrCode)
	case *http2.GoAwayFrame:
		t.takeGoAway(f.LastStreamID)
	}
}

func (t *transport) takeSettings(f *http2.SettingsFrame) {
	if f.IsAck() {
		return
	}
	if n, ok := f.Value(http2.SettingMaxConcurrentStreams); ok {
		t.maxStreams = int(n)
	}
	if n, ok := f.Value(http2.SettingInitialWindowSize); ok {
		t.initialWindow = int(n)
		for _, c := range t.calls() {
			t.activate(c)
		}
	}
	_ = t.framer.WriteSettingsAck()
	t.list()
	if greeted := t.greeted; greeted != nil {
		t.greeted = nil
		greeted()
	}
}

// calls returns those that have streams, oldest first.
func (t *transport) calls() []*Call {
	return slices.SortedFunc(maps.Values(t.streams), func(a, b *Call) int { return int(a.id) - int(b.id) })
}

func (t *transport) takeHeaders(c *Call, fragment []byte, whole bool) {
	if _, err := t.decoder.Write(fragment); err != nil {
		panic("the gateway has sent bad headers: " + err.Error())
	}
	if !whole {
		return
	}
	_ = t.decoder.Close() // it fails only on a block that is cut short
	if c == nil {
		return
	}
	c.committed = true
	if !t.endsStream {
		return
	}
	if !c.closed {
		_ = t.framer.WriteRSTStream(c.id, http2.ErrCodeNo)
	}
	code, err := strconv.Atoi(t.status)
	if err != nil {
		code = int(codes.Unknown)
	}
	text, _ := url.PathUnescape(t.message) // the gateway has escaped it
	t.remove(c)
	c.end(codes.Code(code), text)
}

func (t *transport) takeData(c *Call, data []byte) {
	t.report(0, &t.unreported, len(data))
	if c == nil {
		return
	}
	t.report(c.id, &c.unreported, len(data))
	if len(c.received) > 0 {
		data = append(c.received, data...)
	}
	for len(data) >= prefixBytes && !c.ended {
		end := prefixBytes + int(binary.BigEndian.Uint32(data[1:]))
		if len(data) < end {
			break
		}
		c.Handler.Message(data[prefixBytes:end])
		data = data[end:]
	}
	c.received = append(c.received[:0], data...)
}

// report renews one of our windows once a quarter of it is used.
func (t *transport) report(stream uint32, unreported *int, bytes int) {
	*unreported += bytes
	if *unreported >= t.window/4 {
		_ = t.framer.WriteWindowUpdate(stream, uint32(*unreported))
		*unreported = 0
		t.list()
	}
}

func (t *transport) takeReset(c *Call, code http2.ErrCode) {
	if c == nil {
		return
	}
	t.remove(c)
	if code == http2.ErrCodeRefusedStream {
		c.unprocessed()
	} else {
		c.end(codes.Canceled, "")
	}
}

func (t *transport) takeGoAway(lastID uint32) {
	t.drain()
	for _, c := range t.calls() {
		if c.id > lastID && c.transport == t {
			t.remove(c)
			c.unprocessed()
		}
	}
}

func (t *transport) cancel(c *Call) {
	if c.id != 0 {
		_ = t.framer.WriteRSTStream(c.id, http2.ErrCodeCancel)
	}
	t.remove(c)
}

func (t *transport) remove(c *Call) {
	delete(t.streams, c.id)
	c.transport = nil
	if len(t.waiting) > 0 || t.socket.Pending() > 0 {
		t.list()
	}
	if t.draining && len(t.streams) == 0 {
		t.close()
	}
}

// drain takes no more calls, and closes the connection once those that have streams have ended.
func (t *transport) drain() {
	if t.draining {
		return
	}
	t.draining = true
	t.lost()
	waiting := t.waiting
	t.waiting = nil
	for _, c := range waiting {
		switch {
		case c.transport != t:
		case c.endpoint == nil:
			c.end(codes.Unavailable, "")
		default:
			c.startAgain()
		}
	}
	if len(t.streams) == 0 {
		t.close()
	}
}

func (t *transport) close() {
	if t.closed {
		return
	}
	t.closed = true
	t.socket.Close()
	t.drain()
	for _, c := range t.calls() {
		t.remove(c)
		c.end(codes.Unavailable, "")
	}
}
