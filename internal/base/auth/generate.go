package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"larkspur/internal/base/durable"
	"larkspur/internal/base/node"
)

// How long certificates last. They start a day early, so that a host whose clock is behind accepts them.
const (
	authorityLife = 20 * 365 * 24 * time.Hour
	roleLife      = 2 * 365 * 24 * time.Hour
	backdate      = 24 * time.Hour
)

// commonNamePrefix and a role make the common name of that role's certificate.
const commonNamePrefix = "larkspur "

var certRoles = []node.Role{node.Controller, node.Dispatcher, node.Registrar, node.Worker, node.Cloud, node.Host, node.Operator}

// ErrExists means that a folder already holds credentials.
var ErrExists = errors.New("the folder already holds credentials")

// Generate makes a new authority, tokens and role certificates in dir. Hosts are the names and IP addresses under which
// stock TLS clients reach dispatchers and controllers; nodes and the Go client need none.
func Generate(dir string, hosts ...string) (err error) {
	if err := durable.MkdirAll(dir); err != nil {
		return err
	}
	for _, name := range []string{CAFile, caKeyFile} {
		if _, err := os.Stat(filepath.Join(dir, name)); err == nil {
			return fmt.Errorf("%s: %w", dir, ErrExists)
		}
	}
	defer func() {
		if err != nil { // half an authority could be neither renewed nor made again
			_, _ = os.Remove(filepath.Join(dir, CAFile)), os.Remove(filepath.Join(dir, caKeyFile)) // they may not exist yet
		}
	}()
	for _, role := range tokenRoles {
		token := rand.Text()
		if err := errors.Join(write(dir, TokenFile(role), []byte(token+"\n")), write(dir, hashFile(role), []byte(Hash(token)+"\n"))); err != nil {
			return err
		}
	}
	authority := &x509.Certificate{
		Subject: pkix.Name{CommonName: "larkspur authority"}, NotAfter: time.Now().Add(authorityLife),
		KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}
	if err := issue(dir, CAFile, caKeyFile, authority, nil); err != nil {
		return err
	}
	return Renew(dir, hosts...)
}

// Renew replaces the certificates of the roles and the named nodes in dir. The authority and tokens stay, so old and new
// nodes work together.
func Renew(dir string, hosts ...string) error {
	authority, err := readAuthority(dir)
	if err != nil {
		return err
	}
	for _, role := range certRoles {
		if err := issue(dir, certFile(role), keyFile(role), roleTemplate(role, hosts), authority); err != nil {
			return err
		}
	}
	if err := renewNodes(dir, hosts); err != nil {
		return err
	}
	return durable.Sync(dir)
}

func readAuthority(dir string) (*tls.Certificate, error) {
	authority, err := tls.LoadX509KeyPair(filepath.Join(dir, CAFile), filepath.Join(dir, caKeyFile))
	if err != nil {
		return nil, fmt.Errorf("reading the authority: %w", err)
	}
	return &authority, nil
}

func roleTemplate(role node.Role, hosts []string) *x509.Certificate {
	template := &x509.Certificate{
		Subject:  pkix.Name{CommonName: commonNamePrefix + string(role), OrganizationalUnit: []string{string(role)}},
		NotAfter: time.Now().Add(roleLife), KeyUsage: x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	// A stock client checks only the host name, so a worker whose certificate had one could pose as a dispatcher.
	if role == node.Dispatcher || role == node.Controller {
		addHosts(template, append([]string{"localhost", "127.0.0.1", "::1"}, hosts...))
	}
	return template
}

func addHosts(template *x509.Certificate, hosts []string) {
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
}

// issue writes a new key and its certificate, which signs itself if authority is nil.
func issue(dir, certName, keyName string, template *x509.Certificate, authority *tls.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if authority == nil {
		authority = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().Add(-backdate)
	cert, err := x509.CreateCertificate(rand.Reader, template, authority.Leaf, key.Public(), authority.PrivateKey)
	if err != nil {
		return fmt.Errorf("making %s: %w", certName, err)
	}
	private, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return errors.Join(
		write(dir, keyName, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private})),
		write(dir, certName, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert})))
}

func write(dir, name string, content []byte) error {
	path := filepath.Join(dir, name)
	if err := os.WriteFile(path, content, 0o600); err != nil { // in place, so that a renewed file keeps its owner
		return err
	}
	return durable.Sync(path)
}
