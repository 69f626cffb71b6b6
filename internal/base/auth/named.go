package auth

import (
	"crypto/x509"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"larkspur/internal/base/durable"
	"larkspur/internal/base/node"
)

// A certificate may name one node, by the URI urn:larkspur:node:NAME. It is then good under that name only, so whoever steals
// it can't pose as another node of its role, even one that is down.

const nodeURIPrefix = "urn:larkspur:node:"

// nodeDomain is for issuers that can set no URI, such as Helm. The DNS name NAME.node.larkspur.invalid names a node too.
const nodeDomain = ".node.larkspur.invalid"

// nodesDir is the part of a credentials folder that has a folder ROLE/NAME for each named node.
const nodesDir = "nodes"

// namedRoles may have such certificates. A host's workers each have a name of their own, and an operator has none.
var namedRoles = []node.Role{node.Controller, node.Dispatcher, node.Registrar, node.Worker, node.Cloud}

// namesIn returns the nodes that a certificate names.
func namesIn(cert *x509.Certificate) (names []string) {
	for _, uri := range cert.URIs {
		if name, ok := strings.CutPrefix(uri.String(), nodeURIPrefix); ok {
			names = append(names, name)
		}
	}
	for _, host := range cert.DNSNames {
		if name, ok := strings.CutSuffix(host, nodeDomain); ok {
			names = append(names, name)
		}
	}
	return names
}

// CheckName returns an error if the first certificate of a verified chain names nodes, and not this one.
func CheckName(chain []*x509.Certificate, name string) error {
	if len(chain) == 0 {
		return nil
	}
	if names := namesIn(chain[0]); len(names) > 0 && !slices.Contains(names, name) {
		return fmt.Errorf("the certificate is good only for the node %q, and not for %q", names[0], name)
	}
	return nil
}

// NodeName returns the name to run under: the wanted one if the certificate allows it, or for "", the certificate's, if any.
func (c *Credentials) NodeName(wanted string) (string, error) {
	if !c.HasCertificate() {
		return wanted, nil
	}
	leaf := c.source.current().cert.Leaf
	if wanted != "" {
		return wanted, CheckName([]*x509.Certificate{leaf}, wanted)
	}
	if names := namesIn(leaf); len(names) > 0 {
		return names[0], nil
	}
	return "", nil
}

// IssueNode writes a folder with all that one node needs, under the authority in dir, and returns its path. Renew renews it.
func IssueNode(dir string, n node.Peer, hosts ...string) (string, error) {
	if !slices.Contains(namedRoles, n.Role) {
		return "", fmt.Errorf("a certificate can name a node only in the roles %v, and not %q", namedRoles, n.Role)
	}
	if n.Name == "" || url.PathEscape(n.Name) != n.Name || strings.HasPrefix(n.Name, ".") {
		return "", fmt.Errorf("a certificate can't name the node %q: use letters, digits, dashes and dots", n.Name)
	}
	authority, err := readAuthority(dir)
	if err != nil {
		return "", err
	}
	own := filepath.Join(dir, nodesDir, string(n.Role), n.Name)
	if err := durable.MkdirAll(own); err != nil {
		return "", err
	}
	for _, name := range sharedFiles {
		content, err := os.ReadFile(filepath.Join(dir, name))
		if err == nil {
			err = write(own, name, content)
		}
		if err != nil {
			return "", err
		}
	}
	template := roleTemplate(n.Role, hosts)
	scheme, opaque, _ := strings.Cut(nodeURIPrefix+n.Name, ":")
	template.URIs = []*url.URL{{Scheme: scheme, Opaque: opaque}}
	if err := issue(own, certFile(n.Role), keyFile(n.Role), template, authority); err != nil {
		return "", err
	}
	return own, durable.Sync(own)
}

// renewNodes issues the certificate of each named node again.
func renewNodes(dir string, hosts []string) error {
	for _, role := range namedRoles {
		folders, _ := os.ReadDir(filepath.Join(dir, nodesDir, string(role))) // most clusters have none
		for _, folder := range folders {
			if _, err := IssueNode(dir, node.Peer{Role: role, Name: folder.Name()}, hosts...); err != nil {
				return err
			}
		}
	}
	return nil
}
