package pods

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"larkspur/internal/control/provider"
)

// receiptKey is the key of a receipt in its ConfigMap.
const receiptKey = "receipt.json"

// receipt is a request's outcome. Once it is written, nothing in it changes but Done.
type receipt struct {
	// Request is a hash of the machines that were asked for.
	Request string `json:"request"`
	// Common is what the instances have in common.
	Common  provider.Instance `json:"common"`
	Pods    []receiptLine     `json:"pods,omitempty"`
	Refusal provider.Error    `json:"refusal,omitempty"`

	stored *object
}

// receiptLine gives one of a request's machines its Pod.
type receiptLine struct {
	Name    string           `json:"name"`
	UID     types.UID        `json:"uid"`
	Machine provider.Machine `json:"machine"`
	// Done says that the Pod has ended and its hold is over. It is then no longer listed, or each new leader would hold its money again.
	Done bool `json:"done,omitempty"`
}

// receiptName is also the start of the names of the request's Pods.
func (p *Provider) receiptName(token string) string { return p.opts.Owner + "-" + digest(token) }

// digest returns 12 hex digits that stand for some values.
func digest(values ...any) string { return fmt.Sprintf("%.6x", sha256.Sum256([]byte(encode(values)))) }

// encode is for values that JSON can always hold.
func encode(value any) string {
	data, _ := json.Marshal(value)
	return string(data)
}

func digestOf(r provider.Request) string { return digest(r.Type, r.MaxPrice, r.Machines) }

// newReceipt gives a request's first machines the Pods that were made for it.
func newReceipt(r provider.Request, made []pod, refusal provider.Error) *receipt {
	c := &receipt{Request: digestOf(r), Common: provider.Instance{Token: r.Token, Type: r.Type, MaxPrice: r.MaxPrice, Zone: r.Zone}, Refusal: refusal}
	if r.Runs != nil {
		c.Common.Runs = r.Runs.ModelID
	}
	for i, pod := range made {
		c.Pods = append(c.Pods, receiptLine{Name: pod.name, UID: pod.uid, Machine: r.Machines[i]})
	}
	return c
}

func readReceipt(stored *object) (*receipt, error) {
	c := &receipt{stored: stored}
	if err := json.Unmarshal([]byte(text(stored.Object, "data", receiptKey)), c); err != nil {
		return nil, fmt.Errorf("%w: the ConfigMap %s holds no receipt, so delete it: %w", provider.ErrFault, stored.GetName(), err)
	}
	return c, nil
}

func (c *receipt) data() map[string]any { return map[string]any{receiptKey: encode(c)} }

func (c *receipt) instance(line receiptLine) provider.Instance {
	instance := c.Common
	instance.ID, instance.Machine = line.Name, line.Machine
	return instance
}

func (c *receipt) outcome() provider.Outcome {
	outcome := provider.Outcome{Refusal: c.Refusal}
	for _, line := range c.Pods {
		outcome.Instances = append(outcome.Instances, c.instance(line))
	}
	return outcome
}

func (p *Provider) getReceipt(ctx context.Context, token string) (*receipt, error) {
	stored, err := p.api.configMaps.Get(ctx, p.receiptName(token), meta.GetOptions{})
	if err != nil {
		return nil, err
	}
	return readReceipt(stored)
}

// putReceipt writes a receipt unless its request has one, and returns the one that counts.
func (p *Provider) putReceipt(ctx context.Context, c *receipt, owner *object) (*receipt, error) {
	draft := &object{Object: map[string]any{"apiVersion": "v1", "kind": "ConfigMap", "data": c.data()}}
	draft.SetName(p.receiptName(c.Common.Token))
	giveTo(owner, draft)
	stored, err := p.api.configMaps.Create(ctx, draft, meta.CreateOptions{})
	if apierrors.IsAlreadyExists(err) {
		return p.getReceipt(ctx, c.Common.Token)
	}
	if isRefusal(err) { // as by a full quota of ConfigMaps. This call lifts no gate, so its Pods cost nothing until they are deleted as strays
		return nil, fmt.Errorf("%w: its receipt was refused: %w", provider.ErrRejected, err)
	}
	if err != nil {
		return nil, err
	}
	return readReceipt(stored)
}
