package gateway

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"larkspur/internal/base/httploop"
	"larkspur/internal/base/wire"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/internal/serve/tracing"
	"larkspur/internal/serve/xds"
)

// This file is gRPC's mapping onto HTTP/2: a call's headers, its length-prefixed messages, and its status.

// prefixBytes come before each message: a flag for compression, and the length.
const prefixBytes = 5

var (
	// Answers are never compressed: a compressor takes a megabyte, and scores don't shrink.
	grpcHeaders = []httploop.Field{
		{Name: ":status", Value: "200"}, {Name: "content-type", Value: "application/grpc"}, {Name: "grpc-accept-encoding", Value: "identity,deflate,gzip"},
	}
	grpcTurnedAway = appendStatus(slices.Clip(grpcHeaders), codes.Unavailable, unavailable.because(string(causeNoCPU)).Error())
	errNotOne      = status.Error(codes.Internal, "a unary call takes exactly one message")
	errCutShort    = status.Error(codes.Internal, "the call ended in the middle of a message")
)

// grpcCall is what all gRPC calls share.
type grpcCall struct {
	*call
	encoding  string // of the messages that are flagged as compressed
	streaming bool   // each of its messages is a query

	prefix   [prefixBytes]byte
	prefixed int   // bytes of the prefix that have come
	left     int64 // bytes of the message that haven't
	begun    bool  // the answer has
}

// messages takes a call's messages in pieces.
type messages interface {
	// takes reports whether more bytes are wanted.
	takes() bool
	begin(size int64)
	piece([]byte)
	end()
}

// grpcRequest is the headers that a call is served by.
type grpcRequest struct {
	method, path, contentType, timeout string
	traceparent                        []string
}

// openGRPC serves a call. If that is to ModelInfer, it lies within unary.
func (g *Gateway) openGRPC(base *call, unary *unaryCall) httploop.Receiver {
	c := grpcCall{call: base}
	r := c.readHeaders()
	if r.method != http.MethodPost || !strings.HasPrefix(r.contentType, "application/grpc") {
		c.exchange.Respond(http.StatusUnsupportedMediaType, nil, []byte("This port speaks only gRPC.\n"))
		return base
	}
	m := g.services.methods[r.path]
	if err := c.admit(&r, m); err != nil {
		c.finish(err)
		return base
	}
	switch r.path {
	case pb.GRPCInferenceService_ModelInfer_FullMethodName:
		if f := c.sending.readDate(c.exchange.Field(sentAtHeader)); f != nil {
			c.finish(g.refused(f).status())
			return base
		}
		unary.grpcCall = c
		return unary
	case pb.GRPCInferenceService_ModelStreamInfer_FullMethodName:
		return newStreamCall(c)
	case xds.Method:
		discovery, err := newDiscoveryCall(c)
		if err != nil {
			c.finish(err)
			return base
		}
		return discovery
	}
	return newServiceCall(c, m)
}

func (c *grpcCall) readHeaders() (r grpcRequest) {
	for _, f := range c.exchange.Fields() {
		switch f.Name {
		case ":method":
			r.method = f.Value
		case ":path":
			r.path = f.Value
		case "content-type":
			r.contentType = f.Value
		case "grpc-timeout":
			r.timeout = f.Value
		case "grpc-encoding":
			c.encoding = f.Value
		case tracing.Header:
			r.traceparent = append(r.traceparent, f.Value)
		}
	}
	return r
}

// admit runs before any of a call's body is read. The method is nil if there is none with that name.
func (c *grpcCall) admit(r *grpcRequest, m *method) error {
	f := c.authorizeCall(r)
	timeout, timely := parseTimeout(r.timeout)
	switch {
	case f != nil:
		return f.status()
	case m == nil && r.path != xds.Method:
		return status.Errorf(codes.Unimplemented, "there is no method %.128q", r.path)
	case c.compresses() && c.encoding != "gzip" && c.encoding != "deflate":
		return status.Errorf(codes.Unimplemented, "the compression is %.32q; use gzip, deflate or none", c.encoding)
	case !timely:
		return status.Errorf(codes.Internal, "grpc-timeout can't be %.32q", r.timeout)
	}
	c.parent = tracing.FromHeader(r.traceparent)
	if r.timeout != "" {
		c.until = c.conn.front.g.now().Add(timeout - c.exchange.Age())
	}
	if m != nil && m.stream != nil && m.stream.ClientStreams {
		c.exchange.Expect(false) // it may be idle for as long as it likes
		return c.grow(windowBytes).status()
	}
	return nil
}

func (c *grpcCall) compresses() bool { return c.encoding != "" && c.encoding != "identity" }

