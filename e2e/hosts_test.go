package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"
)

func (u user) hostArgs(bench, name string, args ...string) []string {
	return append([]string{"host", "--bench", bench, "--name", name, "--cores=2", "--always-tls", "--credentials", u.path("certs")}, args...)
}

// startBenchForHosts starts a bench that waits for hosts, and returns its address.
func (u user) startBenchForHosts(scenario, listen string, args ...string) (bench, string) {
	b := u.startBench(scenario, append([]string{"--listen", listen, "--credentials", u.path("certs")}, args...)...)
	b.awaitText("hosts at")
	return b, regexp.MustCompile(`hosts at (\S+)`).FindStringSubmatch(b.stderr.String())[1]
}

// awaitLoad returns within the first second of a run on hosts. A generator opens its file of rows just before time 0.
func (b bench) awaitLoad() {
	b.Helper()
	b.await("a generator to begin", func() bool {
		rows, _ := filepath.Glob(b.path(".cache/larkspur/hosts/*/larkspur-run-*/*/rows")) // the pattern is well formed
		return len(rows) > 0 || b.ended()
	})
	time.Sleep(time.Second)
}

func (u user) startHost(bench, name string, args ...string) *command {
	return u.start(u.hostArgs(bench, name, args...)...)
}

func TestPromisesHoldThroughFaultsFromOutside(t *testing.T) {
	u := newUser(t)
	u.start("certs", u.path("certs")).succeed()
	var declared strings.Builder
	declare := func(kind, host string, length time.Duration) {
		fmt.Fprintf(&declared, "%s %s @%.3f %v\n", kind, host, float64(time.Now().UnixMilli())/1e3, length)
		if err := os.WriteFile(u.path("faults"), []byte(declared.String()), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if err := os.WriteFile(u.path("faults"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	bench, addr := u.startBenchForHosts(u.withLongDeadlines("testdata/steady.yaml"), "127.0.0.1:0",
		"--hosts=4", "--duration=26s", "--outside-faults", u.path("faults"))
	rest := u.startHost(addr, "rest")
	controllers := u.startHost(addr, "controllers", "--roles=controller")
	frozen := u.startHost(addr, "frozen", "--roles=dispatcher")
	u.startHost(addr, "awake", "--roles=dispatcher")
	bench.awaitLoad()

	declare("kill", "controllers", time.Second)
	controllers.signal(syscall.SIGKILL)
	time.Sleep(time.Second)
	controllers = u.startHost(addr, "controllers", "--roles=controller")
	family := frozen.family() // on a busy host, finding them takes longer than a fault may lag its declaration
	declare("pause", "frozen", 5*time.Second)
	signalAll(family, syscall.SIGSTOP)
	time.Sleep(4 * time.Second)
	signalAll(family, syscall.SIGCONT)
	u.await("the controllers to start again", func() bool { return len(controllers.family()) == 5 }) // with their agent and its witness

	r := bench.judged()
	expectMedianWithin(t, r, 60)
	if len(r.Events) != 2 || r.isTimed && r.SecondsAtRating < 10 {
		t.Errorf("events %+v, and %v s at the rating", r.Events, r.SecondsAtRating)
	}
	for _, h := range []*command{rest, controllers, frozen} {
		h.succeed()
	}
}

// These are the faults of the test above, at the scenario's own short deadline. See playTwice.
func TestPromisesHoldThroughTheSameFaultsInTheSimulator(t *testing.T) {
	u := newUser(t)
	scenario := u.write("faults.yaml", u.readScenario("testdata/steady.yaml")+`events:
  - {at: 1s, kill: {role: controller, count: 3, restart_after: 1s}}
  - {at: 2s, pause: {role: dispatcher, count: 1, for: 4s}}
`)
	r := u.simulate(scenario, "--duration=26s")
	expectMedianWithin(t, r, 60)
	if len(r.Events) != 2 || r.SecondsAtRating < 10 {
		t.Errorf("events %+v, and %v s at the rating", r.Events, r.SecondsAtRating)
	}
}

func TestAHostOutlivesItsBenchAndItsProcessesDont(t *testing.T) {
	u := newUser(t)
	u.start("certs", u.path("certs")).succeed()
	bench, addr := u.startBenchForHosts("testdata/calm.yaml", freeAddr(t), "--hosts=1")
	h := u.startHost(addr, "only", "--stay")
	bench.awaitText("rated")
	bench.signal(syscall.SIGKILL)
	u.await("the host to end the run", func() bool { return len(h.family()) == 1 })

	bench, _ = u.startBenchForHosts("testdata/calm.yaml", addr, "--hosts=1", "--duration=2s")
	bench.judged()
}

func TestAHostWithOtherCredentialsCantJoin(t *testing.T) {
	u := newUser(t)
	u.start("certs", u.path("certs")).succeed()
	u.start("certs", u.path("other")).succeed()
	bench, addr := u.startBenchForHosts("testdata/calm.yaml", "127.0.0.1:0", "--hosts=2")
	u.startHost(addr, "stranger", "--credentials", u.path("other")).awaitText("can't join the bench")
	if strings.Contains(bench.stderr.String(), "joined") {
		t.Error("it joined")
	}
}

func TestAHostJoinsACloudThatWasStartedByHand(t *testing.T) {
	u := newUser(t)
	u.start("certs", u.path("certs")).succeed()
	cloud := u.start("cloud", "--scenario=testdata/calm.yaml", "--listen=127.0.0.1:0", "--dir", u.path("ledger"), "--credentials", u.path("certs"))
	cloud.awaitText(`"addr"`)
	addr := regexp.MustCompile(`"addr":"(.*)"`).FindStringSubmatch(cloud.stdout.String())[1]
	h := u.start("host", "--cloud", addr, "--credentials", u.path("certs"))
	h.awaitText("joined the cloud")
	h.signal(syscall.SIGTERM)
	h.succeed()
}
