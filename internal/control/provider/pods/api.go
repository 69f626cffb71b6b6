package pods

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/client-go/dynamic"
	"k8s.io/client-go/rest"

	"larkspur/internal/control/provider"
)

type object = unstructured.Unstructured

// api is all that the provider uses of Kubernetes. The typed clients would add 64 MB to the binary.
type api struct{ pods, configMaps, templates, nodes dynamic.ResourceInterface }

func newAPI(server *rest.Config, namespace string) (api, error) {
	server = rest.CopyConfig(server)
	server.UserAgent = "larkspur"
	// The default of 5 calls a second would take half an hour over 4,000 Pods. The lanes and the server's own flow control set the pace.
	server.QPS = -1
	server.Wrap(func(next http.RoundTripper) http.RoundTripper { return throttleNoter{next} })
	client, err := dynamic.NewForConfig(server)
	if err != nil {
		return api{}, err
	}
	core := func(resource, namespace string) dynamic.ResourceInterface {
		return client.Resource(schema.GroupVersionResource{Version: "v1", Resource: resource}).Namespace(namespace)
	}
	return api{core("pods", namespace), core("configmaps", namespace), core("podtemplates", namespace), core("nodes", "")}, nil
}

// text returns a field of an object, or "" if it has none.
func text(fields map[string]any, path ...string) string {
	value, _, _ := unstructured.NestedString(fields, path...)
	return value
}

// items returns the entries of a list in an object, without copying them.
func items(fields map[string]any, path ...string) (entries []map[string]any) {
	value, _, _ := unstructured.NestedFieldNoCopy(fields, path...)
	list, _ := value.([]any)
	for _, item := range list {
		if entry, ok := item.(map[string]any); ok {
			entries = append(entries, entry)
		}
	}
	return entries
}

// pageSize is how many objects are asked for at once, and how many instances a provider.Page has.
const pageSize = 250

// listAll visits the objects that have a label, as they all were at one moment after the call began. It returns the version
// from which a watch can go on. If the server has forgotten that moment before the last page, the error is a 410.
func listAll(ctx context.Context, from dynamic.ResourceInterface, selector string, visit func(*object)) (version string, err error) {
	for options := (meta.ListOptions{LabelSelector: selector, Limit: pageSize}); ; {
		page, err := from.List(ctx, options)
		if err != nil {
			return "", err
		}
		for i := range page.Items {
			visit(&page.Items[i])
		}
		options.Continue = page.GetContinue()
		if options.Continue == "" {
			return page.GetResourceVersion(), nil
		}
	}
}

// lanes bounds the calls that are open at once. Kubernetes has no call that makes several Pods.
type lanes chan struct{}

func newLanes() lanes { return make(lanes, 16) }

// each does something for the numbers below n, side by side, and returns the first error. It begins no more once there have
// been as many errors as lanes, so a server that is down isn't asked thousands of times, and one lost reply stops nothing.
func (l lanes) each(n int, do func(i int) error) (first error) {
	var open sync.WaitGroup
	var mu sync.Mutex
	var failures atomic.Int64
	for i := 0; i < n && failures.Load() < int64(cap(l)); i++ {
		l <- struct{}{}
		open.Go(func() {
			defer func() { <-l }()
			if err := do(i); err != nil {
				failures.Add(1)
				mu.Lock()
				defer mu.Unlock()
				first = cmp.Or(first, err)
			}
		})
	}
	open.Wait()
	return first
}

// throttleNoter notes that a call has met a 429. client-go obeys its Retry-After, so the call may then run out of time. Without
// the note that would look like a server that is down, and the leader would step down for it.
type throttleNoter struct{ next http.RoundTripper }

type throttledKey struct{}

func noteThrottling(ctx context.Context) (context.Context, *atomic.Bool) {
	throttled := new(atomic.Bool)
	return context.WithValue(ctx, throttledKey{}, throttled), throttled
}

func (n throttleNoter) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := n.next.RoundTrip(r)
	throttled, noted := r.Context().Value(throttledKey{}).(*atomic.Bool)
	if noted && err == nil && response.StatusCode == http.StatusTooManyRequests {
		throttled.Store(true)
	}
	return response, err
}

// classify gives an error the kind that the controller acts on.
func classify(err error, throttled bool) error {
	_, classified := errors.AsType[provider.Error](err)
	_, answered := errors.AsType[*apierrors.StatusError](err)
	switch {
	case err == nil || classified:
		return err
	case apierrors.IsTooManyRequests(err), throttled && !answered:
		return fmt.Errorf("%w: %w", provider.ErrThrottled, err)
	case !answered:
		return fmt.Errorf("%w: %w", provider.ErrNoReply, err)
	}
	return err
}
