package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/admin"
	"larkspur/internal/serve/gateway"
	"larkspur/lab/bench"
	"larkspur/lab/host"
	"larkspur/lab/scenario"
)

func init() {
	register("up", groupTry, "Start a whole cluster, print its addresses, and stop it on Ctrl-C.", &upCmd{})
}

type upCmd struct {
	clusterFlags
	NoCloud bool `help:"Rent no simulated machines. Bring your own with 'larkspur worker'."`
	JSON    bool `help:"Print the addresses as one JSON object."`
	simulateFlag
	hostsFlags
}

func (c *upCmd) Run(ctx context.Context) error {
	opts, first, err := c.read(c.readSettings)
	if err != nil {
		return err
	}
	// A real model's cluster rents only the types that say how to start it.
	types := opts.Scenario.Catalog.Types
	rentsNone := opts.Scenario.Catalog.Real && !slices.ContainsFunc(types, func(t catalog.Type) bool { return t.HasServer() })
	if rentsNone && !c.NoCloud {
		fmt.Fprintln(os.Stderr, nothingToRent)
	}
	opts.Idle, opts.NoCloud, opts.Scenario.Dispatchers = true, c.NoCloud || rentsNone, first.Dispatchers
	o, err := c.options(opts, first)
	if err != nil {
		return err
	}
	unpublish := func() {}
	defer func() { unpublish() }()
	o.Up = func(t admin.Target) error {
		if remove, err := admin.Publish(t); err != nil {
			fmt.Fprintf(os.Stderr, "operator commands will need --admin and --credentials: %v\n", err)
		} else {
			unpublish = remove
		}
		if c.JSON {
			return json.NewEncoder(os.Stdout).Encode(t)
		}
		_, err := fmt.Print(welcome(t, opts.Scenario.Catalog.Features))
		return err
	}
	_, err = bench.Play(ctx, o)
	return err
}

const nothingToRent = "No machine is rented, since no type of the catalog has a start command. Bring your own with 'larkspur worker --model URL'.\n" +
	"For simulated machines, which make their scores up, start again with --simulate and a catalog that isn't marked real."

// readSettings marks the catalog as a real model's, if the cloud would otherwise start simulated machines that nobody has asked for.
// The roles go by that mark.
func (c *upCmd) readSettings(path string, scale float64) (*scenario.Scenario, error) {
	s, err := scenario.ReadOrIdle(path, scale)
	if err == nil && !c.NoCloud && !c.simulates(&s.Cluster) {
		s.Catalog.Real = true
	}
	return s, err
}

// welcome tells a user how to reach a cluster.
func welcome(t admin.Target, features int) string {
	var b strings.Builder
	fmt.Fprintf(&b, "The cluster is up. Ctrl-C stops it.\n\n")
	for _, d := range t.Dispatchers {
		fmt.Fprintf(&b, "  %-14s native %s   REST %s   gRPC %s\n", d.Name, d.Addr, d.HTTP, d.GRPC)
	}
	fmt.Fprintf(&b, "  %-14s %s\n", "controllers", strings.Join(t.Controllers, ","))
	fmt.Fprintf(&b, "  %-14s %s/\n", "dashboard", urlOf(t.Controllers[0]))
	fmt.Fprintf(&b, "  %-14s %s\n\nTry, in another terminal:\n\n  larkspur status\n", "credentials", t.Credentials)
	if url := urlOf(t.Dispatchers[0].HTTP); features == 0 {
		trust := ""
		if strings.HasPrefix(url, "https") {
			trust = fmt.Sprintf(` --cacert %s -H "Authorization: Bearer $(cat %s)"`,
				shellWord(filepath.Join(t.Credentials, auth.CAFile)), shellWord(filepath.Join(t.Credentials, auth.TokenFile(node.Client))))
		}
		fmt.Fprintf(&b, "  curl%s %s/v2/models/%s/infer -d %s\n", trust, url, gateway.Model, shellWord(exampleQuery))
	}
	return b.String()
}

const exampleQuery = `{"inputs":[{"name":"shopper","datatype":"UINT64","shape":[1],"data":[7]},` +
	`{"name":"products","datatype":"UINT64","shape":[3],"data":[101,102,103]}]}`

func urlOf(addr string) string {
	if name, _, _ := net.SplitHostPort(addr); host.IsLoopback(name) {
		return "http://" + addr
	}
	return "https://" + addr
}

func shellWord(s string) string { return "'" + strings.ReplaceAll(s, "'", `'\''`) + "'" }
