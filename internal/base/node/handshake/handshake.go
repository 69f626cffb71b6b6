// Package handshake opens a connection between two nodes: it agrees on a version and on TLS, and proves both roles.
package handshake

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/node"
	"larkspur/internal/base/node/frame"
)

// Both ends open with the magic word, the protocol's version and the least security that they accept. The higher
// of the two applies. Three JSON frames follow: the listener's hello, the dialer's, and the listener's verdict.
const (
	magic = "larkspur"
	// Version is that of the handshake and of every frame. Both ends must have the same.
	Version      = 8
	maxHelloSize = 1024
)

// Timeout is the longest that connecting may take. It leaves room for a host on which thousands of workers start at once.
const Timeout = 5 * time.Second

type security byte

const (
	cleartext security = iota
	// proved runs the TLS handshake, which proves both roles, and then sends frames in the clear. It is for loopback.
	proved
	encrypted
	atCapacity // not a level: the listener is turning the connection away
)

type hello struct {
	node.Peer
	Token   string `json:"token,omitempty"`
	Refusal string `json:"refusal,omitempty"`
	Ticket  string `json:"ticket,omitempty"`
	// A dialer gives the public half of End.Process, and its signature of this TLS session.
	Process []byte `json:"process,omitempty"`
	Proof   []byte `json:"proof,omitempty"`
}

// Refusal is a failed handshake that is worth a line in the log, unlike a peer that merely left.
type Refusal string

func (r Refusal) Error() string { return string(r) }

// ErrRefused is a dialer's error once the listener has given a reason for turning it away.
var ErrRefused = errors.New("refused")

func preface(s security) []byte { return append([]byte(magic), Version, byte(s)) }

// TurnAway tells a dialer that the listener is at its limit of connections, and closes the socket.
func TurnAway(socket net.Conn) {
	_, _ = socket.Write(preface(atCapacity)) // a new socket's buffer always has room
	_ = socket.Close()
}

// End is one side of a handshake.
type End struct {
	Self node.Peer
	// Credentials prove Self's role and check the peer's. Without any, only loopback works, and peers are believed.
	Credentials *auth.Credentials
	// AlwaysTLS encrypts on loopback too, and there too asks clients for their token.
	AlwaysTLS bool
	// Ticket, if a dialer has one, asks for this socket to join a connection that it has already.
	Ticket string
	// Admit, if set, may hold up the handshake once the peer has named itself.
	Admit func(ctx context.Context, peer node.Peer) error
	// Process, if set, tells this run of a node from any other with the same certificate and name.
	Process ed25519.PrivateKey
	// Claim, if set, may refuse a dialer that has proved its role by a certificate. It gets the public half of the dialer's
	// Process, or "" if that has none.
	Claim func(ctx context.Context, peer node.Peer, process string) error
}

// Agreement is the outcome of a handshake.
type Agreement struct {
	Peer   node.Peer
	TLS    *tls.Conn // nil if frames travel in the clear
	Ticket string    // the dialer's, at the listener's end
}

type handshake struct {
	End
	stream net.Conn
	tls    *tls.Conn
	talk   io.ReadWriter
	level  security
	shown  string // the dialer's ticket
}

// Shake blocks until both ends have proved their roles. A dialer names the role that it wants; a listener none.
// If ctx ends first, the socket is closed. Where clear frames may follow TLS, as between two nodes on loopback,
// the socket must give one byte for each read, or crypto/tls would swallow them.
func (e End) Shake(ctx context.Context, socket net.Conn, want node.Role) (a Agreement, err error) {
	stop := context.AfterFunc(ctx, func() { _ = socket.Close() })
	h := &handshake{End: e, stream: socket}
	err = h.secure(ctx, want)
	if err == nil && want != "" {
		a.Peer, err = h.asDialer(ctx, want)
	} else if err == nil {
		a.Peer, err = h.asListener(ctx)
	}
	if !stop() || (err != nil && ctx.Err() != nil) {
		return a, fmt.Errorf("no handshake: %w", ctx.Err())
	}
	a.Ticket = h.shown
	if h.level == encrypted {
		a.TLS = h.tls
	}
	return a, err
}

func (h *handshake) admit(ctx context.Context, peer node.Peer) error {
	if h.Admit == nil {
		return nil
	}
	return h.Admit(ctx, peer)
}

// secure agrees on a level of security, and starts TLS if that takes it.
func (h *handshake) secure(ctx context.Context, want node.Role) error {
	creds, dialer := h.Credentials, want != ""
	switch {
	case h.AlwaysTLS || !auth.IsLoopback(h.stream.RemoteAddr()):
		h.level = encrypted
	case dialer && creds.HasCertificate():
		h.level = proved
	}
	theirs, err := h.swapPrefaces()
	h.level, h.talk = max(h.level, theirs), h.stream
	var config *tls.Config
	start := tls.Server
	switch {
	case err != nil || h.level == cleartext:
		return err
	case dialer && creds != nil:
		config, start = creds.ClientTLS(want), tls.Client
	case creds.HasCertificate():
		config = creds.MutualTLS()
	default:
		return Refusal("the connection needs TLS, and this end has no credentials")
	}
	config.SessionTicketsDisabled, config.DynamicRecordSizingDisabled = true, true
	if h.level == proved { // nothing secret follows, so the post-quantum key exchange would buy nothing
		config.CurvePreferences = []tls.CurveID{tls.X25519}
	}
	h.tls = start(h.stream, config)
	h.talk = h.tls
	err = h.tls.HandshakeContext(ctx)
	if invalid := new(tls.CertificateVerificationError); errors.As(err, &invalid) {
		return Refusal(err.Error())
	}
	return err
}

