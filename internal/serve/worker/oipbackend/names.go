package oipbackend

import (
	"cmp"
	"fmt"
	"strings"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/wire"
)

const firstNumber = "1"

// For returns the names for a version whose URL is made from a template. If the version is part of the model's name there, as in
// /v2/models/{model}-{version}, the server's own number for it must be firstNumber, unless the URL gives another.
func (n Names) For(id catalog.ModelID, template string) Names {
	n.Version, n.Basis = id.Version, LoadedByName
	address, _, _ := strings.Cut(template, "?")
	_, path, _ := strings.Cut(address, "/v2/models/")
	if name, _, _ := strings.Cut(path, "/versions/"); strings.Contains(name, catalog.VersionPlace) {
		n.As, n.Version = id, firstNumber
	}
	return n
}

// checkNumber refuses a renamed model that its server has renewed by itself, as Triton does when a model's folder gets a higher
// number. It rests on no memory, or a machine that is new would serve the new weights beside the others' old ones.
func (m *Model) checkNumber(onServer string) error {
	wanted := cmp.Or(m.client.Version, firstNumber)
	if m.names.As == (catalog.ModelID{}) || onServer == wanted {
		return nil
	}
	return fmt.Errorf("the server has its version %s of %s in the place of %s: roll new weights out as a new version, or end the URL with /versions/NUMBER",
		onServer, m.client.Name, wanted)
}

// declare returns a model as the cluster knows it.
func (n *Names) declare(onServer wire.Model) wire.Model {
	if n.As != (catalog.ModelID{}) {
		onServer.Name, onServer.Version = n.As.Model, n.As.Version
	}
	return onServer
}

// listedVersion returns the version under which the cluster lists a server whose version nobody names. No answer claims it.
// A catalog's version is only its own model's.
func (m *Model) listedVersion() string {
	if described := m.names.Described; described.Model == m.client.Name {
		return described.Version
	}
	return catalog.FirstModel.Version
}
