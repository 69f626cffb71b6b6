package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/base/telemetry"
	"larkspur/internal/control/admin"
	"larkspur/internal/control/members"
)

func init() {
	register("members", groupOperate, "List, add, remove and move controllers and registrars, while the cluster serves.", &membersCommand{})
}

type membersCommand struct {
	List     membersList     `cmd:"" default:"withargs" help:"Show the controllers, the registrars and any change that is under way."`
	Add      membersAdd      `cmd:"" help:"Add a controller or a registrar that you have started."`
	Remove   membersRemove   `cmd:"" help:"Remove one, running or not. Stop it afterwards."`
	Move     membersMove     `cmd:"" help:"Replace one, running or not, by one that you have started at another address."`
	Withdraw membersWithdraw `cmd:"" help:"Turn back the change that is under way."`
	Forget   membersForget   `cmd:"" help:"Give your word that the old registrars for which 'larkspur members' says it waits have stopped for good, and so has every dispatcher that has left the membership. If they are only paused or cut off, an ID can be answered twice."`
	Release  membersRelease  `cmd:"" name:"release-ids" help:"Give your word that every dispatcher and proxy which is silent has stopped for good, so that the registrars let its last IDs expire, and don't wait for it after a loss of power."`
}

// memberZoneFlag is embedded by the roles that this command lists.
type memberZoneFlag struct {
	Zone string `placeholder:"NAME" help:"The zone that this host is in, for 'larkspur status' to show."`
}

func (f *memberZoneFlag) checkZone() error {
	if err := catalog.CheckZone(f.Zone); f.Zone != "" && err != nil {
		return fmt.Errorf("--zone: %w", err)
	}
	return nil
}

// onHostOf returns a bound address as others can dial it, given another address that they have of this host. It returns "" if they
// can't: an operator who was told of this host's loopback port would send the token to a port of their own host.
func onHostOf(known, bound string) string {
	host, port, _ := net.SplitHostPort(bound)
	knownHost, _, _ := net.SplitHostPort(known)
	isLoopback := func(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }
	switch {
	case isWildcard(host):
		return net.JoinHostPort(knownHost, port)
	case isLoopback(host) && !isLoopback(knownHost):
		return ""
	}
	return bound
}

type membersList struct{ operatorFlags }

func (c *membersList) Run(ctx context.Context) error {
	return call(&c.operatorFlags, func(a *admin.Client) (admin.Members, error) { return a.Members(ctx) }, showMembers)
}

func showMembers(t table, m admin.Members) {
	showControllers(t, m.Controllers)
	showRegistrars(t, m.Registrars)
	if m.Change != nil {
		t.row("")
		showMembersChange(t, m.Change)
	}
}

func showControllers(t table, controllers []telemetry.ControllerMember) {
	t.row("CONTROLLER\tADDRESS\tSTATE\tFOR OPERATORS\tZONE")
	for _, c := range controllers {
		t.row("%s\t%s\t%s\t%s\t%s", cmp.Or(c.Name, "-"), c.Addr, c.State, cmp.Or(c.Admin, "-"), cmp.Or(c.Zone, "-"))
	}
}

func showRegistrars(t table, registrars []telemetry.Registrar) {
	t.row("\nREGISTRAR\tADDRESS\tSTATE\tANSWERS\tSLOWEST IN %d S\tZONE", telemetry.RecentSeconds)
	for _, r := range registrars {
		t.row("%s\t%s\t%s\t%d of %d dispatchers\t%.1f ms\t%s", r.Name, r.Addr, r.State, r.Answers, r.Asking, r.SlowestMS, cmp.Or(r.Zone, "-"))
	}
	showKeptIDs(t, registrars)
}

// showKeptIDs tells of the registrar whose memory silent gateways and proxies take most of.
func showKeptIDs(t table, registrars []telemetry.Registrar) {
	var most telemetry.Registrar
	for _, r := range registrars {
		if r.KeptPart > most.KeptPart {
			most = r
		}
	}
	if most.KeptIDs == 0 {
		return
	}
	effect := ""
	if most.Crowded {
		effect = ", so some new IDs may be refused"
	}
	t.row("\nkept IDs: %s keeps %d for %d silent gateways or proxies, in %.2g%% of its memory%s. "+
		"If all of those have stopped for good, run 'larkspur members release-ids'", most.Name, most.KeptIDs, most.KeptFor, 100*most.KeptPart, effect)
}

func showMembersChange(t table, c *telemetry.MembersChange) {
	if c != nil {
		t.row("members\t%s, which waits for %s", c.Doing, cmp.Or(c.WaitsFor, "its next step"))
	}
}

// membersFlags are the flags that every command which changes the members embeds.
type membersFlags struct {
	changeFlags
	NoWait bool `help:"Return once the change is saved. It goes on by itself either way."`
}

func (f *membersFlags) change(ctx context.Context, edit members.Edit) error {
	change := admin.Change{Members: &edit, BaseVersion: f.BaseVersion}
	if f.NoWait || f.DryRun {
		return f.sendBriefly(ctx, change)
	}
	progress := func(c telemetry.MembersChange) { table{os.Stderr}.row("Waiting for %s.", c.WaitsFor) }
	return call(&f.operatorFlags, func(a *admin.Client) (admin.Members, error) { return a.ChangeMembers(ctx, change, progress) }, showMembers)
}

type roleArgument struct {
	Role node.Role `arg:"" enum:"controller,registrar" help:"controller or registrar."`
}

type membersAdd struct {
	membersFlags
	roleArgument
	Addr string `arg:"" help:"Where the other nodes reach it."`
}

func (c *membersAdd) Run(ctx context.Context) error {
	return c.change(ctx, members.Edit{Role: c.Role, Add: c.Addr})
}

type membersRemove struct {
	membersFlags
	roleArgument
	Addr string `arg:"" help:"Its address, as 'larkspur members' shows it."`
}

func (c *membersRemove) Run(ctx context.Context) error {
	return c.change(ctx, members.Edit{Role: c.Role, Remove: c.Addr})
}

type membersMove struct {
	membersFlags
	roleArgument
	From string `arg:"" help:"The old one's address, as 'larkspur members' shows it."`
	To   string `arg:"" help:"Where the other nodes reach the new one."`
}

func (c *membersMove) Run(ctx context.Context) error {
	if c.From == "" || c.To == "" { // or a script's unset variable would turn the move into a removal
		return errors.New("a move needs both the old address and the new one, and one is empty")
	}
	return c.change(ctx, members.Edit{Role: c.Role, Remove: c.From, Add: c.To})
}

type membersForget struct{ changeFlags }

func (c *membersForget) Run(ctx context.Context) error {
	return c.sendBriefly(ctx, admin.Change{Members: &members.Edit{Forget: true}})
}

type membersRelease struct{ changeFlags }

func (c *membersRelease) Run(ctx context.Context) error {
	return c.sendBriefly(ctx, admin.Change{Members: &members.Edit{ReleaseIDs: true}})
}

type membersWithdraw struct{ membersFlags }

func (c *membersWithdraw) Run(ctx context.Context) error {
	return c.change(ctx, members.Edit{Withdraw: true})
}
