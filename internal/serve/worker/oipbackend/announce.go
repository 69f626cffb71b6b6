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

// nameOf returns how an announcement ends, given the sockets that were listening at its URL before its command ran.
func nameOf(sockets []listener) string {
	var sum uint64
	for _, l := range sockets {
		sum += l.inode
	}
	return fmt.Sprintf("/%x", sum)
}

// announce says that the process serves a version at a URL, until it ends. earlier is as in Names.
func (p *process) announce(url, version string, earlier *[]listener) {
	client, err := modelclient.Open(url)
	if err != nil {
		return // connecting will fail too, and say why
	}
	defer client.Close()
	_, name := announcements(client, version)
	name += rand.Text()
	if earlier != nil {
		name += nameOf(slices.DeleteFunc(listenersAt(client.Address()), func(l listener) bool { return !l.isAmong(*earlier) }))
	}
	if socket, err := net.Listen("unix", name); err == nil { // a sandbox may forbid it
		context.AfterFunc(p.life, func() { _ = socket.Close() })
	}
}

// checkContest notes and reports whether another version's command may have opened a socket at the model's URL.
func (m *Model) checkContest() bool {
	ofModel, ofVersion := announcements(m.client, m.names.ordered())
	contested := slices.ContainsFunc(unixListeners(), func(l listener) bool {
		isRival := strings.HasPrefix(l.path, ofModel) && !strings.HasPrefix(l.path, ofVersion)
		return isRival && !strings.HasSuffix(l.path, nameOf(listenersAt(m.client.Address())))
	})
	m.namesake.contested.Store(contested)
	return contested
}

// ordered returns the version that fills a command.
func (n *Names) ordered() string { return cmp.Or(n.As.Version, n.Version) }
