package e2e

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"
)

func (u user) benchArgs(scenario, listen string, args ...string) []string {
	return append([]string{"bench", scenario, "--json", "--listen", listen, "--credentials", u.path("certs")}, args...)
}

func (u user) hostArgs(bench, name string, args ...string) []string {
	return append([]string{"host", "--bench", bench, "--name", name, "--cores=2", "--always-tls", "--credentials", u.path("certs")}, args...)
}

// startBench starts a bench that waits for hosts, and returns its address.
func (u user) startBench(listen string, deadline time.Duration, args ...string) (*command, string) {
	return u.start(u.benchArgs(u.withDeadlines("testdata/calm.yaml", deadline), listen, args...)...).awaitAddr()
}

func (c *command) awaitAddr() (*command, string) {
	c.awaitText("hosts at")
	return c, regexp.MustCompile(`hosts at (\S+)`).FindStringSubmatch(c.stderr.String())[1]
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
	bench, addr := u.start(u.benchArgs(u.withDeadlines("testdata/steady.yaml", benchDeadline), "127.0.0.1:0",
		"--hosts=4", "--duration=26s", "--outside-faults", u.path("faults"), "--record", u.path("record"))...).awaitAddr()
	rest := u.startHost(addr, "rest")
	controllers := u.startHost(addr, "controllers", "--roles=controller")
	frozen := u.startHost(addr, "frozen", "--roles=dispatcher")
	u.startHost(addr, "awake", "--roles=dispatcher")
	bench.awaitText("queries/s") // its first report, so the run has begun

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

	r := bench.keptOrder(u.path("record"))
	r.expectNoSteadyDelay(t, 60*time.Millisecond)
	r.expectRecovery(t)
	if len(r.Events) != 2 {
		t.Errorf("the events are %+v", r.Events)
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
	r := run{Result: u.start("sim", scenario, "--free-cpu", "--json", "--duration=26s").passed()}
	r.expectNoSteadyDelay(t, 60*time.Millisecond)
	if len(r.Events) != 2 || r.SecondsAtRating < 10 {
		t.Errorf("events %+v, and %v s at the rating", r.Events, r.SecondsAtRating)
	}
}

func TestAHostOutlivesItsBenchAndItsProcessesDont(t *testing.T) {
	u := newUser(t)
	u.start("certs", u.path("certs")).succeed()
	bench, addr := u.startBench(freeAddr(t), longDeadline, "--hosts=1")
	h := u.startHost(addr, "only", "--stay")
	bench.awaitText("rated")
	bench.signal(syscall.SIGKILL)
	u.await("the host to end the run", func() bool { return len(h.family()) == 1 })

	bench, _ = u.startBench(addr, longDeadline, "--hosts=1", "--duration=2s")
	bench.served()
}

func TestAHostWithOtherCredentialsCantJoin(t *testing.T) {
	u := newUser(t)
	u.start("certs", u.path("certs")).succeed()
	u.start("certs", u.path("other")).succeed()
	bench, addr := u.startBench("127.0.0.1:0", longDeadline, "--hosts=2")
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
