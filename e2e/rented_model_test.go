package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"larkspur/lab/ec2proxy"
)

// lightGBMQuery trains the example's model, and prints a query and LightGBM's own scores for it.
const lightGBMQuery = `
import json, sys, pathlib, lightgbm, numpy, train
train.train(pathlib.Path(sys.argv[1]))
booster = lightgbm.Booster(model_file=sys.argv[1])
rows = numpy.random.default_rng(3).normal(size=(25, booster.num_feature()))
print(json.dumps({"features": rows.shape[1], "scores": booster.predict(rows).tolist(), "query": {"parameters": {"timeout": 5000000}, "inputs": [
    {"name": "shopper", "datatype": "UINT64", "shape": [1], "data": [7]},
    {"name": "products", "datatype": "UINT64", "shape": [25], "data": list(range(25))},
    {"name": "features", "datatype": "FP64", "shape": rows.shape, "data": rows.ravel().tolist()}]}}))
`

// The LightGBM example runs on rented machines, on each cloud. Its profile is made slow, so that a small demand needs several.
func TestRentingARealModel(t *testing.T) {
	t.Parallel()
	if _, err := os.Stat(os.Getenv("LIGHTGBM_ENV")); err != nil || os.Getenv("MOTO_ENV") == "" {
		t.Skip("needs LightGBM and moto: run `.ci/run lightgbm ec2`")
	}
	python, model := filepath.Join(os.Getenv("LIGHTGBM_ENV"), "bin", "python"), filepath.Join(t.TempDir(), "model.txt")
	example, _ := filepath.Abs("../examples/lightgbm")
	train := exec.Command(python, "-B", "-c", lightGBMQuery, model)
	train.Dir, train.Stderr = example, os.Stderr
	var want struct {
		Features int
		Scores   []float64
		Query    json.RawMessage
	}
	if out, err := train.Output(); err != nil || json.Unmarshal(out, &want) != nil || len(want.Scores) == 0 {
		t.Fatalf("training printed %s: %v", out, err)
	}

	for name, rent := range map[string]func(u user, settings string) (renter, func() int){
		"EC2": func(u user, settings string) (renter, func() int) {
			r, proxy := u.startEC2Renter(settings, "--catalog", u.path("catalog.yaml"))
			return r, func() int { return len(proxy.Running()) }
		},
		"simulated": func(u user, settings string) (renter, func() int) {
			cloud := u.start("cloud", "--listen=127.0.0.1:0", "--dir", u.path("ledger"), "--scenario", settings).addr("addr")
			host := u.start("host", "--cloud", cloud, "--pack=4")
			return u.startRenter(settings, "controller", "--cloud", cloud), func() (servers int) {
				for _, line := range host.family() {
					servers += strings.Count(line, "server.py")
				}
				return servers
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			u := newUser(t)
			u.start("certs").succeed()
			u.write("catalog.yaml", fmt.Sprintf(`{name: lightgbm, features: %d, types: [{name: cpu, usd_per_hour: 0.05, boot: 5s, curve: [[10, 50], [100, 500]],
instance_types: [c5.large], start: [%q, %q, %q, --port=0, --per-row]}]}`, want.Features, python, filepath.Join(example, "server.py"), model))
			r, running := rent(u, u.write("shop.yaml", rentedShop))
			r.scale(5, 60, running, func() {
				var got struct{ Outputs []struct{ Data []float64 } }
				u.await("an answer", func() bool {
					reply, err := http.Post("http://"+r.dispatcher.addr("http")+"/v2/models/ranker/infer", "application/json", strings.NewReader(string(want.Query)))
					if err != nil {
						t.Fatal(err)
					}
					defer reply.Body.Close()
					return reply.StatusCode == http.StatusOK && json.NewDecoder(reply.Body).Decode(&got) == nil
				})
				if !slices.Equal(got.Outputs[0].Data, want.Scores) {
					t.Errorf("the scores are %v, and LightGBM's are %v", got.Outputs[0].Data, want.Scores)
				}
			})
			r.releaseAll(running)
		})
	}
}

func TestRentingEndsAWorkerThatCannotServe(t *testing.T) {
	t.Parallel()
	for want, start := range map[string]string{
		"orphaned":      `[/bin/sleep, "600"]`,
		"exit status 3": `[/bin/sh, -c, "exit 3"]`,
		"no such file":  `[/no/such/server]`,
	} {
		t.Run(want, func(t *testing.T) {
			u := newUser(t)
			u.start("certs").succeed()
			catalog := u.write("catalog.yaml", `{name: c, types: [{name: cpu, usd_per_hour: 1, curve: [[10, 1]], start: `+start+`}]}`)
			metadata := ec2proxy.ServeInstance(t, map[string]string{
				"larkspur:machine:i-1": "0 cpu-0", "larkspur:type": "cpu", "larkspur:dispatchers": freeAddr(t),
			})
			if c := u.start("worker", "--ec2-metadata", metadata, "--catalog", catalog, "--orphan-timeout=2s"); c.exit() == 0 || !strings.Contains(c.stderr.String(), want) {
				t.Errorf("it ended with status %d", c.exit())
			}
		})
	}
}
