package oipbackend

import (
	"context"
	"io"
	"sync"
	"time"
)

// In virtual time a start command is still a real process. A goroutine that waits for one would stop its bubble's clock for good, so
// it is launched from outside. The clock stands still only until it has printed its first line, and while it is being killed.
// Such a command must print a line, and mustn't end by itself.

var (
	started = time.Now()
	outside = make(chan func())
)

func init() {
	go func() {
		for do := range outside {
			go do()
		}
	}()
	launch = func(ctx context.Context, command []string, printsURL bool, log io.Writer) *process {
		if inBubble := time.Now().Before(started); !inBubble {
			return launchOnHost(ctx, command, printsURL, log)
		}
		return launchFromBubble(ctx, command, log)
	}
}

func launchFromBubble(ctx context.Context, command []string, log io.Writer) *process {
	var onHost *process
	var kill context.CancelFunc
	life, end := context.WithCancelCause(context.Background())
	p, line := &process{life: life, printed: make(chan string, 1)}, ""
	awaitOutside(func() {
		var wanted context.Context
		wanted, kill = context.WithCancel(context.Background())
		onHost = launchOnHost(wanted, command, true, log)
		line, _ = onHost.url(wanted, "") // if it has failed, so will the test
	})
	p.printed <- line
	context.AfterFunc(ctx, func() {
		awaitOutside(func() {
			kill()
			<-onHost.life.Done()
		})
		end(context.Cause(onHost.life))
	})
	return p
}

// awaitOutside runs something outside the bubble, while no virtual time passes.
func awaitOutside(do func()) {
	var running sync.Mutex // which, unlike a channel, belongs to no bubble
	running.Lock()
	outside <- func() {
		defer running.Unlock()
		do()
	}
	running.Lock() // it only waits
}
