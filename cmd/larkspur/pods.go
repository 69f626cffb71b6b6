package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"k8s.io/client-go/rest"
	"k8s.io/klog/v2"

	"larkspur/internal/base/netloop"
	"larkspur/internal/control/provider/pods"
)

// podsFlags make a controller rent Pods from the Kubernetes cluster that it runs in.
type podsFlags struct {
	PodsOwner     string                   `xor:"cloud" placeholder:"CONFIGMAP" help:"Rent Pods from the Kubernetes cluster that this controller runs in. This ConfigMap owns them, and its name is their tag."`
	PodsNamespace string                   `placeholder:"NAME" help:"The namespace of that ConfigMap, the PodTemplates and the Pods."`
	PodsHold      time.Duration            `default:"3m" placeholder:"TIME" help:"How long a Pod counts against the budget after its end, while its node may still be billed. Default: 3m."`
	PodsTaints    map[string]time.Duration `mapsep:"," placeholder:"KEY=TIME" help:"The taints that announce a node's end, each with the notice that it gives."`
}

func (f *podsFlags) checkPods() error {
	if (f.PodsOwner == "") != (f.PodsNamespace == "") || (f.PodsOwner == "" && len(f.PodsTaints) > 0) {
		return errors.New("renting Pods needs both --pods-owner and --pods-namespace")
	}
	if f.PodsHold < 0 || f.PodsHold > time.Hour {
		return errors.New("--pods-hold must be from 0s to 1h")
	}
	for key, notice := range f.PodsTaints {
		if notice < 0 || notice > time.Hour {
			return fmt.Errorf("--pods-taints: the notice of %s must be from 0s to 1h", key)
		}
	}
	return nil
}

func (f *podsFlags) newPodsProvider(ctx context.Context, loop *netloop.Loop) (*pods.Provider, error) {
	klog.SetSlogLogger(loop.Log())
	// It never reads a kubeconfig, whose current context could be any cluster.
	server, err := rest.InClusterConfig()
	if err != nil {
		return nil, fmt.Errorf("--pods-owner needs a Pod with a service account's token: %w", err)
	}
	return pods.New(ctx, loop, server, pods.Options{Namespace: f.PodsNamespace, Owner: f.PodsOwner, Hold: f.PodsHold, Taints: f.PodsTaints})
}

// becomePod makes the worker the machine that a controller made this Pod for, and returns how to start it.
func (c *workerCmd) becomePod() (start func(context.Context, *netloop.Loop) (running, error), err error) {
	id, err := pods.ReadIdentity()
	if err != nil {
		return nil, fmt.Errorf("--pod: %w", err)
	}
	c.Name, c.Seat, c.Type, c.ordered = id.Instance.Machine.Name, &id.Instance.Machine.Seat, id.Instance.Type, id.Runs
	if id.Runs != nil {
		c.Runs = id.Runs.String()
	}
	c.StopTimeout, c.podPicksVersion = max(c.StopTimeout, id.Grace), !id.Unversioned
	return func(ctx context.Context, loop *netloop.Loop) (running, error) {
		r, err := c.startOwn(ctx, loop)
		stop, attached := r.Stop, func() bool { return r.Health.Obstacle() == "" }
		r.Stop = func(done func()) { c.serveThrough(loop, id.Grace, attached, func() { stop(done) }) }
		return r, err
	}, nil
}

// serveThrough takes a Pod's SIGTERM for a notice, and calls stop just before the grace period ends. It does so sooner once no
// dispatcher has the machine, or an uninstall would wait for the whole period.
func (c *workerCmd) serveThrough(loop *netloop.Loop, grace time.Duration, attached func() bool, stop func()) {
	// The margin is for the last batches. The patience covers a move, since a drain may take the dispatcher as well.
	const margin, patience, lookEvery = 2 * time.Second, 3 * time.Second, 100 * time.Millisecond
	left := max(0, grace-margin)
	c.notice.hear(loop, left)
	end, lastAttached := loop.Now()+left, loop.Now()
	var look func()
	timer := loop.NewTimer(func() { look() })
	look = func() {
		now := loop.Now()
		if attached() {
			lastAttached = now
		}
		if now < min(end, lastAttached+patience) {
			timer.Set(now + lookEvery)
		} else {
			stop()
		}
	}
	look()
}
