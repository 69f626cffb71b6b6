package rig

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/internal/base/node/frame"
	"larkspur/internal/base/wire"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/test/audit/judge"
)

// Flood is a client that sends valid queries as fast as it can, reads no answer, and dials again when it is dropped.
type Flood struct {
	Protocol              string // node, grpc or rest
	Connections, Products int
	Deadline, For         time.Duration
}

// Addr is where a dispatcher listens for that protocol.
func (n *Node) Addr(protocol string) string {
	return map[string]string{"node": n.addr, "grpc": n.grpc, "rest": n.http}[protocol]
}

// Send floods a dispatcher. It counts the queries that were written, and the connections that carried any.
func (f Flood) Send(addr string) (queries, connections int64) {
	ctx, cancel := context.WithTimeout(context.Background(), f.For)
	defer cancel()
	open := map[string]func(context.Context, string, query) (func() error, error){"node": floodNode, "grpc": floodGRPC, "rest": floodREST}[f.Protocol]
	q := newQuery(0, f.Products, f.Deadline, rand.New(rand.NewPCG(1, 0)))
	var sent, dialed atomic.Int64
	var running sync.WaitGroup
	for range f.Connections {
		running.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				ctx, hangUp := context.WithCancel(ctx)
				if send, err := open(ctx, addr, *q); err == nil {
					for dialed.Add(1); send() == nil; {
						sent.Add(1)
					}
				}
				hangUp()
			}
		})
	}
	running.Wait()
	return sent.Load(), dialed.Load()
}

func dialUntil(ctx context.Context, addr string) (net.Conn, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err == nil {
		context.AfterFunc(ctx, func() { _ = socket.Close() })
	}
	return socket, err
}

// frames gathers what the wire package writes.
type frames struct {
	node.Conn
	out []byte
}

func (f *frames) Reserve(kind byte, size int, _ time.Duration) (body []byte) {
	f.out, body = frame.Append(f.out, kind, size)
	return body
}

// floodNode speaks as the Go client does, which can't itself be made to stop reading. It reads the handshake only.
func floodNode(ctx context.Context, addr string, q query) (func() error, error) {
	socket, err := dialUntil(ctx, addr)
	if err != nil {
		return nil, err
	}
	const hello = `{"role":"client","name":"flood"}`
	f := &frames{out: append([]byte("larkspur"), netloop.Version, 0)}
	preface, header := make([]byte, len(f.out)), make([]byte, frame.Header)
	copy(f.Reserve(0, len(hello), 0), hello)
	flush := func() error {
		_, err := socket.Write(f.out)
		f.out = f.out[:0]
		return err
	}
	err = flush()
	if err == nil {
		_, err = io.ReadFull(socket, preface)
	}
	for i := 0; i < 2 && err == nil; i++ {
		_, err = io.ReadFull(socket, header)
		if err == nil {
			_, err = io.CopyN(io.Discard, socket, int64(frame.Length(header)-frame.Header))
		}
	}
	began, nextPing := time.Now(), time.Duration(0)
	rows := wire.Rows{Shopper: q.shopper, Count: len(q.products), Format: wire.Format{IDBytes: 8}, IDs: rawIDs(q.products...)}
	return func() error {
		now, id := time.Since(began), rand.Uint64()
		if now >= nextPing {
			nextPing = now + wire.PingEvery
			(&wire.Ping{Now: now}).Send(f)
		}
		(&wire.Query{Tag: id, Key: id, Attempt: rand.Uint32(), Due: now, Deadline: q.deadline, Rows: rows}).Send(f, 0)
		return flush()
	}, err
}

func floodGRPC(ctx context.Context, addr string, q query) (func() error, error) {
	conn := (&Node{grpc: addr}).dialGRPC()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	call, err := pb.NewGRPCInferenceServiceClient(conn).ModelStreamInfer(ctx)
	return func() error {
		q.id = rand.Uint64()
		return call.Send(q.proto())
	}, err
}

func floodREST(ctx context.Context, addr string, q query) (func() error, error) {
	socket, err := dialUntil(ctx, addr)
	return func() error {
		q.id = rand.Uint64()
		body, _ := q.restBody(false)
		_, err := fmt.Fprintf(socket, "POST /v2/models/ranker/infer HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n\r\n%s", addr, len(body), body)
		return err
	}, err
}

// ResidentMiB is the node's resident memory, or 0 if it has ended.
func (n *Node) ResidentMiB() int {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.process.Pid))
	_, rest, _ := bytes.Cut(status, []byte("VmRSS:"))
	text, _, _ := strings.Cut(strings.TrimSpace(string(rest)), " ")
	kiB, _ := strconv.Atoi(text)
	return kiB >> 10
}

// Now is the time on the evidence's clock.
func (c *Cluster) Now() time.Duration { return c.now() }

// Served describes how the load that was due in a span fared, leaving out what hasn't ended.
func (c *Cluster) Served(from, to time.Duration) string {
	all, inTime, misses := 0, 0, map[string]int{}
	c.note(func(e *judge.Evidence) {
		for _, q := range e.Attempts {
			if q.Purpose != judge.Load || q.Due < from || q.Due >= to {
				continue
			}
			all++
			if q.Outcome == judge.Predicted && !q.Wrong && q.Ended-q.Due <= q.Deadline {
				inTime++
			} else {
				misses[fmt.Sprint(q.Outcome)]++
			}
		}
	})
	return fmt.Sprintf("%d of %d in time (%.2f%%), misses %v", inTime, all, 100*float64(inTime)/float64(all), misses)
}
