package main

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"slices"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"

	pb "larkspur/internal/serve/oip/inference"
)

const (
	frameBytes       = 16 << 10 // as grpc-go and nghttp2 send them, whatever the server allows
	firstWindowBytes = 1<<16 - 1
	ownWindowBytes   = 1 << 30
	writeBufferBytes = 256 << 10
	readBufferBytes  = 64 << 10
	headerTableBytes = 4096
	grpcPrefixBytes  = 5
)

var errNoTrailers = errors.New("a stream ended without trailers")

// grpcCaller makes unary calls, or one streaming call, on one HTTP/2 connection and from one goroutine. grpc-go takes over three
// times HAProxy's CPU for a wide query, so on a few cores it couldn't keep HAProxy busy, and h2load can't check an answer.
type grpcCaller struct {
	net.Conn
	in      *bufio.Reader
	out     *bufio.Writer
	framer  *http2.Framer
	headers []hpack.HeaderField
	encoder *hpack.Encoder
	encoded bytes.Buffer
	patched []byte // the frame that holds a query's ID

	nextID  uint32
	calls   map[uint32]*call
	sending []*call       // oldest first
	shared  *sharedStream // nil for unary calls
	// What the server allows.
	window, streamWindow, maxStreams int
	received                         int // since our last window update
}

// h2Stream is the sending side of an HTTP/2 stream.
type h2Stream struct {
	id   uint32
	room int // beside the first window
}

// call is one query on its way.
type call struct {
	*query
	key            uint32 // in calls; for a unary call, the ID of its stream
	stream         *h2Stream
	due            time.Time // in a flood
	queryID        string
	unsent, answer []byte
	sent           int
}

func (r *rig) dialGRPC(addr, method string) (*grpcCaller, error) {
	conn, err := r.dial(addr, "h2")
	if err != nil {
		return nil, err
	}
	c := &grpcCaller{
		Conn: conn, in: bufio.NewReaderSize(conn, readBufferBytes), out: bufio.NewWriterSize(conn, writeBufferBytes),
		nextID: 1, calls: map[uint32]*call{}, window: firstWindowBytes, streamWindow: firstWindowBytes, maxStreams: 1, // until its settings come
		headers: []hpack.HeaderField{
			{Name: ":method", Value: "POST"},
			{Name: ":scheme", Value: "http"},
			{Name: ":authority", Value: "larkspur"},
			{Name: ":path", Value: method},
			{Name: "content-type", Value: "application/grpc"},
			{Name: "te", Value: "trailers"},
		},
	}
	if r.token != "" {
		c.headers = append(c.headers, hpack.HeaderField{Name: "authorization", Value: "Bearer " + r.token})
	}
	c.encoder, c.framer = hpack.NewEncoder(&c.encoded), http2.NewFramer(c.out, c.in)
	c.framer.ReadMetaHeaders = hpack.NewDecoder(headerTableBytes, nil)
	// A write to the buffer fails only if an earlier one has, which Flush reports. That holds for every write below.
	_, _ = c.out.WriteString(http2.ClientPreface)
	_ = c.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: ownWindowBytes})
	_ = c.framer.WriteWindowUpdate(0, ownWindowBytes)
	if method == pb.GRPCInferenceService_ModelStreamInfer_FullMethodName {
		c.shared = &sharedStream{h2Stream: c.newStream(1), byQueryID: map[string]*call{}}
	}
	return c, nil
}

func (c *grpcCaller) keepOpen(open int, next func() *query, ended func(error)) error {
	for {
		for len(c.calls) < open && c.hasRoom() {
			q := next()
			if q == nil {
				open = 0
				break
			}
			c.begin(q)
		}
		if len(c.calls) == 0 {
			return nil
		}
		if err := c.exchange(time.Time{}, func(_ *call, outcome error) { ended(outcome) }); err != nil {
			return err
		}
	}
}

func (c *grpcCaller) follow(s *schedule) error {
	var begun []*call // oldest first
	ended := func(c *call, outcome error) { s.ended(c.due, outcome) }
	for !s.over() || len(c.calls) > 0 {
		for ; len(begun) > 0 && time.Since(begun[0].due) > patience; begun = begun[1:] {
			if oldest := begun[0]; c.calls[oldest.key] != nil {
				c.cancel(oldest)
				c.forget(oldest)
				ended(oldest, errGivenUp)
			}
		}
		if c.hasRoom() {
			s.due(func(at time.Time) bool {
				next := c.begin(s.queries.pick())
				next.due = at
				begun = append(begun, next)
				return c.hasRoom()
			})
		}
		if err := c.exchange(time.Now().Add(floodTick), ended); err != nil {
			return err
		}
	}
	return nil
}

func (c *grpcCaller) hasRoom() bool { return c.shared != nil || len(c.calls) < c.maxStreams }

// exchange writes what the windows allow, and reads what has come. It waits for a frame until then, or for ever if that is zero.
func (c *grpcCaller) exchange(until time.Time, ended func(*call, error)) error {
	if c.shared == nil {
		c.sending = slices.DeleteFunc(c.sending, c.send)
	}
	for c.shared != nil && len(c.sending) > 0 && c.send(c.sending[0]) {
		c.sending = c.sending[1:]
	}
	if err := cmp.Or(c.out.Flush(), c.SetReadDeadline(until)); err != nil {
		return err
	}
	if _, err := c.in.Peek(1); errors.Is(err, os.ErrDeadlineExceeded) {
		return nil
	}
	err := c.SetReadDeadline(time.Time{})
	for more := true; more && err == nil; more = c.in.Buffered() > 0 {
		err = c.readFrame(ended)
	}
	return err
}

