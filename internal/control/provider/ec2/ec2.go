// Package ec2 is the provider.Provider for Amazon EC2. It launches instant fleets from a launch template, and reads spot
// interruption notices from an SQS queue. docs/ec2.md has the set-up.
package ec2

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/smithy-go"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/provider"
)

const (
	// launchTimeout bounds a launch. EC2 answers an instant fleet only when it has placed every instance.
	launchTimeout = time.Minute
	// callTimeout bounds a listing or a release of 1,000 instances, which takes seconds.
	callTimeout = 20 * time.Second
	// pingTimeout is short, so that a leader that has lost the cloud finds out before it must step down.
	pingTimeout = 1400 * time.Millisecond
	// maxLag is how long EC2 may deny that an instance exists.
	maxLag = 10 * time.Minute
	// maxUnlisted is how long it may deny one that it has launched, and has never listed. Nothing tells such an instance from one
	// that ended and was forgotten while no controller could ask, so its money can't be held for good.
	maxUnlisted = 24 * time.Hour
	// maxPending is how long after its launch an instance that has run is taken to have begun to. It usually takes seconds.
	maxPending = 5 * time.Minute
	// signatureLife is how long after it was signed EC2 may still accept a call.
	signatureLife = 15 * time.Minute
	// listsEnded is how long an instance that has ended is taken to keep its tags. EC2 itself lists it for about an hour.
	listsEnded = time.Minute
	// minimumBill is the least time that EC2 bills a Linux instance for.
	minimumBill = time.Minute
)

// Options should be the same on every controller, because EC2 rejects a request that is repeated with other parameters.
type Options struct {
	// Cluster is the tag on this cluster's instances. In it, {id} stands for the cluster's name, which is the start of
	// Sign's mark. Every call then fails until Sign has given that.
	Cluster string
	// Template is the launch template's name, and TemplateVersion a number, $Default or $Latest.
	Template, TemplateVersion string
	// Subnets are where fleets may launch, each as ID or ZONE=ID. Without any, the template decides.
	Subnets []string
	// Queue is the URL of the queue of interruption notices. Without one, reclaims come unannounced.
	Queue string
	// Launches is the account's rate limit on launching instances.
	Launches provider.Limit
	// ListLag is how long after a launch its instances are sure to be listed. AWS advises waiting 5 minutes.
	ListLag time.Duration
}

// TagsByName reports whether the tag has the cluster's name in it, so that no other cluster can have used it.
func (o *Options) TagsByName() bool { return strings.Contains(o.Cluster, idWord) }

// deniesFor returns how long EC2 may deny that an instance exists.
func (o *Options) deniesFor() time.Duration { return max(maxLag, 2*o.ListLag) }

func (o *Options) terms() provider.Terms {
	t := provider.Terms{
		Tag: o.Cluster, ByInstanceType: true, Uncapped: true, MinimumBill: minimumBill, Launches: o.Launches, Lag: o.ListLag, Doubt: signatureLife + o.deniesFor(),
		ListsEnded: listsEnded,
	}
	for _, subnet := range o.Subnets {
		t.Zones = append(t.Zones, subnet[:max(0, strings.LastIndex(subnet, "="))])
	}
	t.Zones = slices.DeleteFunc(t.Zones, func(zone string) bool { return len(o.subnetsIn(zone)) != 1 })
	return t
}

// Check returns an error if EC2 could rent nothing of a catalog, or a type lacks the subnet that it needs.
func (o *Options) Check(c *catalog.Catalog) error {
	terms, some := o.terms(), false
	for _, t := range c.Types {
		if len(t.InstanceTypes) > 0 && !terms.Sells(&t) {
			return fmt.Errorf("type %s needs exactly one subnet in its zone, given as %s=ID", t.Name, t.Zone)
		}
		some = some || terms.Sells(&t)
	}
	if !some {
		return fmt.Errorf("no type in catalog %s has instance_types, so EC2 has nothing to rent", c.Name)
	}
	return nil
}

// subnetsIn returns the IDs of a zone's subnets, or without a zone those of all.
func (o *Options) subnetsIn(zone string) (ids []string) {
	for _, subnet := range o.Subnets {
		if at := strings.LastIndex(subnet, "="); zone == "" || subnet[:at+1] == zone+"=" {
			ids = append(ids, subnet[at+1:])
		}
	}
	return ids
}

