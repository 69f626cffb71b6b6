package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"larkspur/internal/serve/registrar"
)

const (
	verdicts               = registrar.Untimely + 1
	waitGrain, waitBuckets = time.Millisecond, 256
)

// numbers counts verdicts on new and resent IDs, the times that a sample of the wins took, and second wins.
type numbers[T any] struct {
	fresh, resent [verdicts]T
	waits         [waitBuckets]T
	twice         T
}

// tally is one sender's, and counts is the sum of all.
type (
	tally  = numbers[int64]
	counts numbers[atomic.Int64]
)

// take moves a tally to the sum.
func (c *counts) take(t *tally) {
	add := func(to []atomic.Int64, from []int64) {
		for i, n := range from {
			if n != 0 {
				to[i].Add(n)
			}
		}
	}
	add(c.fresh[:], t.fresh[:])
	add(c.resent[:], t.resent[:])
	add(c.waits[:], t.waits[:])
	c.twice.Add(t.twice)
	*t = tally{}
}

// since describes the verdicts that have come since some had, and brings those up to date.
func since(had *[verdicts]int64, now *[verdicts]atomic.Int64) string {
	var parts []string
	for v := range verdicts {
		if n := now[v].Load(); n > had[v] {
			parts, had[v] = append(parts, fmt.Sprint(n-had[v], " ", v)), n
		}
	}
	return strings.Join(parts, ", ")
}

// slowest returns the wait that 1% of the wins have exceeded since the last call.
func (c *counts) slowest() time.Duration {
	var waits [waitBuckets]int64
	var all, quicker int64
	for i := range waits {
		waits[i] = c.waits[i].Swap(0)
		all += waits[i]
	}
	i := 0
	for ; quicker < all*99/100; i++ {
		quicker += waits[i]
	}
	return time.Duration(i) * waitGrain
}

func (r *rig) report(ctx context.Context) {
	var had tally
	cpu := map[*process]time.Duration{}
	for i := range r.processes {
		if p := r.processes[i].Load(); p != nil {
			cpu[p] = p.cpu()
		}
	}
	for next := r.Every; sleep(ctx, next-time.Since(r.began)) == nil; next += r.Every {
		var usage []string
		for i := range r.processes {
			if p := r.processes[i].Load(); p != nil {
				was := cpu[p]
				cpu[p] = p.cpu()
				usage = append(usage, fmt.Sprintf("%.2f GB %.2f cores", p.gigabytes("VmRSS:"), float64(cpu[p]-was)/float64(r.Every)))
			}
		}
		r.say("new: %s; p99 %v; resent: %s; %s", since(&had.fresh, &r.counts.fresh), r.counts.slowest(), since(&had.resent, &r.counts.resent), strings.Join(usage, ", "))
	}
}

// judge prints the totals. A new ID may be a duplicate only of a resend that has overtaken it, and can't be an old one.
func (r *rig) judge() error {
	var none tally
	c := &r.counts
	r.say("in all, new: %s; resent: %s; %d won twice", since(&none.fresh, &c.fresh), since(&none.resent, &c.resent), c.twice.Load())
	switch {
	case c.twice.Load() > 0:
		return errors.New("some IDs won twice")
	case c.fresh[registrar.Used].Load() > 0:
		return errors.New("some new IDs were taken for old ones")
	case c.fresh[registrar.Won].Load() == 0:
		return errors.New("no ID won")
	}
	return nil
}
