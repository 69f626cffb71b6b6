package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/catalog"
	"larkspur/internal/control/admin"
	"larkspur/internal/serve/xds"
)

func init() {
	register("bootstrap", groupOperate, "Print the xDS bootstrap file by which stock gRPC callers find the dispatchers.", &bootstrapCmd{})
}

type bootstrapCmd struct {
	Servers []string `arg:"" optional:"" name:"addr" help:"The dispatchers' gRPC port, under one name that leads to them all. Default: those of the running 'larkspur up'."`
	Zone    string   `placeholder:"NAME" help:"The zone that the callers are in. They then call its dispatchers while any is ready."`
	CA      string   `name:"ca" placeholder:"FILE" help:"Where the cluster's ca.crt is on the callers' hosts. It is needed off loopback."`
	credentialsFlag
}

func (c *bootstrapCmd) Run() error {
	if err := catalog.CheckZone(c.Zone); c.Zone != "" && err != nil {
		return fmt.Errorf("--zone: %w", err)
	}
	if len(c.Servers) == 0 {
		up, err := admin.Discover(nil)
		if err != nil {
			return errors.New("name the dispatchers' gRPC port, since there isn't exactly one `larkspur up` running")
		}
		for _, d := range up.Dispatchers {
			c.Servers = append(c.Servers, d.GRPC)
		}
	}
	for _, addr := range c.Servers {
		if err := c.checkServer(addr); err != nil {
			return err
		}
	}
	credentials := xds.Plaintext()
	if c.CA != "" {
		file, err := filepath.Abs(c.CA)
		if err != nil {
			return fmt.Errorf("--ca: %w", err)
		}
		credentials = xds.TLS(file)
	}
	file := xds.NewBootstrap(c.Zone, credentials, c.Servers...)
	if c.CA != "" {
		if len(c.Servers) > 1 {
			fmt.Fprintln(os.Stderr, "If the server that a caller is using crashes, gRPC's libraries ask no other of this list. Prefer one name that leads to all the dispatchers.")
		}
		key, err := c.discoveryKey()
		switch {
		case err == nil:
			file.Node.Metadata[xds.KeyField] = key
		case c.Zone != "":
			fmt.Fprintf(os.Stderr, "This file has no discovery key, so its callers are steered only after their first call, and not through a balancer that hides their address. Give --credentials a folder that has client.token: %v\n", err)
		}
	}
	out := json.NewEncoder(os.Stdout)
	out.SetIndent("", "  ")
	return out.Encode(file)
}

func (c *bootstrapCmd) discoveryKey() (string, error) {
	key, err := auth.ReadDiscoveryKey(cmp.Or(c.Credentials, filepath.Dir(c.CA)))
	if err != nil && c.Credentials == "" {
		return auth.ReadDiscoveryKey(auth.DefaultDir())
	}
	return key, err
}

// checkServer looks no name up, since the file may be for another network.
func (c *bootstrapCmd) checkServer(addr string) error {
	host, port, err := net.SplitHostPort(addr)
	if err != nil || host == "" || port == "" {
		return fmt.Errorf("%q is not a host and a port", addr)
	}
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return fmt.Errorf("the port in %q must be a number from 1 to 65535", addr)
	}
	onLoopback := host == "localhost" || net.ParseIP(host).IsLoopback()
	if !onLoopback && c.CA == "" {
		return fmt.Errorf("%s is off loopback, where dispatchers speak only TLS: give --ca", addr)
	}
	return nil
}
