package auth

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"slices"
	"strings"

	"larkspur/internal/base/node"
)

// A seal lets a node that holds a message show who wrote it. It is the writer's certificates and its signature, each in base64,
// with a dot between them.

// sealContext keeps a seal's signature from passing for any other that the key makes.
const sealContext = "larkspur seal\x00"

var sealAlgorithms = map[x509.PublicKeyAlgorithm]struct {
	signature x509.SignatureAlgorithm
	hash      crypto.Hash
}{
	x509.ECDSA:   {x509.ECDSAWithSHA256, crypto.SHA256},
	x509.RSA:     {x509.SHA256WithRSA, crypto.SHA256},
	x509.Ed25519: {x509.PureEd25519, 0},
}

// Seal signs a message with the role's key. It needs HasCertificate.
func (c *Credentials) Seal(message []byte) (string, error) {
	cert := c.source.current().cert
	hash := sealAlgorithms[cert.Leaf.PublicKeyAlgorithm].hash
	signature, err := crypto.SignMessage(cert.PrivateKey.(crypto.Signer), rand.Reader, append([]byte(sealContext), message...), hash)
	return base64.StdEncoding.EncodeToString(slices.Concat(cert.Certificate...)) + "." + base64.StdEncoding.EncodeToString(signature), err
}

// Sealed reports whether a holder of a role's key sealed a message. Its certificate may have expired since.
func (c *Credentials) Sealed(role node.Role, message []byte, seal string) bool {
	first, second, _ := strings.Cut(seal, ".")
	certs, _ := base64.StdEncoding.DecodeString(first) // what isn't base64 fails below
	signature, _ := base64.StdEncoding.DecodeString(second)
	shown, err := x509.ParseCertificates(certs)
	if err != nil || len(shown) == 0 {
		return false
	}
	id, leaf := c.source.current(), shown[0]
	_, err = id.verify(shown, role)
	if err != nil {
		_, err = id.verifyAt(leaf.NotAfter, shown, role)
	}
	return err == nil && leaf.CheckSignature(sealAlgorithms[leaf.PublicKeyAlgorithm].signature, append([]byte(sealContext), message...), signature) == nil
}
