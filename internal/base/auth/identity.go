package auth

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"larkspur/internal/base/node"
)

// rereadEvery is the least time between two readings of a folder.
const rereadEvery = time.Second

// These are the names under which cert-manager, and any Kubernetes Secret of type TLS, gives a certificate and its key.
const (
	secretCertFile = "tls.crt"
	secretKeyFile  = "tls.key"
)

// identity is a set of authorities, and a certificate that was valid under them when it was read. It never changes.
type identity struct {
	files pemFiles
	roots *x509.CertPool
	cert  *tls.Certificate  // nil for a client
	first *x509.Certificate // the one in cert's chain that expires first
}

// pemFiles is what a folder held at one reading.
type pemFiles struct{ authority, cert, key []byte }

func (f pemFiles) equal(g pemFiles) bool {
	return bytes.Equal(f.authority, g.authority) && bytes.Equal(f.cert, g.cert) && bytes.Equal(f.key, g.key)
}

func readFiles(dir string, role node.Role) (f pemFiles, err error) {
	f.authority, err = os.ReadFile(filepath.Join(dir, CAFile))
	if err != nil || role == node.Client {
		return f, err
	}
	certName, keyName := certFile(role), keyFile(role)
	if !exists(dir, certName) && exists(dir, secretCertFile) {
		certName, keyName = secretCertFile, secretKeyFile
	}
	f.cert, err = os.ReadFile(filepath.Join(dir, certName))
	if err != nil {
		return f, err
	}
	f.key, err = os.ReadFile(filepath.Join(dir, keyName))
	return f, err
}

func exists(dir, name string) bool {
	_, err := os.Stat(filepath.Join(dir, name))
	return !errors.Is(err, fs.ErrNotExist)
}

func parseIdentity(files pemFiles, role node.Role) (*identity, error) {
	id := &identity{files: files, roots: x509.NewCertPool()}
	if !id.roots.AppendCertsFromPEM(files.authority) {
		return nil, errors.New("the authority's certificate is not valid PEM")
	}
	if role == node.Client {
		return id, nil
	}
	cert, err := tls.X509KeyPair(files.cert, files.key)
	if err != nil {
		return nil, err
	}
	shown, err := x509.ParseCertificates(slices.Concat(cert.Certificate...))
	if err != nil {
		return nil, err
	}
	chain, err := id.verify(shown, role)
	if err != nil {
		return nil, err
	}
	id.cert = &cert
	id.first = slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
	return id, nil
}

// verify checks a certificate, which its intermediate authorities follow, and returns its chain up to a root.
func (id *identity) verify(shown []*x509.Certificate, want node.Role) ([]*x509.Certificate, error) {
	return id.verifyAt(time.Now(), shown, want)
}

func (id *identity) verifyAt(at time.Time, shown []*x509.Certificate, want node.Role) ([]*x509.Certificate, error) {
	if len(shown) == 0 {
		return nil, errors.New("no certificate was shown")
	}
	options := x509.VerifyOptions{CurrentTime: at, Roots: id.roots, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}}
	for _, intermediate := range shown[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	chains, err := shown[0].Verify(options)
	if err != nil {
		return nil, fmt.Errorf("the certificate is not valid for this cluster: %w", err)
	}
	switch got := RoleOf(shown); got {
	case want:
		return chains[0], nil
	case "":
		return nil, fmt.Errorf("the certificate names no role: give it the organizational unit %q", want)
	default:
		return nil, fmt.Errorf("the certificate is a %s's, not a %s's", got, want)
	}
}

// RoleOf returns the role in the first certificate of a verified chain, or "". That is the one role among its
// organizational units. Some issuers, such as Helm, can set no unit, so without any the common name "larkspur ROLE" counts.
func RoleOf(chain []*x509.Certificate) node.Role {
	if len(chain) == 0 {
		return ""
	}
	names := slices.Clone(chain[0].Subject.OrganizationalUnit)
	if role, ok := strings.CutPrefix(chain[0].Subject.CommonName, commonNamePrefix); ok && len(names) == 0 {
		names = []string{role}
	}
	roles := slices.DeleteFunc(names, func(name string) bool { return !slices.Contains(certRoles, node.Role(name)) })
	if len(roles) != 1 {
		return ""
	}
	return node.Role(roles[0])
}

// source follows a folder, so that renewed files take effect with no restart. It reads only when a handshake or a scrape
// needs the identity, since a host may run thousands of idle workers. Files that don't make a valid identity, such as a new
// certificate whose key has yet to be written, leave the last good one in use.
type source struct {
	dir    string // empty if the identity is fixed
	role   node.Role
	latest atomic.Pointer[identity]

	mu        sync.Mutex // held while it reads
	readAt    time.Time
	log       *slog.Logger
	complaint string // the latest, which isn't logged again
}

func newSource(dir string, role node.Role, files pemFiles) (*source, error) {
	id, err := parseIdentity(files, role)
	if err != nil {
		return nil, err
	}
	s := &source{dir: dir, role: role, readAt: time.Now(), log: slog.New(slog.DiscardHandler)}
	s.latest.Store(id)
	return s, nil
}

// current returns the newest good identity. It may read files, but it never waits for another caller who does.
func (s *source) current() *identity {
	if s.dir != "" && s.mu.TryLock() {
		defer s.mu.Unlock()
		if time.Since(s.readAt) >= rereadEvery {
			s.readAt = time.Now()
			s.report(s.reread())
		}
	}
	return s.latest.Load()
}

func (s *source) reread() error {
	files, err := readFiles(s.dir, s.role)
	if err != nil || files.equal(s.latest.Load().files) {
		return err
	}
	id, err := parseIdentity(files, s.role)
	if err != nil {
		return err
	}
	s.latest.Store(id)
	s.log.Info("loaded new certificates", "folder", s.dir)
	return nil
}

func (s *source) report(err error) {
	switch {
	case err == nil:
		s.complaint = ""
	case err.Error() != s.complaint:
		s.complaint = err.Error()
		s.log.Warn("keeping the certificates in use, since the folder's can't be loaded", "folder", s.dir, "cause", err)
	}
}

// LogReloads has the credentials say when they load new certificates, or can't.
func (c *Credentials) LogReloads(log *slog.Logger) {
	c.source.mu.Lock()
	defer c.source.mu.Unlock()
	c.source.log = log
}

// Validity returns the dates of the certificate that expires first in the role's chain. It needs HasCertificate.
func (c *Credentials) Validity() (from, until time.Time) {
	first := c.source.current().first
	return first.NotBefore, first.NotAfter
}
