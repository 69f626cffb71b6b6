package main

import (
	"context"

	"larkspur/internal/admin"
)

func init() {
	register("backup", groupOperate, "Write everything that the controllers have saved to a file.", &backupCommand{})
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
	}, func(t table, w written) { t.row("Wrote version %d to %s.", w.Version, w.File) })
}