// Provider implements provider.Provider.
type Provider struct {
	ctx          context.Context
	env          node.Env
	opts         Options
	api          api
	terms        provider.Terms
	stopWatching context.CancelFunc

	mu sync.Mutex
	// ours has the IDs of the live instances that are known to bear the cluster's tag.
	ours map[string]bool
	// launched has those of them that this cluster launched. The value is false once one is being released.
	launched map[string]bool
	// missingSince says since when EC2 has denied that an instance exists, by ID.
	missingSince map[string]time.Time
	// unnamed has the fleets in which some instances still lack their names, by token.
	unnamed map[string]fleet
	// mark is the latest from Sign, and marked the latest that was put in a tag.
	mark, marked string
	inherited    []string // as given to Sign
	scope        provider.Scope
}

// New returns a provider whose calls end with ctx. It finds the region, the credentials and the endpoint as the AWS
// command line does, and makes no call yet.
func New(ctx context.Context, env node.Env, opts Options) (*Provider, error) {
	// A filter would take * and ? for wildcards, and so match other clusters.
	if !regexp.MustCompile(`^[\w.-]{1,64}$`).MatchString(strings.ReplaceAll(opts.Cluster, idWord, "id")) {
		return nil, fmt.Errorf("the cluster's tag must be 1 to 64 letters, digits, dots, dashes or underscores, not %q", opts.Cluster)
	}
	cfg, err := config.LoadDefaultConfig(ctx)
	if err != nil {
		return nil, fmt.Errorf("reading the AWS configuration: %w", err)
	}
	if cfg.Region == "" {
		return nil, errors.New("no AWS region is set: set AWS_REGION")
	}
	cfg.Retryer = func() aws.Retryer { return aws.NopRetryer{} } // the controller backs off and repeats
	return &Provider{
		ctx: ctx, env: env, opts: opts, api: newAPI(cfg), terms: opts.terms(), stopWatching: func() {},
		ours: map[string]bool{}, launched: map[string]bool{}, missingSince: map[string]time.Time{}, unnamed: map[string]fleet{},
	}, nil
}

// Terms implements provider.Provider.
func (p *Provider) Terms() *provider.Terms { return &p.terms }

// call runs work off the node's goroutine, and then done on it.
func call[T any](p *Provider, timeout time.Duration, work func(context.Context) (T, error), done func(T, error)) {
	var result T
	var err error
	unsigned := p.clusterTag() == ""
	deadline := time.Now().Add(timeout) // so a controller that is frozen meanwhile doesn't make the call when it wakes
	p.env.Go(func() {
		if unsigned {
			err = errUnsigned
			return
		}
		ctx, cancel := context.WithDeadline(p.ctx, deadline)
		defer cancel()
		result, err = work(ctx)
	}, func() { done(result, classify(err)) })
}

// classify gives an SDK's error the kind that the controller acts on. It leaves out the request's ID, because the
// controller logs an error only when its text changes.
func classify(err error) error {
	var answer smithy.APIError
	var kind provider.Error
	switch {
	case err == nil || errors.As(err, &kind):
		return err
	case !errors.As(err, &answer):
		return fmt.Errorf("%w: %w", provider.ErrNoReply, err)
	case isThrottle(answer.ErrorCode()):
		return fmt.Errorf("%w: %w", provider.ErrThrottled, answer)
	case answer.ErrorCode() == "IdempotentParameterMismatch":
		return fmt.Errorf("%w: %w", provider.ErrTokenReused, answer)
	}
	return answer
}

// hadNoEffect reports whether EC2 turned a call down before acting on it: by a throttle, or with a client error.
func hadNoEffect(err error) bool {
	answer, isAnswer := errors.AsType[smithy.APIError](err)
	response, isResponse := errors.AsType[*awshttp.ResponseError](err)
	if !isAnswer {
		return false
	}
	return isThrottle(answer.ErrorCode()) || (isResponse && response.HTTPStatusCode()/100 == 4)
}

func isThrottle(code string) bool {
	_, found := retry.DefaultThrottleErrorCodes[code]
	return found
}

// notFound reports whether err says that EC2 knows no such instance.
func notFound(err error) bool {
	answer, ok := errors.AsType[smithy.APIError](err)
	return ok && answer.ErrorCode() == "InvalidInstanceID.NotFound"
}
