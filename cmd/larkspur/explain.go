package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/telemetry"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/admin"
	"larkspur/internal/serve/dispatch/explain"
	"larkspur/internal/serve/gateway"
)

func init() {
	register("explain", groupOperate, "Show where a recent query went, and why it ended as it did.", &explainCommand{})
}

type explainCommand struct {
	operatorFlags
	ID     string `arg:"" optional:"" help:"The query's ID."`
	Tenant string `placeholder:"NAME" help:"The tenant that sent it."`
	Key    string `help:"In place of an ID: the key of a query that 'larkspur slowest' lists."`
}

func milliseconds(d time.Duration) float64 { return d.Seconds() * 1000 }

// traceOf returns a query's trace ID, if it has one, and warns if that trace lacks the cluster's spans.
func traceOf(e *config.Explanation) string {
	if e.TraceID != "" && !e.Recorded {
		return e.TraceID + " (no spans)"
	}
	return e.TraceID
}

// modelOf returns a query's NAME/VERSION, or as much of that as is known.
func modelOf(e *config.Explanation) string {
	return cmp.Or(strings.TrimSuffix(e.Model+"/"+e.ModelVersion, "/"), "-")
}

func (c *explainCommand) Run(ctx context.Context) error {
	found, err := c.find(ctx)
	return c.print(found, err, func(t table) {
		for _, e := range found {
			if e.AtGateway {
				t.row("%s's gateway gave an attempt for %s the outcome %s at %.1f ms, whatever a cell did with its rows",
					e.Dispatcher, modelOf(&e), e.Outcome, milliseconds(e.Answered))
				t.row("  cause: %s", e.Cause)
				continue
			}
			t.row("%s, on version %d: %d products, due in %g ms; received at %.1f ms, %s at %.1f ms",
				e.Dispatcher, e.Version, e.Products, milliseconds(e.Deadline), milliseconds(e.Received), e.Outcome, milliseconds(e.Answered))
			t.row("  model: %s", modelOf(&e))
			if e.Scored > 0 {
				t.row("  a short answer, for the first %d products", e.Scored)
			}
			if e.Cause != "" {
				t.row("  cause: %s", e.Cause)
			}
			if e.Machine != "" {
				t.row("  missed, and charged to: %s, on %s", e.Miss, e.Machine)
			} else if e.Miss != "" {
				t.row("  missed, and charged to: %s", e.Miss)
			}
			if e.TraceID != "" {
				t.row("  trace: %s", traceOf(&e))
			}
			var hops []string
			for hop := range wire.Hops {
				if took, made := e.Hops[hop.String()]; made {
					hops = append(hops, fmt.Sprintf("%s %.1f ms", hop, milliseconds(took)))
				}
			}
			t.row("  hops: %s", strings.Join(hops, ", "))
			if len(e.Batches) > 0 {
				t.row("  MACHINE\tTYPE\tPRODUCTS\tBATCH SIZE\tSENT\tPREDICTED FINISH")
			}
			for _, batch := range e.Batches {
				t.row("  %s\t%s\t%d\t%d\t%.1f ms\t%.1f ms", batch.Machine, batch.Type, batch.Products, batch.BatchSize, milliseconds(batch.Sent), milliseconds(batch.Predicted))
			}
			if more := e.BatchCount - len(e.Batches); more > 0 {
				t.row("  and %d more batches", more)
			}
		}
	})
}

func (c *explainCommand) find(ctx context.Context) ([]config.Explanation, error) {
	if (c.ID == "") == (c.Key == "") {
		return nil, errors.New("give either a query's ID or --key")
	}
	target, err := c.target()
	if err != nil {
		return nil, err
	}
	if c.Key == "" {
		return c.findRecent(ctx, target)
	}
	slow, err := admin.NewClient(target).Slowest(ctx, telemetry.SlowFilter{Within: telemetry.SlowestKept, Limit: telemetry.MaxSlowest, Key: c.Key})
	if err == nil && len(slow) == 0 {
		err = fmt.Errorf("no query with the key %q is among the slowest of the last %v", c.Key, telemetry.SlowestKept)
	}
	var found []config.Explanation
	for _, q := range slow {
		found = append(found, q.Explanation)
	}
	return found, err
}

// findRecent asks every dispatcher, since any of them may have had the query.
func (c *explainCommand) findRecent(ctx context.Context, target admin.Target) ([]config.Explanation, error) {
	list, err := dispatchersOf(ctx, target)
	if err != nil {
		return nil, err
	}
	answers, errs := make([][]config.Explanation, len(list)), make([]error, len(list))
	var wg sync.WaitGroup
	for i, d := range list {
		wg.Go(func() {
			if err := c.ask(ctx, d, target.Credentials, &answers[i]); err != nil {
				errs[i] = fmt.Errorf("%s couldn't be asked: %w", d.Name, err)
			}
		})
	}
	wg.Wait()
	found, err := slices.Concat(answers...), errors.Join(errs...)
	if len(found) == 0 {
		hint := ""
		if c.Tenant == "" {
			hint = "; if a tenant sent it, give --tenant"
		}
		return nil, errors.Join(fmt.Errorf("no dispatcher has query %q among its last %d%s", c.ID, explain.Kept, hint), err)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
	return found, nil
}

func (c *explainCommand) ask(ctx context.Context, d config.Dispatcher, credentials string, answer *[]config.Explanation) error {
	if d.HTTP == "" {
		return errors.New("it was started without --http")
	}
	u := url.URL{Scheme: "http", Host: d.HTTP, Path: gateway.ExplainPath, RawQuery: url.Values{"id": {c.ID}, "tenant": {c.Tenant}}.Encode()}
	request := &http.Request{Method: http.MethodGet, URL: &u, Header: http.Header{}}
	client := http.Client{Transport: auth.NewOperator(credentials, node.Dispatcher), Timeout: 2 * time.Second}
	response, err := client.Do(request.WithContext(ctx))
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(io.LimitReader(response.Body, 256))
		return fmt.Errorf("%s: %q", response.Status, text)
	}
	return json.NewDecoder(response.Body).Decode(answer)
}
