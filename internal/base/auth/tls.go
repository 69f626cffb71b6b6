package auth

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"

	"larkspur/internal/base/burst"
	"larkspur/internal/base/node"
)

// IsLoopback reports whether a bound or connected address is reachable from this host alone.
func IsLoopback(addr net.Addr) bool {
	tcp, ok := addr.(*net.TCPAddr)
	return ok && tcp.IP.IsLoopback()
}

// Listen binds addr, for any kind of server. On loopback config is nil. Elsewhere the server must speak TLS with
// config and check tokens, and without a certificate Listen refuses. The listener itself is plain TCP.
func (c *Credentials) Listen(addr string) (l net.Listener, config *tls.Config, err error) {
	tcp, err := net.ResolveTCPAddr("tcp", addr)
	if err != nil {
		return nil, nil, fmt.Errorf("listen on %q: %w", addr, err)
	}
	config, err = c.ListenerTLS(tcp)
	if err != nil {
		return nil, nil, err
	}
	l, err = burst.ListenConfig().Listen(context.Background(), "tcp", tcp.String())
	return l, config, err
}

// ListenerTLS returns the config that Listen would for an address.
func (c *Credentials) ListenerTLS(addr *net.TCPAddr) (*tls.Config, error) {
	switch {
	case IsLoopback(addr):
		return nil, nil
	case !c.HasCertificate():
		return nil, fmt.Errorf("listening on %q, off loopback, needs credentials; make them with `larkspur certs`", addr)
	}
	return c.ServerTLS(), nil
}

// ServerTLS returns the settings of a server that shows its role's newest certificate. It needs HasCertificate.
func (c *Credentials) ServerTLS() *tls.Config {
	config := &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{*c.source.current().cert}}
	config.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		newest := config.Clone() // with whatever the caller has set since
		newest.Certificates = []tls.Certificate{*c.source.current().cert}
		return newest, nil
	}
	return config
}

// MutualTLS is ServerTLS that also verifies a caller's certificate, if there is one. RoleOf tells what it proved.
// It holds the authorities of this moment, so call it for each handshake.
func (c *Credentials) MutualTLS() *tls.Config {
	config := c.ServerTLS()
	config.ClientAuth, config.ClientCAs = tls.VerifyClientCertIfGiven, c.source.current().roots
	return config
}

// ClientTLS returns the settings for calling a server that must prove a role, under any host name.
func (c *Credentials) ClientTLS(server node.Role) *tls.Config {
	config := &tls.Config{
		MinVersion:         tls.VersionTLS13,
		InsecureSkipVerify: true, //nolint:gosec // VerifyConnection checks the chain and the role instead of a host name
		VerifyConnection: func(s tls.ConnectionState) error {
			_, err := c.source.current().verify(s.PeerCertificates, server)
			return err
		},
	}
	if c.HasCertificate() {
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.source.current().cert, nil }
	}
	return config
}