func (h *handshake) swapPrefaces() (security, error) {
	b := preface(h.level)
	if _, err := h.stream.Write(b); err != nil {
		return 0, err
	}
	if _, err := io.ReadFull(h.stream, b); err != nil {
		return 0, err
	}
	switch version, level := b[len(magic)], security(b[len(magic)+1]); {
	case string(b[:len(magic)]) != magic:
		return 0, Refusal("the peer does not speak larkspur's node protocol")
	case version != Version:
		return 0, Refusal(fmt.Sprintf("the peer speaks protocol version %d, and this end version %d: "+
			"run the same release of larkspur on every node, and build Go clients with it", version, Version))
	case level >= atCapacity:
		return 0, errors.New("the peer is at its limit of connections")
	default:
		return level, nil
	}
}

func (h *handshake) asDialer(ctx context.Context, want node.Role) (node.Peer, error) {
	theirs, err := h.read()
	if err != nil {
		return node.Peer{}, err
	}
	if theirs.Role != want {
		return node.Peer{}, fmt.Errorf("the peer is a %s, not a %s", theirs.Role, want)
	}
	if err := h.checkName(theirs.Name); err != nil {
		return node.Peer{}, err
	}
	ours := hello{Peer: h.Self, Ticket: h.Ticket}
	if h.tls != nil && ours.Role == node.Client {
		ours.Token = h.Credentials.Token()
	}
	if h.tls != nil && h.Process != nil {
		ours.Process, ours.Proof = h.Process.Public().(ed25519.PublicKey), ed25519.Sign(h.Process, h.session())
	}
	if err := h.admit(ctx, theirs.Peer); err != nil {
		return node.Peer{}, err
	}
	if err := h.write(ours); err != nil {
		return node.Peer{}, err
	}
	verdict, err := h.read()
	if err == nil && verdict.Refusal != "" {
		err = fmt.Errorf("%w: %s", ErrRefused, verdict.Refusal)
	}
	return theirs.Peer, err
}

func (h *handshake) asListener(ctx context.Context) (node.Peer, error) {
	if err := h.write(hello{Peer: h.Self}); err != nil {
		return node.Peer{}, err
	}
	theirs, err := h.read()
	if err != nil {
		return node.Peer{}, err
	}
	if err := h.admit(ctx, theirs.Peer); err != nil {
		return node.Peer{}, err
	}
	err = h.judge(&theirs)
	if err == nil {
		err = h.claim(ctx, &theirs)
	}
	if err != nil {
		_ = h.write(hello{Refusal: err.Error()}) // it is refused whether or not it hears why
		return node.Peer{}, Refusal(err.Error())
	}
	h.shown = theirs.Ticket
	return theirs.Peer, h.write(hello{})
}

// judge checks that a dialer has proved the role that it claims.
func (h *handshake) judge(theirs *hello) (err error) {
	creds := h.Credentials
	switch {
	case theirs.Role == "":
		return errors.New("the hello names no role")
	case theirs.Role == node.Client && auth.IsTenantToken(theirs.Token):
		theirs.TokenHash, err = creds.CheckTenant(theirs.Token)
		return err
	case theirs.Role == node.Client && h.level == encrypted:
		return creds.CheckToken(node.Client, theirs.Token)
	case theirs.Role == node.Client || creds == nil:
		return nil
	case h.tls == nil || auth.RoleOf(h.tls.ConnectionState().PeerCertificates) != theirs.Role:
		return fmt.Errorf("the role %q needs its certificate", theirs.Role)
	}
	return h.checkName(theirs.Name)
}

// checkName refuses a peer whose certificate names another node.
func (h *handshake) checkName(name string) error {
	if h.tls == nil {
		return nil
	}
	return auth.CheckName(h.tls.ConnectionState().PeerCertificates, name)
}

func (h *handshake) claim(ctx context.Context, theirs *hello) error {
	switch {
	case h.Claim == nil || h.tls == nil || theirs.Role == node.Client:
		return nil
	case len(theirs.Process) > 0 && (len(theirs.Process) != ed25519.PublicKeySize || !ed25519.Verify(theirs.Process, h.session(), theirs.Proof)):
		return errors.New("the hello's proof of its process is wrong")
	}
	return h.Claim(ctx, theirs.Peer, string(theirs.Process))
}

// session returns bytes that only the two ends of this TLS session know, so that a signature of them is good for no other.
func (h *handshake) session() []byte {
	state := h.tls.ConnectionState()
	b, _ := state.ExportKeyingMaterial("EXPORTER-larkspur-process", nil, 32) // TLS 1.3 always can
	return b
}

func (h *handshake) write(m hello) error {
	text, err := json.Marshal(m)
	if err != nil {
		return err
	}
	b, body := frame.Append(nil, 0, len(text))
	copy(body, text)
	_, err = h.talk.Write(b)
	return err
}

func (h *handshake) read() (m hello, err error) {
	b := make([]byte, maxHelloSize)
	if _, err := io.ReadFull(h.talk, b[:frame.Header]); err != nil {
		return m, err
	}
	if frame.Length(b) > len(b) {
		return m, Refusal(fmt.Sprintf("the hello is over %d bytes", len(b)))
	}
	_, body, _ := frame.Cut(b)
	if _, err := io.ReadFull(h.talk, body); err != nil {
		return m, err
	}
	err = json.Unmarshal(body, &m)
	return m, err
}