// newStream sends the headers of a stream with that ID.
func (c *grpcCaller) newStream(id uint32) h2Stream {
	c.encoded.Reset()
	for _, header := range c.headers {
		_ = c.encoder.WriteField(header)
	}
	_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: c.encoded.Bytes(), EndHeaders: true})
	return h2Stream{id: id}
}

func (c *grpcCaller) begin(q *query) *call {
	begun := &call{query: q, key: c.nextID, queryID: q.newID(), unsent: q.message}
	c.nextID += 2
	if c.shared != nil {
		begun.stream = &c.shared.h2Stream
		c.shared.byQueryID[begun.queryID] = begun
	} else {
		begun.stream = new(c.newStream(begun.key))
	}
	c.calls[begun.key], c.sending = begun, append(c.sending, begun)
	return begun
}

func (c *grpcCaller) forget(s *call) {
	delete(c.calls, s.key)
	if c.shared != nil {
		delete(c.shared.byQueryID, s.queryID)
	}
}

// cancel sends no more of a call, unless it is in the middle of its message on the shared stream.
func (c *grpcCaller) cancel(s *call) {
	if c.shared == nil {
		_ = c.framer.WriteRSTStream(s.stream.id, http2.ErrCodeCancel)
	}
	if c.shared == nil || s.sent == 0 {
		s.unsent = nil
	}
}

// send writes as much of a call as the windows allow, and reports whether that was all.
func (c *grpcCaller) send(s *call) bool {
	for {
		n := min(len(s.unsent), frameBytes, c.window, c.streamWindow+s.stream.room)
		if n <= 0 {
			return len(s.unsent) == 0
		}
		endsStream := n == len(s.unsent) && c.shared == nil
		_ = c.framer.WriteData(s.stream.id, endsStream, c.withID(s, s.unsent[:n]))
		s.unsent, s.sent, c.window = s.unsent[n:], s.sent+n, c.window-n
		s.stream.room -= n
	}
}

// withID returns the call's next bytes, with its own ID in place of the blank one.
func (c *grpcCaller) withID(s *call, next []byte) []byte {
	from, to := max(s.sent, s.idAt), min(s.sent+len(next), s.idAt+len(s.queryID))
	if from >= to {
		return next
	}
	c.patched = append(c.patched[:0], next...)
	copy(c.patched[from-s.sent:], s.queryID[from-s.idAt:to-s.idAt])
	return c.patched
}

func (c *grpcCaller) readFrame(ended func(*call, error)) error {
	frame, err := c.framer.ReadFrame()
	if err != nil {
		return err
	}
	if data, ok := frame.(*http2.DataFrame); ok {
		c.replenish(int(data.Length))
	}
	if frame.Header().StreamID == 0 {
		return c.connectionFrame(frame)
	}
	if c.shared != nil {
		return c.takeShared(frame, ended)
	}
	s := c.calls[frame.Header().StreamID]
	if s == nil {
		return nil
	}
	if over, outcome := s.take(frame); over {
		if len(s.unsent) > 0 {
			c.cancel(s)
		}
		c.forget(s)
		ended(s, outcome)
	}
	return nil
}

func (c *grpcCaller) replenish(bytes int) {
	c.received += bytes
	if c.received > ownWindowBytes/2 {
		_ = c.framer.WriteWindowUpdate(0, uint32(c.received))
		c.received = 0
	}
}

func (c *grpcCaller) connectionFrame(frame http2.Frame) error {
	switch f := frame.(type) {
	case *http2.WindowUpdateFrame:
		c.window += int(f.Increment)
	case *http2.PingFrame:
		return c.framer.WritePing(true, f.Data)
	case *http2.GoAwayFrame:
		return fmt.Errorf("the server sent GOAWAY: %v %s", f.ErrCode, f.DebugData())
	case *http2.SettingsFrame:
		if !f.IsAck() {
			return c.applySettings(f)
		}
	}
	return nil
}

func (c *grpcCaller) applySettings(f *http2.SettingsFrame) error {
	if size, ok := f.Value(http2.SettingInitialWindowSize); ok {
		c.streamWindow = int(size)
	}
	streams, _ := f.Value(http2.SettingMaxConcurrentStreams)
	c.maxStreams = cmp.Or(int(streams), math.MaxInt)
	return c.framer.WriteSettingsAck()
}

// take takes a frame of the call's stream.
func (s *call) take(frame http2.Frame) (over bool, outcome error) {
	switch f := frame.(type) {
	case *http2.WindowUpdateFrame:
		s.stream.room += int(f.Increment)
	case *http2.DataFrame:
		s.answer = append(s.answer, f.Data()...)
		return f.StreamEnded(), errNoTrailers
	case *http2.RSTStreamFrame:
		return true, fmt.Errorf("a stream was reset: %v", f.ErrCode)
	case *http2.MetaHeadersFrame:
		if f.StreamEnded() {
			return true, s.judge(f.Fields)
		}
	}
	return false, nil
}

func (s *call) judge(trailers []hpack.HeaderField) error {
	if code := field(trailers, "grpc-status"); code != "0" {
		return fmt.Errorf("gRPC status %q: %s", code, field(trailers, "grpc-message"))
	}
	var answer pb.ModelInferResponse
	if len(s.answer) < grpcPrefixBytes || proto.Unmarshal(s.answer[grpcPrefixBytes:], &answer) != nil {
		return errWrong
	}
	return s.checkAnswer(&answer)
}

func (s *call) checkAnswer(answer *pb.ModelInferResponse) error {
	if len(answer.GetRawOutputContents()) != 1 || (s.queryID != "" && answer.GetId() != s.queryID) {
		return errWrong
	}
	return s.check(answer.GetRawOutputContents()[0])
}

func field(fields []hpack.HeaderField, name string) string {
	for _, f := range fields {
		if f.Name == name {
			return f.Value
		}
	}
	return ""
}
