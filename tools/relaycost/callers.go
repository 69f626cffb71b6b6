package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strconv"
	"sync"
	"time"

	"larkspur/client"
	pb "larkspur/internal/serve/oip/inference"
)

const (
	// connections is how many gRPC connections or Go clients share the open queries.
	connections  = 8
	lengthHeader = "Inference-Header-Content-Length"
)

// A caller is a connection.
type caller interface {
	// keepOpen keeps that many queries open until next returns nil, and then waits for their answers. It tells ended of each
	// outcome. Both may be called from several goroutines. It returns an error if the connection breaks.
	keepOpen(open int, next func() *query, ended func(error)) error
	// follow sends each of the schedule's queries as it falls due, and waits for their outcomes.
	follow(*schedule) error
	io.Closer
}

func (r *rig) connect(c *contender) (caller, error) {
	switch c.protocol {
	case "go":
		return r.dialGo(c.addr)
	case "rest":
		return r.dialREST(c.addr)
	case "stream":
		return r.dialGRPC(c.addr, pb.GRPCInferenceService_ModelStreamInfer_FullMethodName)
	}
	return r.dialGRPC(c.addr, pb.GRPCInferenceService_ModelInfer_FullMethodName)
}

// ask sends one query, and waits for its answer.
func ask(c caller, q *query) (outcome error) {
	next := func() (once *query) {
		once, q = q, nil
		return once
	}
	if err := c.keepOpen(1, next, func(err error) { outcome = err }); err != nil {
		return err
	}
	return outcome
}

type goCaller struct{ client *client.Client }

func (r *rig) dialGo(addr string) (c goCaller, err error) {
	config := client.Config{Addrs: []string{addr}, Token: r.token}
	if r.TLS {
		config.CA, err = os.ReadFile(r.path("certs/ca.crt"))
		if err != nil {
			return c, err
		}
	}
	c.client, err = client.Dial(context.Background(), config)
	return c, err
}

func (c goCaller) keepOpen(open int, next func() *query, ended func(error)) error {
	oneAtATime := func() {
		var scores []byte
		for q := next(); q != nil; q = next() {
			sent := q.native
			sent.ID = q.newID()
			result, err := c.client.Score(context.Background(), sent)
			if err == nil {
				scores, _ = binary.Append(scores[:0], binary.LittleEndian, result.Scores) // floats have a fixed size
				err = q.check(scores)
			}
			ended(err)
		}
	}
	var others sync.WaitGroup
	for range open - 1 {
		others.Go(oneAtATime)
	}
	oneAtATime()
	others.Wait()
	return nil
}

func (c goCaller) follow(s *schedule) error {
	s.eachOnAGoroutine(func(q *query, _ time.Time) error { return ask(c, q) })
	return nil
}

func (c goCaller) Close() error {
	c.client.Close()
	return nil
}

// restCaller speaks HTTP/1.1, and so has one query open at most.
type restCaller struct {
	net.Conn
	answers *bufio.Reader
	token   string
	dial    func() (net.Conn, error)
}

func (r *rig) dialREST(addr string) (*restCaller, error) {
	c := &restCaller{token: r.token, dial: func() (net.Conn, error) { return r.dial(addr, "http/1.1") }}
	return c, c.connect()
}

func (c *restCaller) connect() error {
	conn, err := c.dial()
	if err == nil {
		c.Conn, c.answers = conn, bufio.NewReader(conn)
	}
	return err
}

func (c *restCaller) keepOpen(_ int, next func() *query, ended func(error)) error {
	for q := next(); q != nil; q = next() {
		reusable, outcome := c.exchange(q)
		ended(outcome)
		if reusable {
			continue
		}
		_ = c.Close() // the server may have reset it, as it may when it refuses a body unread
		if err := c.connect(); err != nil {
			return err
		}
	}
	return nil
}

// follow keeps a pool of further connections, as a stock library does. It closes one whose answer is overdue.
func (c *restCaller) follow(s *schedule) error {
	const maxIdle = 256
	idle := make(chan *restCaller, maxIdle)
	s.eachOnAGoroutine(func(q *query, giveUp time.Time) error {
		var own *restCaller
		select {
		case own = <-idle:
		default:
			own = &restCaller{token: c.token, dial: c.dial}
			if err := own.connect(); err != nil {
				return err
			}
		}
		_ = own.SetDeadline(giveUp) // if it is closed, the exchange says so
		reusable, outcome := own.exchange(q)
		if reusable {
			select {
			case idle <- own:
				return outcome
			default:
			}
		}
		_ = own.Close() // as in keepOpen
		return outcome
	})
	for len(idle) > 0 {
		_ = (<-idle).Close()
	}
	return nil
}

func (c *restCaller) post(q *query) error {
	opening := "{"
	if id := q.newID(); id != "" {
		opening = `{"id":"` + id + `",`
	}
	added := len(opening) - len("{")
	head := fmt.Appendf(nil, "POST /v2/models/ranker/infer HTTP/1.1\r\nHost: larkspur\r\nContent-Length: %d\r\n%s: %d\r\n",
		added+len(q.restBody), lengthHeader, added+q.jsonBytes)
	if c.token != "" {
		head = fmt.Appendf(head, "Authorization: Bearer %s\r\n", c.token)
	}
	request := net.Buffers{append(head, "\r\n"+opening...), q.restBody[len("{"):]}
	_, err := request.WriteTo(c.Conn)
	return err
}

func (c *restCaller) exchange(q *query) (reusable bool, outcome error) {
	if err := c.post(q); err != nil {
		return false, err
	}
	response, err := http.ReadResponse(c.answers, nil)
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return false, err
	}
	if response.StatusCode != http.StatusOK {
		return !response.Close, fmt.Errorf("%s: %.200s", response.Status, bytes.TrimSpace(body))
	}
	jsonBytes, _ := strconv.Atoi(response.Header.Get(lengthHeader)) // without it, the scores are wrong
	return !response.Close, q.check(body[min(jsonBytes, len(body)):])
}
