package pods

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"larkspur/internal/control/provider"
)

const (
	// maxPods is the most that one request gets, which keeps its receipt under 100 KB. The controller asks for the rest again.
	maxPods = 500
	// decideWithin is how long after its start a call may write a receipt. A new epoch waits this out before it counts the Pods.
	// A call that takes longer over its Pods leaves the receipt to its repeat (late.go).
	decideWithin = 3 * time.Second
)

var errLate = fmt.Errorf("%w in time for this copy of the launch, so the next will finish it", provider.ErrNoReply)

// refusal is why a request gets no more Pods. Unlike other errors it is final, and goes into the receipt.
type refusal struct {
	kind provider.Error
	error
}

// Launch implements provider.Provider.
func (p *Provider) Launch(r provider.Request, expires time.Duration, done func(provider.Outcome, error)) {
	decideBy := time.Now().Add(decideWithin)
	expired := p.env.Now() > expires
	call(p, callTimeout, func(ctx context.Context) (provider.Outcome, error) {
		switch {
		case len(r.InstanceTypes) != 1:
			return provider.Outcome{}, fmt.Errorf("%w: type %s: %w", provider.ErrRejected, r.Type, errOneTemplate)
		case expired:
			return provider.Outcome{}, errLate
		}
		return p.settle(ctx, r, decideBy, p.makePods)
	}, done)
}

// Withdraw implements provider.Provider.
func (p *Provider) Withdraw(r provider.Request, done func(provider.Outcome, error)) {
	decideBy := time.Now().Add(decideWithin)
	p.late.take(r.Token, p.env.Now()) // which would launch
	none := func(context.Context, provider.Request, *object) ([]pod, error) {
		return nil, refusal{provider.ErrWithdrawn, errors.New("it is no longer wanted")}
	}
	call(p, callTimeout, func(ctx context.Context) (provider.Outcome, error) { return p.settle(ctx, r, decideBy, none) }, done)
}

// maker returns gated Pods for a request. If they are too few, the error says why.
type maker func(ctx context.Context, r provider.Request, owner *object) ([]pod, error)

// settle returns a request's outcome, once it has a receipt and none of that receipt's Pods is gated.
func (p *Provider) settle(ctx context.Context, r provider.Request, decideBy time.Time, fill maker) (provider.Outcome, error) {
	c, err := p.decide(ctx, r, decideBy, fill)
	if err != nil {
		return provider.Outcome{}, err
	}
	if c.Common.Token != r.Token || c.Request != digestOf(r) {
		return provider.Outcome{}, provider.ErrTokenReused
	}
	p.table.readReceipt(c)
	err = p.launchLanes.each(len(c.Pods), func(i int) error { return p.lift(ctx, c, c.Pods[i]) })
	if err != nil {
		return provider.Outcome{}, err
	}
	return c.outcome(), nil
}

// decide returns a request's receipt, after writing one if it has none.
func (p *Provider) decide(ctx context.Context, r provider.Request, decideBy time.Time, fill maker) (*receipt, error) {
	defer p.table.seek(p.receiptName(r.Token))()
	if late, found := p.late.take(r.Token, p.env.Now()); found {
		return p.putReceiptBy(ctx, decideBy, late.receipt, late.owner)
	}
	if c, err := p.getReceipt(ctx, r.Token); !apierrors.IsNotFound(err) {
		return c, err
	}
	owner, err := p.api.configMaps.Get(ctx, p.opts.Owner, meta.GetOptions{})
	if err != nil {
		return nil, err
	}
	if owner.GetDeletionTimestamp() != nil { // or the leader would replace the Pods as fast as an uninstall removes them
		return nil, fmt.Errorf("%w: the ConfigMap %s is being deleted", provider.ErrRejected, p.opts.Owner)
	}
	made, err := fill(ctx, r, owner)
	refused, final := errors.AsType[refusal](err)
	switch {
	case final:
		p.env.Log().Warn("a request gets fewer Pods than it asked for", "type", r.Type, "asked", len(r.Machines), "made", len(made), "cause", err)
	case err != nil:
		return nil, err
	}
	ready := newReceipt(r, made, refused.kind)
	c, err := p.putReceiptBy(ctx, decideBy, ready, owner)
	if err != nil && !time.Now().Before(decideBy) {
		p.late.keep(ready, owner, p.env.Now())
	}
	return c, err
}

func (p *Provider) putReceiptBy(ctx context.Context, decideBy time.Time, c *receipt, owner *object) (*receipt, error) {
	if time.Now().After(decideBy) {
		return nil, errLate
	}
	ctx, cancel := context.WithDeadline(ctx, decideBy)
	defer cancel()
	return p.putReceipt(ctx, c, owner)
}

