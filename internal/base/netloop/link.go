package netloop

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/node"
	"larkspur/internal/base/node/handshake"
	"larkspur/internal/base/payload"
)

// link is a socket whose peer has proved who it is.
type link struct {
	fd     int
	peer   node.Peer
	tls    *tls.Conn // nil if frames travel in the clear
	stream *stream
	host   netip.Addr // the peer's, if it is a node
	early  []byte     // read from the socket behind the handshake
	// closed, if set, is called once the socket has been closed.
	closed func()
	// tenure is the dialer's hold on its name, if it has one. It is set only at the listener's end.
	tenure *tenure
	named  bool // this end has dialled as a process that can hold a name

	// The listener's end of a strand has its ticket. The dialer's end of any link has what it would dial strands with.
	ticket      string
	remote      string
	self        node.Peer
	credentials *auth.Credentials
}

// shakeHands turns a socket into a link, and closes the socket. A dialer names the role that it wants; a listener none.
// It runs on a goroutine of its own, so neither name look-ups nor signatures hold up the loop.
func (l *Loop) shakeHands(ctx context.Context, socket net.Conn, self node.Peer, creds *auth.Credentials, want node.Role, ticket string) (_ *link, err error) {
	p := l.newPass(ctx, socket)
	defer p.end()
	p.take()
	defer func() { _ = socket.Close() }()
	// A token is shown only under TLS, and a tenant's counts on loopback too.
	end := handshake.End{Self: self, Credentials: creds, AlwaysTLS: l.opts.AlwaysTLS || auth.IsTenantToken(creds.Token())}
	end.Ticket = ticket
	if l.interceptor != nil {
		end.Admit = func(ctx context.Context, peer node.Peer) (err error) {
			p.without(func() { err = l.interceptor.Admit(ctx, peer) })
			return err
		}
	}
	k := &link{host: p.from.host, stream: &stream{Conn: socket, reader: bufio.NewReader(io.LimitReader(passReader{p, socket}, maxNodeHandshakeBytes))}}
	end.Process, end.Claim = l.names.process, func(ctx context.Context, peer node.Peer, process string) (err error) {
		p.without(func() { k.tenure, err = l.claimName(ctx, peer, process) })
		return err
	}
	defer func() {
		if err != nil {
			k.tenure.leave()
		}
	}()
	agreed, err := end.Shake(ctx, k.stream, want)
	if err != nil {
		return nil, err
	}
	k.peer, k.tls, k.named = agreed.Peer, agreed.TLS, want != "" && end.Process != nil
	k.ticket = agreed.Ticket
	if want != "" {
		k.remote, k.self, k.credentials = socket.RemoteAddr().String(), self, creds
	}
	k.fd, k.early, err = k.stream.detach()
	return k, err
}

func (k *link) close() {
	_ = unix.Close(k.fd)
	k.fd = -1
	k.tenure.leave()
	if k.closed != nil {
		k.closed()
	}
}

// stream is what crypto/tls takes for the socket. During the handshake it is. Afterwards it is two buffers that the
// loop fills and empties, so that TLS never blocks and costs no further system call.
type stream struct {
	net.Conn
	reader *bufio.Reader // nil once detached
	in     []byte

	// A read may write too, to answer a key update, and may be on another goroutine than the writes.
	mu  sync.Mutex
	out []byte

	sealed payload.Queue // records that the socket has not taken. It is part of the connection's outflow
}

// seal takes up to sealSize bytes from plain, and appends their records to a buffer.
func (k *link) seal(records []byte, plain *payload.Queue) (_ []byte, err error) {
	s, taken := k.stream, 0
	s.mu.Lock()
	s.out = append(records, s.out...) //nolint:gocritic // what TLS wrote by itself goes first
	s.mu.Unlock()
	for piece := range plain.Pieces {
		n := min(piece.Len(), sealSize-taken)
		_, err = k.tls.Write(piece.Bytes()[:n])
		taken += n
		if err != nil || taken == sealSize {
			break
		}
	}
	plain.Discard(taken)
	s.mu.Lock()
	defer s.mu.Unlock()
	records, s.out = s.out, nil
	return records, err
}

func (s *stream) Read(b []byte) (int, error) {
	if s.reader != nil {
		// One byte at a time, or crypto/tls would swallow the clear frames that follow a handshake on loopback.
		return s.reader.Read(b[:min(1, len(b))])
	}
	if len(s.in) == 0 {
		return 0, unix.EAGAIN // crypto/tls carries on after an error that is temporary
	}
	n := copy(b, s.in)
	s.in = s.in[n:]
	return n, nil
}

func (s *stream) Write(b []byte) (int, error) {
	if s.reader != nil {
		return s.Conn.Write(b)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.out = append(s.out, b...)
	return len(b), nil
}

// detach returns a copy of the descriptor that the runtime's poller doesn't watch, and the bytes read ahead.
// The net package has already made it non-blocking, with TCP_NODELAY and keep-alives.
func (s *stream) detach() (fd int, early []byte, err error) {
	early, _ = s.reader.Peek(s.reader.Buffered())
	s.reader = nil
	fd, err = duplicate(s.Conn)
	return fd, early, err
}

func duplicate(c net.Conn) (fd int, err error) {
	socket, ok := c.(syscall.Conn)
	if !ok {
		return -1, errors.ErrUnsupported
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return -1, err
	}
	var dupErr error
	err = raw.Control(func(original uintptr) { fd, dupErr = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	return fd, errors.Join(err, dupErr)
}
