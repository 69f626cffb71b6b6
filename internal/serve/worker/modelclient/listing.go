package modelclient

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"
)

// Triton's index lists the repository's storage, which takes seconds in a bucket. By gRPC it holds the one thread that also answers the
// read of the configuration, for which every batch waits. So a slow index isn't read while versions serve. The models that are known to
// be on the server are asked for by name instead, which shows all but an unload's end.

const (
	// An index is slow once slowReads in a row have each failed or taken slowIndex, or one has taken ten times that.
	slowIndex, slowReads = 50 * time.Millisecond, 3
	// surveyWait bounds a survey.
	surveyWait = 10 * time.Second
)

// Listing is what the clients of one server know of its index. The zero value is ready, and it is safe for concurrent use.
type Listing struct {
	mu       sync.Mutex
	surveyed bool
	slow     int             // reads in a row
	names    map[string]bool // of the models that may be loaded
	freeing  []string        // the models whose unloads weren't waited for
}

// Share has the client use a listing that the server's other clients use too. Call it before anything else.
func (c *Client) Share(l *Listing) {
	c.listing = l
	l.note(c.Name)
}

func (l *Listing) note(name string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.names == nil {
		l.names = map[string]bool{}
	}
	l.names[name] = true
}

func (l *Listing) forget(name string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.names, name)
}

func (l *Listing) isSlow() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.slow >= slowReads
}

// survey times the index before the first load, while that holds nothing up.
func (c *Client) survey(ctx context.Context) {
	l := c.listing
	l.mu.Lock()
	again := !l.surveyed
	l.surveyed = true
	l.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, surveyWait)
	defer cancel()
	for again {
		_, _ = c.readIndex(ctx) // a failure counts as a slow read
		l.mu.Lock()
		again = l.slow > 0 && l.slow < slowReads
		l.mu.Unlock()
	}
}

// readIndex asks the server, however long that takes.
func (c *Client) readIndex(ctx context.Context) ([]indexEntry, error) {
	l, began := c.listing, time.Now()
	index, err := c.protocol.index(ctx)
	took := time.Since(began)
	for _, entry := range index {
		if entry.State == "READY" {
			l.note(entry.Name)
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case isRefusal(err) || (err == nil && took < slowIndex):
		l.slow = 0
	case took >= 10*slowIndex:
		l.slow = slowReads
	default:
		l.slow++
	}
	return index, err
}

// index is readIndex, unless that is slow. It then has only the ready versions of the known models.
func (c *Client) index(ctx context.Context) (index []indexEntry, err error) {
	l := c.listing
	if !l.isSlow() {
		index, err = c.readIndex(ctx)
		if err == nil || isRefusal(err) || ctx.Err() != nil {
			return index, err
		}
	}
	l.mu.Lock()
	names := slices.Sorted(maps.Keys(l.names))
	l.mu.Unlock()
	for _, name := range names {
		versions, err := c.protocol.versions(ctx, name)
		if err != nil && !isRefusal(err) {
			return nil, err
		}
		if len(versions) == 0 {
			l.forget(name)
		}
		for _, version := range versions {
			index = append(index, indexEntry{name, version, "READY"})
		}
	}
	return index, nil
}

// postpone notes models whose memory may not be free yet.
func (l *Listing) postpone(models []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.freeing = slices.Compact(slices.Sorted(slices.Values(append(l.freeing, models...))))
}

// takeFreeing returns what postpone has noted, once.
func (l *Listing) takeFreeing() (models []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	models, l.freeing = l.freeing, nil
	return models
}
