package oipbackend

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"larkspur/internal/serve/worker/modelclient"
)

// Two versions' commands may race for one port, and the loser may load its model for long before it finds out. So for as long as a
// command runs, its worker announces its URL and version to the host's others, in the name of an abstract socket. Those have the scope
// of ports, and end with their process.

var errContested = errors.New("the server names no version, and another version's start command has the same URL: " + addressAdvice)

// announcements returns how the names begin of those for a client's model, and of those among them that are for a version.
func announcements(client *modelclient.Client, version string) (ofModel, ofVersion string) {
	network, address := client.Address()
	if to, err := net.ResolveTCPAddr(network, address); err == nil {
		address = to.String()
	}
	ofModel = fmt.Sprintf("@larkspur/%x/", xxhash.Sum64String(address+"/"+client.Name))
	return ofModel, fmt.Sprintf("%s%x/", ofModel, xxhash.Sum64String(version))
}

// announce says that the process serves a version at a URL, until it ends.
func (p *process) announce(url, version string) {
	client, err := modelclient.Open(url)
	if err != nil {
		return // connecting will fail too, and say why
	}
	defer client.Close()
	_, name := announcements(client, version)
	if socket, err := net.Listen("unix", name+rand.Text()); err == nil { // a sandbox may forbid it
		context.AfterFunc(p.life, func() { _ = socket.Close() })
	}
}

// isContested reports whether another version's command may be the one that has started the server. Once none has been, a later one
// takes nothing away.
func (m *Model) isContested() bool {
	if m.names.Basis != LoadedByName || m.namesake.uncontested.Load() {
		return false
	}
	ofModel, ofVersion := announcements(m.client, m.names.ordered())
	contested := slices.ContainsFunc(listeners(), func(l listener) bool {
		return strings.HasPrefix(l.path, ofModel) && !strings.HasPrefix(l.path, ofVersion)
	})
	m.namesake.uncontested.Store(!contested)
	return contested
}

// ordered returns the version that fills a command.
func (n *Names) ordered() string { return cmp.Or(n.As.Version, n.Version) }
