package e2e

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"larkspur/internal/base/telemetry"
	"larkspur/internal/control/admin"
	"larkspur/internal/control/scale"
	"larkspur/internal/control/store"
)

// fullSettings has 1,000 models on `demand auto`, 48 types and 32 classes. Its budget buys few machines, since each is a process.
func fullSettings(eachModel string) string {
	var b strings.Builder
	b.WriteString("name: full\nbudget_usd_per_hour: 12\ndemand_qps: auto\nfirst_demand_qps: 1000\ndispatchers: 1\ncatalog:\n  name: full\n  types:\n")
	for i := range 16 {
		fmt.Fprintf(&b, "    - {name: t%d, usd_per_hour: %d, boot: 1s, memory_gb: 1000, zones: [a, b, c], curve: [[1, 1], [1000, %d]]}\n", i, 1+i, 100-5*i)
	}
	b.WriteString("classes:\n")
	for i := range 32 {
		fmt.Fprintf(&b, "  - {name: c%d, share: 0.03125, deadline: %dms, sizes: [[%d, 1]]}\n", i, 1000+10*i, 10+i)
	}
	b.WriteString("models:\n")
	for i := range 1000 {
		fmt.Fprintf(&b, "  - {name: m%d%s}\n", i, eachModel)
	}
	return b.String()
}

// addLearntLoad gives every model in a backup 15 days of it.
func (u user) addLearntLoad(path string) {
	check := func(err error) {
		if err != nil {
			u.Fatal(err)
		}
	}
	series := func(seconds, bins int64) scale.Series {
		s := scale.Series{First: time.Now().Unix()/seconds - bins}
		for range bins {
			s.Loads = append(s.Loads, 1+rand.Float32())
		}
		return s
	}
	var b admin.Backup
	data, err := os.ReadFile(path)
	check(err)
	check(json.Unmarshal(data, &b))
	s, err := store.Open(b.State)
	check(err)
	s.Learnt = map[string]scale.Memory{}
	for _, m := range s.Settings.Pooled() {
		s.Learnt[store.Stream(&m)] = scale.Memory{Fine: series(5, 3*60*12), Coarse: series(60, 15*24*60)}
	}
	b.State = s.Snapshot()
	b.Format, b.SHA256 = 1, fmt.Sprintf("%x", sha256.Sum256(b.State))
	data, err = json.Marshal(b)
	check(err)
	check(os.WriteFile(path, data, 0o600))
	u.Logf("the state has %d MB", len(b.State)>>20)
}

func TestControllersAtEveryLimitRestartCutAndRestore(t *testing.T) {
	if os.Getenv("LARKSPUR_LIMITS") == "" {
		t.Skip("set LARKSPUR_LIMITS=1 on an idle host: this times a cut, and takes several GB")
	}
	for name, eachModel := range map[string]string{"own": "", "shared": ", memory_gb: 1"} {
		t.Run(name, func(t *testing.T) { user{T: t, home: t.TempDir()}.playAtTheLimits(eachModel) })
	}
}

func (u user) playAtTheLimits(eachModel string) {
	u.start("certs").succeed()
	settings, backup := u.write("full.yaml", fullSettings(eachModel)), u.path("backup")
	peers, admins := []string{freeAddr(u.T), freeAddr(u.T), freeAddr(u.T)}, []string{freeAddr(u.T), freeAddr(u.T), freeAddr(u.T)}
	registrar := u.start("registrar", "--listen=127.0.0.1:0").addr("addr")
	cloud := u.start("cloud", "--listen=127.0.0.1:0", "--settings", settings, "--dir", u.path("cloud"))
	u.start("host", "--cloud", cloud.addr("addr"))
	controllers := make([]*command, len(peers))
	folder := func(i int) string { return u.path(fmt.Sprint("c", i)) }
	start := func(i int) {
		controllers[i] = u.start("controller", "--controllers", strings.Join(peers, ","), fmt.Sprint("--index=", i), "--dir", folder(i), "--admin", admins[i],
			"--new-cluster", "--settings", settings, "--registrars", registrar, "--cloud", cloud.addr("addr"))
	}
	kill := func(i int) {
		controllers[i].signal(syscall.SIGKILL)
		controllers[i].exit()
		if usage, known := controllers[i].cmd.ProcessState.SysUsage().(*syscall.Rusage); known {
			u.Logf("controller %d had at most %d MB", i, usage.Maxrss>>10)
		}
	}
	all := func(do func(int)) {
		for i := range controllers {
			do(i)
		}
	}
	timed := func(what string, do func()) time.Duration {
		began := time.Now()
		do()
		u.Logf("%s took %.1f s", what, time.Since(began).Seconds())
		return time.Since(began)
	}
	all(start)
	r := renter{u, strings.Join(admins, ","), u.start("dispatcher", "--controllers", strings.Join(peers, ","), "--listen=127.0.0.1:0", "--zone=a")}
	budget := 12.0
	awaitPool := func() {
		r.awaitStatus("a pool within the budget", func(s telemetry.Status, sum telemetry.Type) bool {
			return s.BudgetUSD == budget && !s.CutPending && sum.Serving > 0
		})
	}
	cut := func() {
		budget--
		if timed("a cut", func() { r.operate("budget", fmt.Sprint(budget)).succeed() }) > 10*time.Second {
			u.Error("that is over 10 s")
		}
		timed("meeting it", awaitPool)
	}
	restore := func() {
		all(kill)
		u.start("restore", "--force", "--dir", folder(0), backup).succeed()
		all(start)
		awaitPool()
	}
	timed("the founding", awaitPool)
	r.operate("backup", backup).succeed()
	u.addLearntLoad(backup)
	timed("the restore of the learnt load", restore)
	timed("a backup", func() { r.operate("backup", backup).succeed() })
	all(func(i int) {
		kill(i)
		timed("a restart", func() {
			start(i)
			u.await("its recovery", func() bool { return u.start("members", "--admin", admins[i]).exit() == 0 })
		})
		cut()
	})
	timed("a restore", restore)
	cut()
}
