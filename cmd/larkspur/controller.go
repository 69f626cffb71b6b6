package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"

	"larkspur/internal/base/health"
	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/internal/control/admin"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/controller"
	"larkspur/internal/control/provider"
	"larkspur/internal/control/provider/ec2"
	"larkspur/internal/control/provider/pods"
	"larkspur/internal/control/settings"
	"larkspur/internal/control/store"
	"larkspur/internal/serve/policy"
	"larkspur/lab/play"
)

func init() {
	register("controller", groupRole, "Run a controller, which keeps the configuration and rents the pool.", &controllerCommand{})
}

type controllerCommand struct {
	nodeFlags
	Controllers []string `required:"" placeholder:"ADDR" help:"Every controller's address, this one's too, in the same order everywhere. After 'larkspur members' has changed them, only its own must be right, but a lone controller must list no other."`
	Index       int      `required:"" help:"This controller's place in that list, from 0."`
	Listen      string   `placeholder:"ADDR" help:"The address to bind. Default: its own in the list."`
	Admin       string   `default:"127.0.0.1:0" placeholder:"ADDR" help:"The address of the operator API, the metrics and the dashboard."`
	Dir         string   `required:"" help:"The folder of its log."`
	Cloud       string   `xor:"cloud" placeholder:"ADDR" help:"The simulated cloud's address. Without it, --ec2-cluster or --pods-owner, nothing is rented."`
	// NewCluster lets empty folders become a cluster. It is off because a cluster that has lost all its disks looks the
	// same, and would start again from its first budget. Turn it on for the first start only. See journal/lost-disks.md.
	NewCluster      bool      `help:"Start a new cluster if every controller's folder is empty. Pass it at the first start only."`
	NewClusterUntil time.Time `placeholder:"TIME" help:"Act as with --new-cluster if started before this time, such as 2030-01-31T12:00:00Z. It is safe to leave in place."`
	// FirstCluster spares a founding one lag of the cloud's listings, which is 5 minutes on EC2. It is off because a cluster that was lost
	// a moment ago may have machines that aren't listed yet. Turn it on if none has ever run under the tag. See journal/a-first-cluster.md.
	FirstCluster bool `help:"With --new-cluster: rent at once, on your word that no earlier cluster has rented under this tag or its pattern. Otherwise a new cluster first waits until the cloud must have listed any such machines."`
	memberZoneFlag
	ec2Flags
	podsFlags
	simulateFlag

	// These make version 1, and are ignored once there is one, but for the registrars after a restore.
	Registrars   []string `required:"" placeholder:"ADDR" help:"For version 1, and after a restore: the registrars' addresses."`
	Settings     string   `required:"" xor:"settings" aliases:"scenario" placeholder:"FILE" help:"For version 1: the catalog, budget, demand and classes. A scenario will do."`
	SettingsJSON string   `required:"" xor:"settings" name:"scenario-json" hidden:"" help:"Checked and scaled settings, as JSON."`
	Scale        float64  `default:"1" help:"For version 1: multiplies the budget, demand and quotas."`
	Policy       string   `help:"For version 1: the matching policy."`
}

// leaderLine is printed on standard output at each change of leadership, as is {"saved": …} for each version.
type leaderLine struct {
	Leader bool   `json:"leader"`
	Term   uint64 `json:"term"`
	Ready  bool   `json:"ready"` // it has recovered, and votes
}

