package main

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"
	"time"

	"larkspur/internal/base/health"
	"larkspur/internal/base/memory"
	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/registrar"
)

func init() {
	register("registrar", groupRole, "Remember recent query IDs, so that none is answered twice.", &registrarCmd{})
}

type registrarCmd struct {
	nodeFlags
	memberZoneFlag
	Listen string `default:"127.0.0.1:0" help:"The address for dispatchers, controllers and the other registrars."`
	// Fresh spares a new cluster the wait in which a registrar must suppose that it has forgotten some IDs. It is off
	// because it gains nothing after the cluster's first start, though it is safe at any. Turn it on where a new cluster
	// should serve at once. See journal/registrar-restarts.md.
	Fresh   bool   `help:"Vote without the wait of 8 s, if the cluster's first dispatcher joins after this start. It is safe on a restart, and has no effect then."`
	MaxKeys uint64 `placeholder:"N" help:"The most IDs to hold, at up to 40 bytes each. It takes 2,058 for each ID a second. Memory follows the load up to that. Default: what fits in half of the host's memory, or about three quarters of the memory limit, which it may never exceed."`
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
		OnVoting: func() { _, _ = fmt.Fprintln(roleOut, `{"voting":true}`) },
	}
	runtime.GOMAXPROCS(1)  // it has one goroutine, and the loop waits more cheaply without spare threads
	debug.SetGCPercent(10) // its heap is nearly all keys, which the collector needn't read
	c.need = registrarNeed
	var replaced error
	err := c.run(ctx, node.Registrar, 0, func(loop *netloop.Loop) (running, error) {
		keys, err := registrarKeys(int(c.MaxKeys), memory.Limit(), c.Sharing)
		if err != nil {
			return running{}, err
		}
		options.MaxKeys = keys
		options.OnReplaced = func() {
			replaced = errors.New("this registrar's address now leads to another process, which has taken its place")
			loop.Stop()
		}
		s, err := registrar.New(loop, options)
		if err != nil {
			return running{}, err
		}
		// This comes once it listens, since the sooner it does that, the likelier it is to be shown fresh.
		warmHeap(32<<20, 32<<20)
		loop.Log().Info("it keeps a bounded number of IDs", "max_keys", keys, "ids_per_second", int(registrar.RoomOf(keys)))
		obstacle := func() string {
			return unless(s.Voting(), "it has yet to hear from the leading controller or most dispatchers, or to copy the other registrars' IDs")
		}
		return running{Addrs: map[string]string{"addr": s.Addr()}, Stop: s.Stop, Health: health.Role{Obstacle: obstacle}}, nil
	})
	return errors.Join(err, replaced)
}
