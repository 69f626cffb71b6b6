// Package pods is the provider.Provider for Kubernetes, on which a machine is a Pod. It keeps one rule:
//
//	A Pod gets a node only if the receipt of a saved request names it by its UID.
//
// Kubernetes has no token that makes a call safe to repeat. A name is free again once its Pod has gone, so a create that was
// held up could start a machine that nobody counts. So every Pod is made behind a scheduling gate, where it costs nothing.
// A request's receipt is a ConfigMap that only one caller can make, and it is the request's outcome. Only the Pods that
// it names have their gates lifted. journal/pods.md has the designs that lost, and docs/kubernetes.md the set-up.
package pods

import (
	"context"
	"fmt"
	"regexp"
	"sync/atomic"
	"time"

	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/rest"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/provider"
)

const (
	// callTimeout bounds a launch, a release or a listing. The API server gives up on a call after as long.
	callTimeout = time.Minute
	// pingTimeout is short, so that a leader that has lost the API server finds out before it must step down.
	pingTimeout = 1400 * time.Millisecond
	// listLag is how long after a leader began a launch its receipt may be written. A launch expires within 3 s.
	// It is Terms.Doubt too: a request that has no receipt by then has lifted no gate, and no call that was begun for it will.
	// So the ledger can free its money even if Kubernetes refuses the receipt of its withdrawal.
	listLag = decideWithin + 3*time.Second
)

// Options should be the same on every controller.
type Options struct {
	Namespace string
	// Owner names the ConfigMap that owns the cluster's Pods and receipts, so that they go when it does. It is their tag too.
	Owner string
	// Hold is how long a Pod's price still counts once it has ended, for the time that its node may take to go.
	Hold time.Duration
	// Taints gives the notice that each taint on a node stands for, by key. Without any, the nodes aren't read.
	Taints map[string]time.Duration
}

// Check returns an error if nothing of a catalog could be rented, or a type doesn't say which Pod it is.
func Check(c *catalog.Catalog) error {
	some := false
	for _, t := range c.Types {
		if len(t.InstanceTypes) > 1 {
			return fmt.Errorf("type %s: %w", t.Name, errOneTemplate)
		}
		some = some || len(t.InstanceTypes) == 1
	}
	if !some {
		return fmt.Errorf("no type in catalog %s names a PodTemplate in its instance_types, so there is no Pod to rent", c.Name)
	}
	return nil
}

// Provider implements provider.Provider.
type Provider struct {
	ctx   context.Context
	env   node.Env
	opts  Options
	api   api
	terms provider.Terms
	table *table
	late  lateReceipts
	// ownName matches the names of this cluster's Pods.
	ownName *regexp.Regexp
	// Releases have lanes of their own, so that no launch can hold up a budget cut.
	launchLanes, releaseLanes, listLanes lanes

	mark         string // the latest from Sign
	stopWatching context.CancelFunc
	// watching says that this controller leads.
	watching, tidying atomic.Bool
	follower          atomic.Pointer[follower] // the latest of the Pods
	// spentSince says since when each receipt has had no Pod left, by name. Only the goroutine that is tidying uses it, or tried.
	spentSince map[string]time.Duration
	// tried has the latest revision for which outdated Pods were given notice, by template.
	tried   map[string]string
	newTerm atomic.Bool // tried is from an earlier one
}

// New returns a provider whose calls end with ctx. It makes no call yet.
func New(ctx context.Context, env node.Env, server *rest.Config, opts Options) (*Provider, error) {
	// It must fit in a label, and leave room in a Pod's host name.
	if !regexp.MustCompile(`^[a-z0-9]([-a-z0-9]{0,43}[a-z0-9])?$`).MatchString(opts.Owner) {
		return nil, fmt.Errorf("the name of the Pods' owner must be 1 to 45 small letters, digits or inner dashes, not %q", opts.Owner)
	}
	api, err := newAPI(server, opts.Namespace)
	if err != nil {
		return nil, err
	}
	return &Provider{
		ctx: ctx, env: env, opts: opts, api: api, table: newTable(env), stopWatching: func() {},
		terms:       provider.Terms{Tag: opts.Owner, ByInstanceType: true, Uncapped: true, Lag: listLag, Doubt: listLag, Hold: opts.Hold},
		ownName:     regexp.MustCompile(`^` + opts.Owner + `-[0-9a-f]{12}-\d+$`),
		tried:       map[string]string{},
		launchLanes: newLanes(), releaseLanes: newLanes(), listLanes: newLanes(),
	}, nil
}

// Terms implements provider.Provider.
func (p *Provider) Terms() *provider.Terms { return &p.terms }

// Ping implements provider.Provider.
func (p *Provider) Ping(done func(error), _ ...string) {
	call(p, pingTimeout, func(ctx context.Context) (any, error) {
		return p.api.configMaps.Get(ctx, p.opts.Owner, meta.GetOptions{})
	}, func(_ any, err error) { done(err) })
}

// ours selects the cluster's Pods, or its receipts.
func (p *Provider) ours() string { return labelCluster + "=" + p.opts.Owner }

// call runs work off the node's goroutine, and then done on it.
func call[T any](p *Provider, timeout time.Duration, work func(context.Context) (T, error), done func(T, error)) {
	var result T
	var err error
	ctx, cancel := context.WithTimeout(p.ctx, timeout)
	ctx, throttled := noteThrottling(ctx)
	p.env.Go(func() {
		defer cancel()
		result, err = work(ctx)
	}, func() { done(result, classify(err, throttled.Load())) })
}