// authorizeCall lets probes and xDS in without a token.
func (c *grpcCall) authorizeCall(r *grpcRequest) *failure {
	switch r.path {
	case grpc_health_v1.Health_Check_FullMethodName, grpc_health_v1.Health_Watch_FullMethodName, grpc_health_v1.Health_List_FullMethodName,
		pb.GRPCInferenceService_ServerLive_FullMethodName, pb.GRPCInferenceService_ServerReady_FullMethodName, xds.Method:
		return nil
	}
	if strings.HasSuffix(r.path, "Infer") {
		return c.conn.front.g.refused(c.authorizeQuery())
	}
	return c.authorize()
}

// parseTimeout reads a grpc-timeout, which is up to eight digits and a unit. It may be empty. One of over a year is cut to that.
func parseTimeout(text string) (_ time.Duration, ok bool) {
	if text == "" {
		return 0, true
	}
	const year = 365 * 24 * time.Hour
	units := [...]time.Duration{time.Hour, time.Minute, time.Second, time.Millisecond, time.Microsecond, time.Nanosecond}
	digits, unit := text[:len(text)-1], strings.IndexByte("HMSmun", text[len(text)-1])
	n, err := strconv.ParseUint(digits, 10, 32)
	if err != nil || unit < 0 || len(digits) > 8 {
		return 0, false
	}
	return min(time.Duration(n), year/units[unit]) * units[unit], true
}

// split passes on the messages in the call's next bytes.
func (c *grpcCall) split(b []byte, to messages) {
	for len(b) > 0 && !c.exchange.Answered() && to.takes() {
		if c.prefixed == 0 && c.streaming { // a unary call is as old as its headers
			c.sending.earliest = c.exchange.Earliest()
		}
		if c.prefixed < prefixBytes {
			n := copy(c.prefix[c.prefixed:], b)
			b, c.prefixed = b[n:], c.prefixed+n
			if c.prefixed < prefixBytes {
				break
			}
			c.left = int64(binary.BigEndian.Uint32(c.prefix[1:]))
			if c.prefix[0] > 1 || (c.prefix[0] == 1 && !c.compresses()) {
				c.finish(status.Error(codes.Internal, "a message's flag for compression doesn't fit the call's grpc-encoding"))
				break
			}
			to.begin(c.left)
			c.exchange.Fit(c.left)
			if c.exchange.Answered() || !to.takes() {
				break
			}
		}
		n := min(int64(len(b)), c.left)
		to.piece(b[:n])
		b, c.left = b[n:], c.left-n
		if c.left == 0 {
			c.prefixed = 0
			to.end()
		}
	}
}

// compression returns that of the latest message, or nothing.
func (c *grpcCall) compression() string {
	if c.prefix[0] == 0 {
		return ""
	}
	return c.encoding
}

// newMessage returns a buffer to append one message to, for send.
func (c *grpcCall) newMessage() []byte { return append(c.conn.front.out, 0, 0, 0, 0, 0) }

func (c *grpcCall) send(message []byte, w httploop.Waiter) {
	c.frame(message, len(message)-prefixBytes)
	c.exchange.Write(message, w)
	c.conn.front.keep(message)
}

// frame fills in the prefix of a message of that size, and sends what must come before it.
func (c *grpcCall) frame(prefix []byte, size int) {
	if !c.begun {
		c.begun = true
		c.exchange.Begin(grpcHeaders)
	}
	binary.BigEndian.PutUint32(prefix[1:], uint32(size))
}

// finish ends the call with a status, which is OK if err is nil.
func (c *grpcCall) finish(err error) {
	if err == nil {
		c.finishWith(codes.OK, "")
	} else {
		s := status.Convert(err)
		c.finishWith(s.Code(), s.Message())
	}
}

func (c *grpcCall) finishWith(code codes.Code, text string) {
	fields := make([]httploop.Field, 0, 6)
	if !c.begun {
		fields = append(fields, grpcHeaders...)
	}
	c.conn.noteStatus(code)
	if code == codes.OK && !c.exchange.Answered() {
		c.conn.noteSuccess()
	}
	c.exchange.Finish(c.conn.appendLoadReport(appendStatus(fields, code, text)))
}

func appendStatus(fields []httploop.Field, code codes.Code, text string) []httploop.Field {
	fields = append(fields, httploop.Field{Name: "grpc-status", Value: strconv.Itoa(int(code))})
	if text != "" {
		// Each text is new, so it is kept out of the table of headers.
		fields = append(fields, httploop.Field{Name: "grpc-message", Value: percentEncode(wire.ErrorText(text)), Sensitive: true})
	}
	return fields
}

// percentEncode is gRPC's own, which leaves printable ASCII alone.
func percentEncode(text string) string {
	escaped := func(c rune) bool { return c < ' ' || c > '~' || c == '%' }
	text = strings.TrimSpace(text)
	if !strings.ContainsFunc(text, escaped) {
		return text
	}
	var b []byte
	for _, c := range []byte(text) {
		if escaped(rune(c)) {
			b = fmt.Appendf(b, "%%%02X", c)
		} else {
			b = append(b, c)
		}
	}
	return string(b)
}
