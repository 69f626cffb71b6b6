package pods

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/util/json"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/provider"
)

// What the provider puts on a Pod.
const (
	labelCluster = "larkspur/cluster"
	labelRequest = "larkspur/request" // the name of its receipt
	labelMachine = "larkspur/machine"
	labelSpot    = "larkspur/spot"
	// annotationInstance holds a provider.Instance, from when the gate is lifted.
	annotationInstance = "larkspur/instance"
	// annotationTemplate has the name of its PodTemplate, a slash, and the revision that it was made from.
	annotationTemplate = "larkspur/template"
	gateName           = "larkspur/receipt"
)

// The annotations that an operator may put on a PodTemplate.
const (
	// annotationPrice is what such a Pod costs. A request that was saved at a lower price is refused, as when the template has
	// been made larger since.
	annotationPrice = "larkspur/usd-per-hour"
	// annotationFirst is the NAME/VERSION that the cluster started with.
	annotationFirst = "larkspur/first-model"
)

const labelZone = "topology.kubernetes.io/zone"

var errOneTemplate = errors.New("on Kubernetes, instance_types must name exactly one PodTemplate")

// checkPrice returns a refusal if a template states a price that is over a cap.
func checkPrice(template *object, limit catalog.Money) error {
	stated, given := template.GetAnnotations()[annotationPrice]
	if !given {
		return nil
	}
	usd, err := strconv.ParseFloat(stated, 64)
	if err != nil || !(usd >= 0 && usd <= catalog.MaxPriceUSD) {
		return refusal{provider.ErrInvalid, fmt.Errorf("the PodTemplate %s has %q for %s, which is no price", template.GetName(), stated, annotationPrice)}
	}
	if catalog.FromUSD(usd) > limit {
		return refusal{provider.ErrPrice, fmt.Errorf("the PodTemplate %s costs $%s an hour, and the catalog says $%g", template.GetName(), stated, limit.USD())}
	}
	return nil
}

// newPod returns what each of a request's Pods is made from. It lacks only a name.
func (p *Provider) newPod(template, owner *object, r provider.Request) (*object, error) {
	runs := cmp.Or(catalog.ParseModelID(template.GetAnnotations()[annotationFirst]), catalog.FirstModel)
	if r.Runs != nil {
		runs = r.Runs.ModelID
	}
	if err := runs.Check(); err != nil { // names that pass can't break out of a string
		return nil, err
	}
	written := encode(template.Object["template"])
	unversioned := !strings.Contains(written, catalog.VersionPlace)
	if runs != catalog.SharedModels { // whose worker fills in each version that it loads
		written = runs.Expand(written)
	}
	draft := new(object)
	if err := json.Unmarshal([]byte(written), &draft.Object); err != nil {
		return nil, err
	}
	spec, ok := draft.Object["spec"].(map[string]any)
	if !ok {
		return nil, fmt.Errorf("the PodTemplate %s has no spec", template.GetName())
	}
	draft.SetAPIVersion("v1")
	draft.SetKind("Pod")
	draft.SetLabels(labels.Merge(draft.GetLabels(), labels.Set{labelRequest: p.receiptName(r.Token), labelSpot: strconv.FormatBool(r.Spot)}))
	draft.SetAnnotations(labels.Merge(draft.GetAnnotations(), labels.Set{annotationTemplate: template.GetName() + "/" + revisionOf(template)}))
	giveTo(owner, draft)

	// A machine that has ended stays so, and the controller replaces it.
	spec["restartPolicy"] = "Never"
	prepend(spec, "schedulingGates", map[string]any{"name": gateName})
	grace, _ := spec["terminationGracePeriodSeconds"].(int64)
	for _, container := range items(spec, "containers") {
		prepend(container, "env", identityVariables(Identity{Runs: r.Runs, Unversioned: unversioned, Grace: time.Duration(grace) * time.Second})...)
	}
	if r.Zone == "" {
		return draft, nil
	}
	return draft, unstructured.SetNestedField(spec, r.Zone, "nodeSelector", labelZone)
}

func prepend(fields map[string]any, key string, first ...any) {
	rest, _ := fields[key].([]any)
	fields[key] = append(first, rest...)
}

// giveTo marks an object as the cluster's. The owner counts as its controller, since `kubectl drain` stops at a Pod without one.
func giveTo(owner, o *object) {
	o.SetLabels(labels.Merge(o.GetLabels(), labels.Set{labelCluster: owner.GetName()}))
	o.SetOwnerReferences([]meta.OwnerReference{*meta.NewControllerRef(owner, owner.GroupVersionKind())})
}
