package edits

import (
	"fmt"
	"regexp"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/store"
)

// AcceptConfig says that a configuration gives the scores that a version is meant to give.
type AcceptConfig struct {
	catalog.ModelID
	// Digest is a wire.ConfigDigest, as the status shows it.
	Digest string `json:"digest"`
}

var digestForm = regexp.MustCompile(`^([0-9a-f]{16}|none|hidden)(-[0-9a-f]{8}){1,2}(\.[0-9a-f]*){0,3}$`)

func (a *AcceptConfig) write(d *store.Draft) error {
	if a == nil {
		return nil
	}
	saved, listed := d.Settings().ConfigsOf(a.ModelID)
	switch {
	case !listed || a.Model == "" || a.Version == "":
		return fmt.Errorf("the cluster has no version %.130q: give one as NAME/VERSION", a.String())
	case !digestForm.MatchString(a.Digest):
		return fmt.Errorf("%.64q is not the digest of a configuration: copy one from 'larkspur status'", a.Digest)
	}
	d.SetConfigs(a.ModelID, saved.Accept(a.Version, a.Digest))
	d.Note("%s may also run with the configuration %s", a.ModelID, a.Digest)
	return nil
}
