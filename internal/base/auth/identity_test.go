package auth_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/node"
)

// issued is a certificate from an issuer other than larkspur's own.
type issued struct {
	cert  *x509.Certificate
	key   *ecdsa.PrivateKey
	chain []byte // as PEM, without the root
}

func issueUnder(parent *issued, subject pkix.Name, isAuthority bool, life time.Duration) *issued {
	key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	now := time.Now().Truncate(time.Second)
	template := &x509.Certificate{Subject: subject, NotBefore: now, NotAfter: now.Add(life), IsCA: isAuthority, BasicConstraintsValid: true}
	signer := parent
	if parent == nil {
		signer = &issued{cert: template, key: key}
	}
	der := must(x509.CreateCertificate(rand.Reader, template, signer.cert, key.Public(), signer.key))
	made := &issued{cert: must(x509.ParseCertificate(der)), key: key}
	if parent != nil {
		made.chain = append(made.pem(), parent.chain...)
	}
	return made
}

func (i *issued) pem() []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: i.cert.Raw})
}

// secret returns a folder with the files that cert-manager puts in a Secret.
func secret(t *testing.T, root, leaf *issued) string {
	dir := t.TempDir()
	key := pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: must(x509.MarshalECPrivateKey(leaf.key))})
	for name, content := range map[string][]byte{"ca.crt": root.pem(), "tls.crt": leaf.chain, "tls.key": key} {
		put(t, dir, name, content)
	}
	return dir
}

func put(t *testing.T, dir, name string, content []byte) {
	if err := os.WriteFile(filepath.Join(dir, name), content, 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestCertManagersFilesWorkThroughAnIntermediate(t *testing.T) {
	root := issueUnder(nil, pkix.Name{CommonName: "root"}, true, 100*time.Hour)
	intermediate := issueUnder(root, pkix.Name{CommonName: "intermediate"}, true, time.Hour)
	load := func(role node.Role) *auth.Credentials {
		leaf := issueUnder(intermediate, pkix.Name{OrganizationalUnit: []string{"shop", string(role)}}, false, 10*time.Hour)
		return must(auth.Load(secret(t, root, leaf), role))
	}
	server, client := load(node.Dispatcher), load(node.Worker)
	mutual, proved := server.MutualTLS(), make(chan node.Role, 1)
	mutual.VerifyConnection = func(s tls.ConnectionState) error {
		proved <- auth.RoleOf(s.PeerCertificates)
		return nil
	}
	listener := must(tls.Listen("tcp", "127.0.0.1:0", mutual))
	defer listener.Close()
	go func() {
		conn := must(listener.Accept())
		defer conn.Close()
		if conn.(*tls.Conn).HandshakeContext(t.Context()) != nil {
			close(proved)
		}
	}()
	defer must(tls.Dial("tcp", listener.Addr().String(), client.ClientTLS(node.Dispatcher))).Close()
	if role := <-proved; role != node.Worker {
		t.Errorf("the caller proved the role %q", role)
	}
	if _, until := server.Validity(); !until.Equal(intermediate.cert.NotAfter) {
		t.Errorf("the chain is said to expire at %v, and its intermediate does at %v", until, intermediate.cert.NotAfter)
	}
}

func TestACertificateNamesExactlyOneRole(t *testing.T) {
	root := issueUnder(nil, pkix.Name{CommonName: "root"}, true, time.Hour)
	for _, c := range []struct {
		subject pkix.Name
		refusal string
	}{
		{pkix.Name{CommonName: "larkspur worker"}, ""},
		{pkix.Name{CommonName: "worker"}, "names no role"},
		{pkix.Name{CommonName: "larkspur worker", OrganizationalUnit: []string{"shop"}}, "names no role"},
		{pkix.Name{CommonName: "larkspur worker", OrganizationalUnit: []string{"cloud"}}, "a cloud's, not a worker's"},
		{pkix.Name{OrganizationalUnit: []string{"worker", "controller"}}, "names no role"},
	} {
		_, err := auth.Load(secret(t, root, issueUnder(root, c.subject, false, time.Hour)), node.Worker)
		if (err == nil) != (c.refusal == "") || (err != nil && !strings.Contains(err.Error(), c.refusal)) {
			t.Errorf("%v: got %v, want %q", c.subject, err, c.refusal)
		}
	}
}

func TestARolesCertificateCannotIssueAnother(t *testing.T) {
	root := issueUnder(nil, pkix.Name{CommonName: "root"}, true, time.Hour)
	worker := issueUnder(root, pkix.Name{CommonName: "larkspur worker"}, false, time.Hour)
	controller := issueUnder(worker, pkix.Name{CommonName: "larkspur controller"}, false, time.Hour)
	if _, err := auth.Load(secret(t, root, controller), node.Controller); err == nil {
		t.Error("a worker's certificate counted as an intermediate authority")
	}
}

func TestNewFilesTakeEffectOnceTheyAreValidTogether(t *testing.T) {
	const reread = 1100 * time.Millisecond
	dir, next := generate(t), generate(t)
	server := must(auth.Load(dir, node.Dispatcher)).ServerTLS()
	follower := must(auth.Load(dir, node.Client)).ClientTLS(node.Dispatcher)
	old := must(auth.ForClient(must(os.ReadFile(filepath.Join(dir, auth.CAFile))), "")).ClientTLS(node.Dispatcher)
	replace := func(names ...string) {
		for _, name := range names {
			put(t, dir, name, must(os.ReadFile(filepath.Join(next, name))))
		}
		time.Sleep(reread)
	}
	replace("dispatcher.crt")
	if err := shakeHands(t, server, old); err != nil {
		t.Fatalf("with a new certificate and the old key in the folder: %v", err)
	}
	replace("dispatcher.key", auth.CAFile)
	if shakeHands(t, server, old) == nil {
		t.Error("the server still shows its old certificate")
	}
	if err := shakeHands(t, server, follower); err != nil {
		t.Errorf("a client that reads the folder too: %v", err)
	}
}
