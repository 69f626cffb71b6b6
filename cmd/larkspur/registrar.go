package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"time"

	"larkspur/internal/base/container"
	"larkspur/internal/base/health"
	"larkspur/internal/base/lifetime"
	"larkspur/internal/base/memory"
	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/registrar"
	"larkspur/internal/serve/registrar/keyfolder"
)

func init() {
	register("registrar", groupRole, "Remember recent query IDs, so that none is answered twice.", &registrarCmd{})
}

// registrarThreads are the loop, and three that sweep its table or wait for the disk. The loop waits more cheaply without spare threads.
const registrarThreads = 4

type registrarCmd struct {
	nodeFlags
	memberZoneFlag
	Listen string `default:"127.0.0.1:0" help:"The address for dispatchers, controllers and the other registrars."`
	Dir    string `help:"The folder for its IDs and its identity, which should outlast a restart. It takes up to 65 KB for each ID a second. Default: the one that systemd gives as STATE_DIRECTORY, or else larkspur-UID in TMPDIR or /var/tmp. In a container there is no default."`
	// Fresh spares a new cluster the wait in which a registrar must suppose that it has forgotten some IDs. It is off
	// because it gains nothing after the cluster's first start, though it is safe at any. Turn it on where a new cluster
	// should serve at once. See journal/registrar-restarts.md.
	Fresh   bool   `help:"Vote without the wait of 8 s, if the cluster's first dispatcher joins after this start. It is safe on a restart, and has no effect then."`
	MaxKeys uint64 `placeholder:"N" help:"The most IDs to hold, at up to 14 bytes each. It takes 2,058 for each ID a second. Memory follows the load up to that. Default: what fits in half of the host's memory, or about three quarters of the memory limit, which it may never exceed."`
	// These are for up and bench, which know what else runs on the host, and for how long.
	Sharing   int           `hidden:"" help:"How many registrars share the default memory."`
	LoadLasts time.Duration `hidden:"" help:"How long the cluster will be under load."`
}

func (c *registrarCmd) Run(ctx context.Context) error {
	if c.MaxKeys > registrar.MaxKeys {
		return fmt.Errorf("--max-keys may be at most %d", registrar.MaxKeys)
	}
	if err := c.checkZone(); err != nil {
		return err
	}
	options := registrar.Options{
		Listen: c.Listen, Zone: c.Zone, MayBeFresh: c.Fresh, LoadLasts: c.LoadLasts,
		OnVoting: func() {
			runtime.GOMAXPROCS(registrarThreads)
			_, _ = fmt.Fprintln(roleOut, `{"voting":true}`)
		},
	}
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), registrarThreads)) // it reads its folder on all cores
	c.need = registrarNeed
	var replaced error
	var folder *keyfolder.Folder
	var server *registrar.Server
	c.Dir = cmp.Or(c.Dir, os.Getenv("STATE_DIRECTORY"))
	if sign := container.Sign(); c.Dir == "" && sign != "" {
		return fmt.Errorf("in a container (%s), a registrar needs --dir on a volume that outlasts it. "+
			"The default folder would be lost with the container, and with it the registrar's IDs and its identity", sign)
	}
	owner := c.folderOwner()
	err := c.run(ctx, node.Registrar, registrar.Pace, func(loop *netloop.Loop) (running, error) {
		keys, err := registrarKeys(int(c.MaxKeys), memory.Limit(), c.Sharing)
		if err != nil {
			return running{}, err
		}
		folder, err = keyfolder.Open(c.Dir, owner, registrar.Keep, loop.Log())
		if err != nil {
			return running{}, fmt.Errorf("--dir: %w", err)
		}
		options.MaxKeys, options.Disk, options.Host, options.Boot = keys, folder, lifetime.Host(), lifetime.Boot()
		options.RebootsAs = lifetime.KnownHost()
		options.OnReplaced = func() {
			replaced = errors.New("this registrar's address now leads to another process, which has taken its place")
			loop.Stop()
		}
		s, err := registrar.New(loop, options)
		if err != nil {
			return running{}, err
		}
		server = s
		// This comes once it listens, since the sooner it does that, the likelier it is to be shown fresh.
		const usualMost = 8 << 30 // bytes. The default may be far more than any load needs
		memory.KeepHeapWarm(loop.Done(), min(int64(keys)*registrar.BytesPerKey, max(usualMost, int64(c.MaxKeys)*registrar.BytesPerKey)))
		loop.Log().Info("it keeps a bounded number of IDs", "max_keys", keys, "ids_per_second", int(registrar.RoomOf(keys)))
		return running{Addrs: map[string]string{"addr": s.Addr()}, Stop: s.Stop, Health: health.Role{Obstacle: s.Obstacle}}, nil
	})
	if server != nil {
		server.Ended()
	}
	if folder != nil {
		folder.Close()
	}
	return errors.Join(err, replaced)
}

// folderOwner tells this registrar from the others that may share the default folder, by flags that a restart keeps.
func (c *registrarCmd) folderOwner() string {
	if c.Dir != "" {
		return "registrar"
	}
	if _, port, _ := net.SplitHostPort(c.Listen); c.Name != "" {
		return c.Name + ":" + port
	}
	return c.Listen
}
