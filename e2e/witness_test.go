package e2e

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"larkspur/lab/report"
)

// A host freezes and nobody declares it. That breaks promise 2, but the witness must account for what the library did.
func TestTheWitnessSeesAHostFreeze(t *testing.T) {
	u := newUser(t)
	u.start("certs", u.path("certs")).succeed()
	bench, addr := u.startBenchForHosts("testdata/calm.yaml", "127.0.0.1:0", "--hosts=2", "--duration=8s", "--witness-idle=1s")
	u.startHost(addr, "rest", "--roles=cloud,controller,registrar,worker,client")
	frozen := u.startHost(addr, "frozen", "--roles=dispatcher")
	bench.awaitLoad()
	frozen.signalFamily(syscall.SIGSTOP)
	time.Sleep(3 * time.Second)
	frozen.signalFamily(syscall.SIGCONT)

	live := bench.result()
	checked := u.start("check", "--json", bench.record).result()
	w := live.Witness
	if len(w.Hosts) != 2 || w.Over60 < 0.3 || w.IdleBefore.Count == 0 || w.IdleAfter.Count == 0 {
		t.Errorf("the witnesses saw %+v, and on the idle hosts %+v and %+v", w.Echoes, w.IdleBefore, w.IdleAfter)
	}
	if !slices.ContainsFunc(live.Hosts[0].Stalls, func(s report.Stall) bool { return s.MS > 2500 }) {
		t.Errorf("the freeze is not among %+v", live.Hosts[0])
	}
	// Without privileges a witness gets no shield, and then its word doesn't count.
	excused, unexcused := live.Library.WitnessedStall, live.Library.NoCause
	if !w.Hosts[0].Shield.Holds() {
		excused, unexcused = unexcused, excused
	}
	isTimed := runSpan(live).JudgesEach(t, "that the freeze explains every local outcome", time.Second, benchSlack)
	if excused == 0 || isTimed && unexcused > 0 || checked.Library != live.Library {
		t.Errorf("with the shield %q, the library's outcomes were %+v, and in the record %+v", w.Hosts[0].Shield, live.Library, checked.Library)
	}
}
