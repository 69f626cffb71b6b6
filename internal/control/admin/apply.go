package admin

import (
	"context"
	"errors"

	"larkspur/internal/base/input"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/settings"
)

const exportPath = "/v1/export"

// Apply applies a settings file.
type Apply struct {
	// File is the file's text. It may name a built-in catalog, and no other file.
	File string `json:"file"`
	// Overwrite names the fields that take the file's value whoever has changed them.
	Overwrite []string `json:"overwrite,omitempty"`
}

// Export is a cluster as a settings file.
type Export struct {
	Version uint64 `json:"version"`
	File    string `json:"file"`
}

func (c *Change) applyEdit() (edits.Edit, error) {
	if *c != (Change{Apply: c.Apply, BaseVersion: c.BaseVersion, DryRun: c.DryRun}) {
		return edits.Edit{}, errors.New("apply goes with no other change")
	}
	file, err := settings.ReadManifest(input.Remote("the file", []byte(c.Apply.File)))
	return edits.Edit{Base: c.BaseVersion, Apply: &edits.ApplyEdit{File: file, Overwrite: c.Apply.Overwrite}}, err
}

func (s *Service) export(done func(reply)) {
	s.AfterEdits(func(err error) {
		if err != nil {
			done(s.failure(err))
			return
		}
		c, x := s.Config().Settings.Describe().At(s.Time()), Export{Version: s.Config().Version.Number}
		c.Controllers, c.Dispatchers = len(s.Member().Roster().Voters()), len(s.Config().Membership.Dispatchers)
		s.env.Go(func() { x.File, err = c.YAML() }, func() {
			if err != nil {
				done(s.failure(err))
			} else {
				done(value(x))
			}
		})
	})
}

// Export returns the cluster as a settings file.
func (c *Client) Export(ctx context.Context) (x Export, err error) {
	err = c.do(ctx, exportPath, nil, &x)
	return x, err
}