// makePods is the maker of a launch.
func (p *Provider) makePods(ctx context.Context, r provider.Request, owner *object) ([]pod, error) {
	template, err := p.api.templates.Get(ctx, r.InstanceTypes[0], meta.GetOptions{})
	if apierrors.IsNotFound(err) {
		return nil, refusal{provider.ErrUnknownType, err}
	}
	if err != nil {
		return nil, err
	}
	if err := checkPrice(template, r.MaxPrice); err != nil {
		return nil, err
	}
	draft, err := p.newPod(template, owner, r)
	if err != nil {
		return nil, refusal{provider.ErrInvalid, err}
	}
	made, err := p.makeCopies(ctx, draft, p.receiptName(r.Token), min(len(r.Machines), maxPods))
	if err == nil && len(made) < len(r.Machines) {
		err = refusal{provider.ErrThrottled, fmt.Errorf("one request gets at most %d, and another will ask for the rest", maxPods)}
	}
	return made, err
}

// makeCopies makes those of a request's Pods that no earlier copy of the call has made, and returns all that it then has.
func (p *Provider) makeCopies(ctx context.Context, draft *object, request string, count int) ([]pod, error) {
	waiting := func(k *pod) bool { return k.request == request && k.waits() }
	// It looks first, since a quota is charged before a name is checked. A Pod whose reply was lost would be refused in its own place.
	if len(p.table.find(waiting)) < count {
		if _, err := listAll(ctx, p.api.pods, p.ours()+","+labelRequest+"="+request, func(o *object) { p.table.readPod(o) }); err != nil {
			return nil, err
		}
	}
	earlier := byName(p.table.find(waiting))
	made := make([]pod, count)
	var refused atomic.Pointer[refusal]
	err := p.launchLanes.each(count, func(i int) (err error) {
		name := fmt.Sprint(request, "-", i)
		made[i] = earlier[name]
		if made[i].uid == "" && refused.Load() == nil {
			made[i], err = p.makePod(ctx, draft, name)
		}
		if why, final := errors.AsType[refusal](err); final {
			refused.Store(&why)
			return nil
		}
		return err
	})
	if why := refused.Load(); why != nil && err == nil { // it is the outcome only once every other call has been answered too
		err = *why
	}
	return slices.DeleteFunc(made, func(k pod) bool { return k.uid == "" }), err
}

// makePod makes a gated Pod, or finds the one that an earlier copy of the call made.
func (p *Provider) makePod(ctx context.Context, draft *object, name string) (pod, error) {
	draft = draft.DeepCopy()
	draft.SetName(name)
	stored, err := p.api.pods.Create(ctx, draft, meta.CreateOptions{})
	switch {
	case apierrors.IsAlreadyExists(err):
		stored, err = p.api.pods.Get(ctx, name, meta.GetOptions{})
	case apierrors.IsForbidden(err) && strings.Contains(err.Error(), "exceeded quota"): // only the words tell it from other 403s
		return pod{}, refusal{provider.ErrQuota, err}
	case isRefusal(err):
		return pod{}, refusal{provider.ErrInvalid, err}
	}
	if err != nil {
		return pod{}, err
	}
	if !p.owns(stored) {
		return pod{}, refusal{provider.ErrFault, fmt.Errorf("someone else's Pod is named %s", name)}
	}
	k := p.table.readPod(stored)
	if k.stray { // its name will soon be free
		return pod{}, errLate
	}
	return k, nil
}

// isRefusal reports whether the API server has answered that it won't store an object, so that the call has had no effect.
func isRefusal(err error) bool {
	return apierrors.IsForbidden(err) || apierrors.IsInvalid(err) || apierrors.IsBadRequest(err)
}

func (p *Provider) owns(o *object) bool { return o.GetLabels()[labelCluster] == p.opts.Owner }

// lift tells a Pod which machine it is, and lifts its gate. The patch names the UID, so a later Pod of the same name rejects it.
func (p *Provider) lift(ctx context.Context, c *receipt, line receiptLine) error {
	if line.Done || !p.table.get(line.UID).waits() {
		return nil
	}
	patch := encode(map[string]any{
		"metadata": map[string]any{
			"uid":         line.UID,
			"labels":      map[string]string{labelMachine: line.Machine.Name},
			"annotations": map[string]string{annotationInstance: encode(c.instance(line))},
			// This clears the record of who wrote each field, which every later write and watch event of the Pod would carry.
			"managedFields": []struct{}{{}},
		},
		"spec": map[string]any{"schedulingGates": []map[string]string{{"$patch": "delete", "name": gateName}}},
	})
	stored, err := p.api.pods.Patch(ctx, line.Name, types.StrategicMergePatchType, []byte(patch), meta.PatchOptions{})
	if err == nil {
		p.table.readPod(stored)
		return nil
	}
	mayBeGone := apierrors.IsNotFound(err) || apierrors.IsConflict(err) || apierrors.IsInvalid(err)
	if mayBeGone && p.lookUp(ctx, line.Name) == nil && !p.table.get(line.UID).waits() {
		return nil
	}
	return err
}
