package oipbackend

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"larkspur/internal/base/catalog"
	"larkspur/internal/serve/worker/modelclient"
)

// A server that names no version is taken for the one that its command was given. That holds only if nothing else can answer at its URL.

const addressAdvice = "each version's process needs a port or a socket of its own, or {version} in its URL"

// claim reserves a URL for one version's process, until release.
func (s *processes) claim(id catalog.ModelID, url string) error {
	address, _, _ := strings.Cut(url, "?")
	if holder, taken := s.addresses.LoadOrStore(address, id); taken && holder != id {
		return fmt.Errorf("its URL is also that of %v: %s", holder, addressAdvice)
	}
	return nil
}

func (s *processes) release(id catalog.ModelID) {
	for address := range s.addresses.Range {
		s.addresses.CompareAndDelete(address, id)
	}
}

// checkVacant returns an error if a model is ready at the URL of a server that has yet to be started.
func checkVacant(ctx context.Context, url string) error {
	client, err := modelclient.Open(url)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := withPatience(ctx, reachWait)
	defer cancel()
	if client.Ready(ctx) == nil {
		return fmt.Errorf("another server already answers for %s at its URL: %s", client.Name, addressAdvice)
	}
	return nil
}

var errNotStarted = errors.New("the server names no version, and was listening before the start command ran, so it may have another's weights: " + addressAdvice)

// serves announces the process's URL, and returns the names for its model.
func (p *process) serves(ctx context.Context, url string, names Names) Names {
	p.announce(url, names.ordered(), names.earlier)
	if names.earlier == nil {
		return names
	}
	return names.printedBy(ctx, url, isLocal)
}

// mayBeForeign says why a server that has answered may not be the one that its command started, if it may not.
func (m *Model) mayBeForeign() error {
	switch {
	case m.predatesCommand():
		return errNotStarted
	case m.names.Basis == LoadedByName && m.checkContest():
		return errContested
	}
	return nil
}

// printedBy returns the names for a URL that a command has just printed. A server on another host, whose sockets can't be listed,
// is shown to be the command's only by having yet to be ready.
func (n Names) printedBy(ctx context.Context, url string, isLocal func(net.IP) bool) Names {
	client, err := modelclient.Open(url)
	if err != nil {
		return n
	}
	defer client.Close()
	to, err := net.ResolveTCPAddr(client.Address())
	if isRemote := err == nil && !isLocal(to.IP); isRemote && n.Basis == LoadedByName && checkVacant(ctx, url) != nil {
		n.Basis = Unproven
	}
	return n
}

// predatesCommand reports whether a printed URL leads only to sockets that were listening before its command ran. Its server must have answered.
func (m *Model) predatesCommand() bool {
	before := m.names.earlier
	if before == nil || m.names.Basis != LoadedByName {
		return false
	}
	now := listenersAt(m.client.Address())
	isNew := func(l listener) bool { return !l.isAmong(*before) }
	return len(now) > 0 && !slices.ContainsFunc(now, isNew)
}
