package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/worker/modelclient"
)

const (
	// Callers take turns on so many clients, since one gRPC connection has one writer.
	clients = 8
	// Each trial begins with warmUp at its rate that doesn't count. It opens connections, and fills the queues.
	warmUp = time.Second
	// settle is the wait after a balancer's first answer.
	settle = 2 * time.Second
	// startPatience is how long a balancer has to give that answer.
	startPatience = 20 * time.Second
	// maxOpen bounds the queries in flight, and so the connections. Any more count as misses.
	maxOpen = 3000
	// missShare is the share of a trial's queries that may be refused or late.
	missShare = 0.01
)

// load sends Poisson arrivals, open-loop, with raw tensors. Only the address differs between balancers.
type load struct {
	*options
	clients []*modelclient.Client
	queries []query
	random  *rand.Rand
}

// newLoad returns once the balancer answers.
func newLoad(modelURL string, queries []query, o *options, seed uint64) (*load, error) {
	l, giveUp := &load{options: o, queries: queries, random: rand.New(rand.NewPCG(seed, 1))}, time.Now().Add(startPatience)
	for range clients {
		client, err := modelclient.Open(modelURL)
		if err != nil {
			return nil, err
		}
		l.clients = append(l.clients, client)
		for err = l.greet(client); err != nil; err = l.greet(client) {
			if time.Now().After(giveUp) {
				return nil, err
			}
			time.Sleep(settle / 20)
		}
	}
	time.Sleep(settle)
	return l, nil
}

func (l *load) greet(client *modelclient.Client) error {
	if _, err := client.Negotiate(context.Background()); err != nil {
		return err
	}
	_, err := l.ask(client, &l.queries[0])
	return err
}

func (l *load) close() {
	for _, client := range l.clients {
		client.Close()
	}
}

func (l *load) ask(client *modelclient.Client, q *query) (right bool, err error) {
	answer, err := client.Infer(context.Background(), &oip.Request{Inputs: q.inputs, Timeout: l.Deadline}, wire.Trace{})
	return err == nil && len(answer.Outputs) == 1 && q.answeredBy(&answer.Outputs[0], l.Within), err
}

// trial is what became of the queries at one rate.
type trial struct {
	late, failed, wrong int
	times               []time.Duration // of all queries, from when each was due to be sent
	causes              map[string]int  // of the failures
	cutShort            bool
}

func (t *trial) held() bool {
	return !t.cutShort && float64(t.late+t.failed) <= missShare*float64(len(t.times))
}

func (t *trial) String() string {
	if len(t.times) == 0 {
		return "no queries"
	}
	slices.Sort(t.times)
	n, verdict := len(t.times), map[bool]string{true: "held  ", false: "failed"}
	causes := ""
	for _, cause := range slices.Sorted(maps.Keys(t.causes)) {
		causes += fmt.Sprintf(" (%d:%s)", t.causes[cause], cause)
	}
	return fmt.Sprintf("%s %6.2f%% of %d in time, %d late, %d refused%s; median %v, p99 %v", verdict[t.held()], 100-100*float64(t.late+t.failed)/float64(n),
		n, t.late, t.failed, causes, t.times[n/2].Round(time.Millisecond), t.times[n*99/100].Round(time.Millisecond))
}

// offer plays one trial. It stops early once more queries have been missed than the whole trial may miss.
func (l *load) offer(rate float64, length time.Duration) (t trial) {
	var (
		mu       sync.Mutex
		callers  sync.WaitGroup
		hopeless atomic.Bool
	)
	type call struct {
		*query
		due time.Duration
	}
	t.causes = map[string]int{}
	zero := time.Now().Add(warmUp)
	note := func(due time.Duration, right bool, err error) {
		took := time.Since(zero) - due
		mu.Lock()
		defer mu.Unlock()
		switch {
		case err == nil && !right:
			t.wrong++
		case due < 0:
			return
		case err != nil:
			t.failed++
			t.causes[err.Error()[strings.LastIndex(err.Error(), ":")+1:]]++
		case took > l.Deadline:
			t.late++
		}
		t.times = append(t.times, took)
		hopeless.Store(float64(t.late+t.failed) > missShare*rate*length.Seconds())
	}
	calls, started := make(chan call), 0
	for due := -warmUp; due < length && !hopeless.Load(); due += time.Duration(l.random.ExpFloat64() / rate * float64(time.Second)) {
		time.Sleep(due - time.Since(zero))
		next := call{&l.queries[l.random.IntN(len(l.queries))], due}
		select {
		case calls <- next:
		default:
			if started == maxOpen {
				note(due, false, errors.New("too many are open"))
				continue
			}
			client := l.clients[started%clients]
			started++
			callers.Go(func() {
				for c, more := next, true; more; c, more = <-calls {
					right, err := l.ask(client, c.query)
					note(c.due, right, err)
				}
			})
		}
	}
	t.cutShort = hopeless.Load()
	close(calls)
	callers.Wait()
	return t
}
