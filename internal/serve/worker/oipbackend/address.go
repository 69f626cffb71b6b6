package oipbackend

import (
	"context"
	"errors"
	"fmt"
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

// predatesCommand reports whether a printed URL leads only to sockets that were listening before its command ran. Its server must have answered.
func (m *Model) predatesCommand() bool {
	before := m.names.earlier
	if before == nil || m.names.Basis != LoadedByName {
		return false
	}
	now := listenersAt(m.client.Address())
	isNew := func(l listener) bool {
		return !slices.ContainsFunc(*before, func(old listener) bool { return old.inode == l.inode })
	}
	return len(now) > 0 && !slices.ContainsFunc(now, isNew)
}
