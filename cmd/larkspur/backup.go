package main

import (
	"cmp"
	"context"
	"strings"
	"time"

	"larkspur/internal/control/admin"
)

func init() {
	register("backup", groupOperate, "Write everything that the controllers have saved to a file.", &backupCommand{})
	register("restore", groupOperate, "Restart the controllers' history from a backup, or from one survivor.", &restoreCommand{})
	register("confirm-restore", groupOperate, "Let restored or restarted controllers rent, and accept their tokens, without the registrars' word.", &confirmRestoreCommand{})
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
	Confirm bool   `help:"Trust the backup's budget and tokens, without waiting for the registrars. Use it only if their folders are lost too."`
}

func (c *restoreCommand) Run() error {
	r, err := admin.Restore(admin.RestoreOptions{File: c.File, Dir: c.Dir, Members: c.Members, Force: c.Force, Confirm: c.Confirm, Now: time.Now()})
	return c.print(r, err, func(t table) {
		t.row("Restored version %d as version %d. Start all %d controllers; the others copy this one.", r.From, r.Version, r.Members)
		for _, kept := range r.Kept {
			t.row("From the folder: %s.", kept)
		}
		if r.SetAside != "" {
			t.row("The folder's log was damaged, and is now %s.", r.SetAside)
		}
		t.row("The budget is $%.2f an hour, and the tenants are: %s.", r.BudgetUSD, cmp.Or(strings.Join(r.Tenants, ", "), "none"))
		if r.Confirmed {
			t.row("You have confirmed those. A later cut or revocation holds only once the controllers hear of it.")
		} else {
			t.row("Nothing will be rented, and no earlier token accepted, until every registrar confirms those, so start them on their " +
				"old folders. If the folders are lost, repeat any later cut or revocation once the controllers run, and then run 'larkspur confirm-restore'.")
		}
	})
}

type confirmRestoreCommand struct{ changeFlags }

func (c *confirmRestoreCommand) Run(ctx context.Context) error {
	return c.sendBriefly(ctx, admin.Change{ConfirmRestore: true})
}
