package main

import (
	"context"
	"time"

	"larkspur/internal/control/admin"
)

func init() {
	register("backup", groupOperate, "Write everything that the controllers have saved to a file.", &backupCommand{})
	register("restore", groupOperate, "Restart the controllers' history from a backup, or from one survivor.", &restoreCommand{})
}

type backupCommand struct {
	operatorFlags
	File string `arg:"" help:"The file to write. An existing one is replaced only by a complete backup."`
}

func (c *backupCommand) Run(ctx context.Context) error {
	type written struct {
		File    string `json:"file"`
		Version uint64 `json:"version"`
	}
	return call(&c.operatorFlags, func(a *admin.Client) (written, error) {
		backup, err := a.Backup(ctx)
		if err != nil {
			return written{}, err
		}
		return written{c.File, backup.Version}, backup.Write(c.File)
	}, func(t table, w written) {
		t.row("Wrote version %d to %s.", w.Version, w.File)
	})
}

type restoreCommand struct {
	jsonFlag
	File    string `arg:"" optional:"" help:"A file from 'larkspur backup'. Without one, the log already in the folder is used."`
	Dir     string `required:"" help:"One controller's folder. Stop every controller first."`
	Members int    `help:"How many controllers the restored cluster has, if not as many as before."`
	Force   bool   `help:"Restore a file even though the folder holds a later version."`
}

func (c *restoreCommand) Run() error {
	r, err := admin.Restore(admin.RestoreOptions{File: c.File, Dir: c.Dir, Members: c.Members, Force: c.Force, Now: time.Now()})
	return c.print(r, err, func(t table) {
		t.row("Restored version %d as version %d. Start all %d controllers; the others copy this one.", r.From, r.Version, r.Members)
		for _, kept := range r.Kept {
			t.row("From the folder: %s.", kept)
		}
		if r.SetAside != "" {
			t.row("The folder's log was damaged, and is now %s.", r.SetAside)
		}
	})
}
