package pods

import (
	"context"
	"maps"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/control/provider"
)

// Watch implements provider.Provider. A Pod gets a notice when it is deleted or evicted, when its node gets one of
// Options.Taints, or when it is outdated.
func (p *Provider) Watch(notice func(provider.Notice)) {
	p.stopWatching()
	p.watching.Store(notice != nil)
	p.newTerm.Store(true)
	if notice == nil {
		p.table.tell(nil)
		return
	}
	ctx, cancel := context.WithCancel(p.ctx)
	p.stopWatching = cancel
	p.table.tell(func(n provider.Notice) {
		p.env.Post(func() {
			if ctx.Err() == nil {
				notice(n)
			}
		})
	})
	pods := &follower{what: "Pods", from: p.api.pods, selector: p.ours(), list: p.listPods, event: p.podEvent}
	p.follower.Store(pods)
	go pods.run(ctx, p.env.Log())
	if len(p.opts.Taints) > 0 {
		nodes := &follower{what: "nodes", from: p.api.nodes, list: p.listNodes, event: p.nodeEvent}
		go nodes.run(ctx, p.env.Log())
	}
}

// following reports whether a watch keeps the table's Pods up to date.
func (p *Provider) following() bool {
	f := p.follower.Load()
	return f != nil && f.current.Load()
}

func (p *Provider) podEvent(o *object, deleted bool) {
	p.table.readPod(o)
	if deleted {
		p.table.noteGone(o.GetUID())
	}
}

func (p *Provider) listNodes(ctx context.Context) (version string, err error) {
	listed := map[string]bool{}
	version, err = listAll(ctx, p.api.nodes, "", func(o *object) {
		listed[o.GetName()] = true
		p.nodeEvent(o, false)
	})
	if err == nil {
		p.table.keepNodes(listed)
	}
	return version, err
}

func (p *Provider) nodeEvent(o *object, deleted bool) {
	left := node.Never
	for _, taint := range items(o.Object, "spec", "taints") {
		if notice, ends := p.opts.Taints[text(taint, "key")]; ends && !deleted {
			left = min(left, notice)
		}
	}
	p.table.doom(o.GetName(), left)
}

// tell sets the function that gets notices. The listing with which a watch begins gives it those that are already running.
func (t *table) tell(notify func(provider.Notice)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.notify = notify
	clear(t.doomed)
	for _, k := range t.pods {
		k.warnedOf = node.Never
	}
}

// doom says how long a node has left, which is Never without a termination taint. A notice runs from when its taint was first seen.
func (t *table) doom(name string, left time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, known := t.doomed[name]; left == node.Never {
		delete(t.doomed, name)
	} else if !known {
		t.doomed[name] = t.env.Now() + left
		for _, k := range t.pods {
			if k.node == name {
				t.warn(k)
			}
		}
	}
}

func (t *table) keepNodes(listed map[string]bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(t.doomed, func(name string, _ time.Duration) bool { return !listed[name] })
}

// warn gives a Pod's notice, if one is due. The caller holds the lock.
func (t *table) warn(k *pod) {
	end := k.killAt
	if at, doomed := t.doomed[k.node]; doomed {
		end = min(end, at)
	}
	t.warnOf(k, end)
}

func (t *table) warnOf(k *pod, end time.Duration) {
	if end < k.warnedOf && t.notify != nil && k.live() {
		k.warnedOf = end
		t.notify(provider.Notice{ID: k.name, Left: max(0, end-t.env.Now())})
	}
}
