package main

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/node"
)

func init() {
	register("certs", groupOperate, "Make a cluster's credentials: an authority, a certificate for each role, and tokens.", &certsCommand{})
}

type certsCommand struct {
	Dir   string   `arg:"" optional:"" env:"LARKSPUR_CREDENTIALS" help:"The folder to make. Default: ~/.config/larkspur/credentials."`
	Host  []string `placeholder:"NAME" help:"A name or IP address under which stock TLS clients, such as curl, reach dispatchers or controllers."`
	Node  []string `xor:"renew" placeholder:"ROLE/NAME" help:"In a folder that exists, make credentials that are good for this one node only."`
	Renew bool     `xor:"renew" help:"Replace the certificates, and keep the authority and the tokens."`
}

func (c *certsCommand) Run() error {
	dir, generate := cmp.Or(c.Dir, auth.DefaultDir()), auth.Generate
	if len(c.Node) > 0 {
		return c.issueNodes(dir)
	}
	if c.Renew {
		generate = auth.Renew
	}
	if err := generate(dir, c.Host...); errors.Is(err, auth.ErrExists) {
		return fmt.Errorf("%w; --renew makes new certificates under the same authority", err)
	} else if err != nil {
		return err
	}
	fmt.Printf(`Wrote %s. Give each machine only its own files:
  a node       ca.crt, ROLE.crt, ROLE.key and *.sha256 (a host also needs the worker's)
  a client     ca.crt and client.token
  an operator  ca.crt and operator.*
A role's certificate is good for any node of that role. --node ROLE/NAME makes one for a single node.
Keep ca.key to yourself: only --renew and --node need it.
`, dir)
	return nil
}

func (c *certsCommand) issueNodes(dir string) error {
	for _, n := range c.Node {
		role, name, _ := strings.Cut(n, "/")
		own, err := auth.IssueNode(dir, node.Peer{Role: node.Role(role), Name: name}, c.Host...)
		if err != nil {
			return fmt.Errorf("--node %s: %w", n, err)
		}
		fmt.Printf("Wrote %s. Give that folder to the %s %s.\n", own, role, name)
	}
	return nil
}
