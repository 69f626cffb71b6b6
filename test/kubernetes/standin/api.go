package standin

import (
	"context"
	"fmt"
	"os"

	core "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/client-go/dynamic"
)

// The resources that the stand-ins and the tests use.
var (
	Accounts       = schema.GroupVersionResource{Version: "v1", Resource: "serviceaccounts"}
	Claims         = schema.GroupVersionResource{Version: "v1", Resource: "persistentvolumeclaims"}
	ConfigMaps     = schema.GroupVersionResource{Version: "v1", Resource: "configmaps"}
	EndpointSlices = schema.GroupVersionResource{Group: "discovery.k8s.io", Version: "v1", Resource: "endpointslices"}
	Namespaces     = schema.GroupVersionResource{Version: "v1", Resource: "namespaces"}
	Nodes          = schema.GroupVersionResource{Version: "v1", Resource: "nodes"}
	Pods           = schema.GroupVersionResource{Version: "v1", Resource: "pods"}
	Secrets        = schema.GroupVersionResource{Version: "v1", Resource: "secrets"}
	Services       = schema.GroupVersionResource{Version: "v1", Resource: "services"}
	Volumes        = schema.GroupVersionResource{Version: "v1", Resource: "persistentvolumes"}
)

// API calls the API server by the dynamic client, which builds ten times as fast as the typed one.
type API struct{ dynamic.Interface }

// Get reads one object.
func Get[T any](api API, resource schema.GroupVersionResource, namespace, name string) (*T, error) {
	object, err := api.Resource(resource).Namespace(namespace).Get(context.Background(), name, meta.GetOptions{})
	if err != nil {
		return nil, err
	}
	typed := new(T)
	return typed, runtime.DefaultUnstructuredConverter.FromUnstructured(object.Object, typed)
}

// List reads the objects in a namespace, or for "", in all.
func List[T any](api API, resource schema.GroupVersionResource, namespace string) ([]T, error) {
	list, err := api.Resource(resource).Namespace(namespace).List(context.Background(), meta.ListOptions{})
	if err != nil {
		return nil, err
	}
	typed := make([]T, len(list.Items))
	for i, object := range list.Items {
		check(runtime.DefaultUnstructuredConverter.FromUnstructured(object.Object, &typed[i]))
	}
	return typed, nil
}

// Create makes an object that has no namespace.
func (api API) Create(resource schema.GroupVersionResource, typed any) error {
	object := &unstructured.Unstructured{Object: must(runtime.DefaultUnstructuredConverter.ToUnstructured(typed))}
	_, err := api.Resource(resource).Create(context.Background(), object, meta.CreateOptions{})
	return err
}

// Remove takes a Pod out of the API server, as its kubelet does once the containers of one that was deleted have ended.
func (api API) Remove(pod *core.Pod) {
	now := meta.DeleteOptions{GracePeriodSeconds: new(int64(0)), Preconditions: &meta.Preconditions{UID: &pod.UID}}
	err := api.Resource(Pods).Namespace(pod.Namespace).Delete(context.Background(), pod.Name, now)
	if err != nil && !apierrors.IsNotFound(err) && !apierrors.IsConflict(err) {
		fmt.Fprintln(os.Stderr, "stand-in:", err)
	}
}

// token returns a new token of a service account.
func (api API) token(namespace, account string) (string, error) {
	request := &unstructured.Unstructured{Object: map[string]any{"apiVersion": "authentication.k8s.io/v1", "kind": "TokenRequest"}}
	request.SetName(account)
	reply, err := api.Resource(Accounts).Namespace(namespace).Create(context.Background(), request, meta.CreateOptions{}, "token")
	if err != nil {
		return "", err
	}
	token, _, err := unstructured.NestedString(reply.Object, "status", "token")
	return token, err
}
