package main

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"larkspur/internal/base/auth"
)

func init() {
	register("pick-certs", groupOperate, "Copy one node's credentials out of a folder that has many.", &pickCommand{}, `hidden:""`)
}

// pickCommand is for the Helm chart. The pods of a StatefulSet all mount the same Secrets, so this runs in a container of its own,
// which listens on no port, and gives the node's container only its own key. journal/pods.md has the other designs.
type pickCommand struct {
	From   string `required:"" placeholder:"DIR" help:"The folder with ca.crt, the tokens' hashes, and NAME.crt and NAME.key for each node."`
	Name   string `required:"" help:"The node's name."`
	To     string `required:"" placeholder:"DIR" help:"The node's credentials folder, which must exist."`
	Follow bool   `help:"Go on, and copy each change."`
}

func (c *pickCommand) Run(ctx context.Context) error {
	if !c.Follow {
		return c.pick()
	}
	for failing := false; ; {
		err := c.pick()
		if err != nil && !failing {
			slog.Warn("keeping the credentials in use", "cause", err)
		}
		failing = err != nil
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(time.Second):
		}
	}
}

func (c *pickCommand) pick() error {
	if err := auth.Pick(c.From, c.Name, c.To); err != nil {
		return fmt.Errorf("no credentials for %s (the chart issues a dispatcher's only up to dispatcher.maxReplicas): %w", c.Name, err)
	}
	return nil
}