func (c *controllerCommand) Run(ctx context.Context) (err error) {
	runtime.GOMAXPROCS(controllerCores())
	if c.FirstCluster && !c.NewClusterUntil.IsZero() {
		return errors.New("--first-cluster can't go with --new-cluster-until, which stays in place, and would say it of a second founding too: use --new-cluster")
	}
	c.NewCluster = c.NewCluster || time.Now().Before(c.NewClusterUntil)
	if err := checkDialable("--registrars", c.Registrars); err != nil {
		return err
	}
	if err := cmp.Or(c.check(), c.checkPods(), c.checkZone()); err != nil {
		return err
	}
	// The settings' files may have been edited since they made version 1, so only a founder stops for a mistake in them.
	_, hasLog := consensus.LastWritten(c.Dir)
	founding := c.NewCluster && !hasLog
	opts, err := c.firstVersion(founding)
	if err != nil && founding {
		return err
	}
	if readable, _ := c.readSettings(); c.realOnly(readable) { // the file may be gone, so the saved catalog may still ask
		opts.MaySimulate = settings.HasBuiltInCatalog
	}
	opts.NoInitial, opts.Secret, opts.Initial.Registrars = err, rand.Text(), c.Registrars
	opts.FirstCluster = c.FirstCluster
	disk, err := consensus.OpenDisk(c.Dir)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, disk.Close()) }()

	calls, endCalls := context.WithCancel(ctx)
	defer endCalls()
	var failure error
	err = c.run(ctx, node.Controller, 0, func(loop *netloop.Loop) (running, error) {
		if opts.NoInitial != nil {
			loop.Log().Warn("the settings can't make a version 1, which matters only if there is none", "err", opts.NoInitial)
		}
		out := json.NewEncoder(roleOut) // a controller carries on if no one reads its lines
		opts.OnSaved = func(saved *store.Config) {
			var line any = saved.Version
			if c.ControlPipe {
				line = play.Describe(saved)
			}
			_ = out.Encode(map[string]any{"saved": line})
		}
		opts.Consensus = consensus.Options{
			Peers: c.Controllers, Index: c.Index, Listen: c.Listen, Disk: disk, NewCluster: c.NewCluster,
			OnChange: func(s consensus.Status) {
				loop.Log().Info("standing", "term", s.Term, "leader", s.Leader, "leading", s.Leading, "recovering", s.Recovering)
				_ = out.Encode(leaderLine{s.Leading, s.Term, s.Recovering == ""})
			},
			OnFailure: func(err error) {
				failure = err
				loop.Stop()
			},
		}
		switch {
		case c.Cloud != "":
			opts.Provider = provider.NewClient(loop, c.Cloud)
		case c.EC2Cluster != "":
			opts.NewTag = new(c.ec2Options()).TagsByName()
			opts.Provider, err = ec2.New(calls, loop, c.ec2Options())
		case c.PodsOwner != "":
			opts.Provider, err = c.newPodsProvider(calls, loop)
		}
		if err != nil {
			return running{}, err
		}
		if written, ok := consensus.LastWritten(c.Dir); ok {
			opts.DiskIdle = time.Since(written)
		}
		opts.Credentials = loop.Credentials()
		service, err := admin.NewService(loop, opts)
		if err != nil {
			return running{}, err
		}
		server, err := admin.Listen(c.Admin, loop.Credentials(), service)
		if err != nil {
			return running{}, err
		}
		service.Member().Describe(c.Zone, onHostOf(c.Controllers[c.Index], server.Addr()))
		return running{
			Addrs: map[string]string{"addr": service.Addr(), "admin": server.Addr()}, Stop: service.Stop,
			Health: health.Role{Obstacle: service.Obstacle},
		}, nil
	})
	return errors.Join(err, failure)
}

// controllerCores returns how many cores a controller uses. The planner keeps every core that it is given busy for seconds,
// and the host may have dispatchers or workers too. A quarter is enough, since a round that can't wait for it makes do
// without. A container's CPU limit is the controller's own, so it uses all of that.
func controllerCores() int {
	cores := runtime.GOMAXPROCS(0)
	if hasCPULimit := os.Getenv("GOMAXPROCS") == "" && cores < runtime.NumCPU(); hasCPULimit {
		return cores
	}
	return max(2, cores/4)
}

// firstVersion returns the options that come from the settings.
func (c *controllerCommand) firstVersion(founding bool) (controller.Options, error) {
	name := cmp.Or(c.Policy, policy.Default)
	if _, err := policy.Lookup(name); err != nil {
		return controller.Options{}, err
	}
	s, err := c.readSettings()
	if err != nil {
		return controller.Options{}, err
	}
	if c.EC2Cluster != "" {
		if err := new(c.ec2Options()).Check(&s.Catalog); err != nil {
			return controller.Options{}, err
		}
	}
	if c.PodsOwner != "" {
		if err := pods.Check(&s.Catalog); err != nil {
			return controller.Options{}, err
		}
	}
	s.Catalog.Real = s.Catalog.Real || c.realOnly(s)
	dispatchers := s.Dispatchers
	rents := c.Cloud != "" || c.EC2Cluster != "" || c.PodsOwner != ""
	if rents && founding {
		first, err := s.Plan(name)
		if err != nil {
			return controller.Options{}, err
		}
		dispatchers = first.Dispatchers
	}
	return controller.Options{Dispatchers: dispatchers, Initial: s.FirstVersion(name, c.Registrars)}, nil
}

func (c *controllerCommand) readSettings() (*settings.Cluster, error) {
	if c.SettingsJSON != "" {
		return readJSON[settings.Cluster](c.SettingsJSON)
	}
	s, err := settings.Read(c.Settings)
	err = cmp.Or(settings.CheckScale(c.Scale), err)
	if err != nil {
		return nil, err
	}
	return s.Scale(c.Scale), nil
}

func readJSON[T any](path string) (*T, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s := new(T)
	if err := json.Unmarshal(data, s); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}
