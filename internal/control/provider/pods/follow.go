package pods

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/wait"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/dynamic"
)

const (
	// watchFor is how long the server is asked to keep a watch open. One that lasts watchSlack longer has hung.
	watchFor, watchSlack = time.Minute, 10 * time.Second
	// watchGap is the least time between the starts of two watches. It is small beside a notice.
	watchGap = time.Second
)

// follower lists some objects, and then watches them from that version on. client-go's Reflector does the same, but it holds
// a whole listing in memory, and after an outage it waits for half a minute, which is all of some notices.
type follower struct {
	what     string
	from     dynamic.ResourceInterface
	selector string
	list     func(context.Context) (version string, err error)
	event    func(o *object, deleted bool)

	// version is where the next watch begins, or "" if a listing must come first.
	version string
	// current says that it has listed the objects, and no watch has failed since.
	current atomic.Bool
}

// run returns when ctx ends.
func (f *follower) run(ctx context.Context, log *slog.Logger) {
	defer f.current.Store(false)
	failing := false
	wait.JitterUntilWithContext(ctx, func(ctx context.Context) {
		err := f.follow(ctx)
		if err != nil && !failing && ctx.Err() == nil {
			log.Warn("cannot watch the "+f.what, "err", err)
		}
		failing = err != nil
		if failing {
			f.current.Store(false)
		}
		// After a 410 the version is too old, and after a restore of the server it may be too new. A server that is only busy
		// is spared the listing.
		if failing && !apierrors.IsTooManyRequests(err) {
			f.version = ""
		}
	}, watchGap, 0.5, false)
}

// follow reads one watch to its end.
func (f *follower) follow(ctx context.Context) (err error) {
	if f.version == "" {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		f.version, err = f.list(ctx)
		if err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, watchFor+watchSlack)
	defer cancel()
	stream, err := f.from.Watch(ctx, meta.ListOptions{
		LabelSelector: f.selector, ResourceVersion: f.version, AllowWatchBookmarks: true, TimeoutSeconds: new(int64(watchFor / time.Second)),
	})
	if err != nil {
		return err
	}
	defer stream.Stop()
	f.current.Store(true)
	for event := range stream.ResultChan() {
		o, ok := event.Object.(*object)
		if !ok || event.Type == watch.Error {
			return apierrors.FromObject(event.Object)
		}
		if event.Type != watch.Bookmark {
			f.event(o, event.Type == watch.Deleted)
		}
		f.version = o.GetResourceVersion()
	}
	return ctx.Err()
}
