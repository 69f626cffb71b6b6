package standin

import (
	"context"

	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/client-go/tools/cache"
)

// Mirror watches the objects in a namespace, or for "", in all, until ctx ends. It returns a function that lists them.
// Changed, unless it is nil, gets each change in the order in which the API server made them.
func Mirror[T any](ctx context.Context, api API, resource schema.GroupVersionResource, namespace string, changed func(object *T, gone bool)) func() []*T {
	from := api.Resource(resource).Namespace(namespace)
	tell := func(object any, gone bool) {
		if missed, ok := object.(cache.DeletedFinalStateUnknown); ok {
			object = missed.Obj
		}
		if changed != nil {
			changed(object.(*T), gone)
		}
	}
	store, informer := cache.NewInformerWithOptions(cache.InformerOptions{
		ObjectType: &unstructured.Unstructured{},
		ListerWatcher: &cache.ListWatch{
			ListWithContextFunc:  func(ctx context.Context, o meta.ListOptions) (runtime.Object, error) { return from.List(ctx, o) },
			WatchFuncWithContext: from.Watch,
		},
		Transform: func(object any) (any, error) {
			untyped, ok := object.(*unstructured.Unstructured)
			if !ok {
				return object, nil
			}
			typed := new(T)
			return typed, runtime.DefaultUnstructuredConverter.FromUnstructured(untyped.Object, typed)
		},
		Handler: cache.ResourceEventHandlerFuncs{
			AddFunc:    func(object any) { tell(object, false) },
			UpdateFunc: func(_, object any) { tell(object, false) },
			DeleteFunc: func(object any) { tell(object, true) },
		},
	})
	go informer.RunWithContext(ctx)
	cache.WaitForCacheSync(ctx.Done(), informer.HasSynced)
	return func() (all []*T) {
		for _, object := range store.List() {
			all = append(all, object.(*T))
		}
		return all
	}
}
