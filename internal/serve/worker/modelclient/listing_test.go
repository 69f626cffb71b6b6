package modelclient

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// bucket is a server with a slow index, and memory for one model, which is free ten seconds after an unload.
type bucket struct {
	protocol
	indexTime time.Duration
	indexErr  error
	indexes   int
	loaded    bool
	freeAt    time.Time
}

func (*bucket) greet(context.Context) (serverInfo, error) {
	return serverInfo{Extensions: []string{configExtension}}, nil
}
func (*bucket) setup(context.Context, string, string) (Setup, error) { return Setup{}, nil }
func (*bucket) ready(context.Context) error                          { return errors.New("not yet") }
func (*bucket) versions(context.Context, string) ([]string, error)   { return []string{"1"}, nil }

func (b *bucket) index(context.Context) ([]indexEntry, error) {
	b.indexes++
	time.Sleep(b.indexTime)
	if time.Now().Before(b.freeAt) {
		return []indexEntry{{"a", "1", "UNLOADING"}}, b.indexErr
	}
	return nil, b.indexErr
}

func (b *bucket) load(context.Context) error {
	if b.loaded || time.Now().Before(b.freeAt) {
		return answered(http.StatusInternalServerError, "out of memory")
	}
	b.loaded = true
	return nil
}

func (b *bucket) unload(context.Context, string, bool) error {
	b.loaded, b.freeAt = false, time.Now().Add(10*time.Second)
	return nil
}

func TestAnUnloadNeedsNoIndexThatIsSlowOrFails(t *testing.T) {
	for _, server := range []*bucket{{indexTime: 100 * time.Millisecond}, {indexTime: 4 * time.Second}, {indexErr: answered(http.StatusInternalServerError, "no bucket")}} {
		synctest.Test(t, func(t *testing.T) {
			c := &Client{Name: "a", target: new(target), protocol: server}
			c.Share(new(Listing))
			if err := c.Load(t.Context(), LoadOptions{}); err != nil {
				t.Fatal(err)
			}
			before := server.indexes
			err := c.Unload(t.Context(), UnloadOptions{CallLimit: time.Minute})
			if err != nil || server.loaded || server.indexes > before {
				t.Fatalf("with an index of %v, the unload read it %d times, and got %v", server.indexTime, server.indexes-before, err)
			}
			if err := c.Load(t.Context(), LoadOptions{}); err != nil && server.indexErr == nil {
				t.Errorf("with an index of %v, the next load didn't wait for the memory: %v", server.indexTime, err)
			}
		})
	}
}
