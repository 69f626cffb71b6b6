package cloud

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/provider"
	"larkspur/lab/virtual"
)

// lab is a cloud, its launcher and one client.
type lab struct {
	*testing.T
	world  *virtual.World
	node   *virtual.Node
	cloud  *Cloud
	store  flaky
	client *provider.Client
	habits *Habits
	tokens int
	calls  []string // of the launcher
}

type flaky struct {
	Memory
	full bool
}

func (f *flaky) Append(entries []Entry, confirm func() error) error {
	if f.full {
		return errors.New("disk full")
	}
	return f.Memory.Append(entries, confirm)
}

func always() error { return nil }

func (l *lab) log(what, name string) {
	l.calls = append(l.calls, fmt.Sprintf("%v %s %s", l.world.Now().Round(time.Second), what, name))
}
func (l *lab) Start(m Machine)                   { l.log("start", m.Name) }
func (l *lab) Warn(name string, _ time.Duration) { l.log("warn", name) }
func (l *lab) Kill(name string)                  { l.log("kill", name) }

func newLab(t *testing.T) *lab { return newLabWith(t, nil) }

func newLabWith(t *testing.T, habits *Habits) *lab {
	l := &lab{T: t, world: virtual.NewWorld(1), habits: habits}
	l.client = provider.NewClient(l.world.Start(node.Peer{Role: node.Controller, Name: "c"}), "cloud")
	l.restart()
	return l
}

func (l *lab) restart() {
	if l.node != nil {
		l.node.Kill()
		l.world.RunFor(time.Millisecond)
	}
	l.node = l.world.Start(node.Peer{Role: node.Cloud, Name: "cloud"})
	var err error
	l.cloud, err = New(l.node, Options{
		Listen: "cloud", Store: &l.store, Launcher: l, Clock: l.world.Now, Habits: l.habits,
		Catalog: catalog.Catalog{Types: []catalog.Type{{Name: "box", Price: 5, MaxCount: 3, Boot: 30 * time.Second}, {Name: "plenty", Price: 5}}},
	})
	l.equal(err, nil)
}

func (l *lab) equal(got, want any) {
	l.Helper()
	if !reflect.DeepEqual(got, want) {
		l.Fatalf("got %v, want %v", got, want)
	}
}

// request returns a request for boxes, under a new token and version.
func (l *lab) request(names ...string) provider.Request {
	l.tokens++
	r := provider.Request{Token: fmt.Sprint(l.tokens), Version: uint64(l.tokens), Type: "box", MaxPrice: 5}
	for _, name := range names {
		r.Machines = append(r.Machines, provider.Machine{Name: name})
	}
	return r
}

func (l *lab) launch(r provider.Request) (got provider.Outcome, err error) {
	l.client.Launch(r, node.Never, func(o provider.Outcome, e error) { got, err = o, e })
	l.world.RunFor(10 * time.Millisecond)
	return got, err
}

func (l *lab) mustLaunch(r provider.Request) provider.Outcome {
	l.Helper()
	got, err := l.launch(r)
	l.equal(err, nil)
	return got
}

func (l *lab) rent(names ...string) (provider.Outcome, error) { return l.launch(l.request(names...)) }

func (l *lab) mustRent(names ...string) provider.Outcome { return l.mustLaunch(l.request(names...)) }

func (l *lab) release(ids ...string) (err error) {
	l.client.Release(ids, func(_ []string, e error) { err = e })
	l.world.RunFor(10 * time.Millisecond)
	return err
}

func (l *lab) list() (got provider.Page) {
	l.client.List("", func(r provider.Page, err error) { got = r; l.equal(err, nil) })
	l.world.RunFor(10 * time.Millisecond)
	return got
}

func TestBootsAndReclaimsSurviveARestart(t *testing.T) {
	l := newLab(t)
	l.mustRent("a")
	l.mustRent("b")
	_, err := l.cloud.Reclaim(Reclaim{Type: "box", Share: 1, Notice: time.Minute})
	l.equal(err, nil)
	l.world.Run(10 * time.Second)
	l.restart()
	l.world.Run(2 * time.Minute)
	l.equal(l.calls, []string{"0s start a", "0s warn a", "10s warn a", "30s start b", "30s warn b", "1m0s kill a", "1m0s kill b"})
}

func TestANameIsRentedOnlyOnce(t *testing.T) {
	l := newLab(t)
	l.equal(l.mustRent("a", "a").Refusal, provider.ErrInvalid)
	l.restart()
	l.equal(l.mustRent("a").Instances[0].Ended, false)
	l.equal(l.release("a", "a", "unknown"), nil)
	l.equal(l.mustRent("a").Instances[0].Ended, true)
	l.equal(l.calls, []string{"0s start a", "0s kill a"})
}

func TestRefusals(t *testing.T) {
	l := newLab(t)
	got := l.mustRent("a", "b", "c", "d")
	l.equal([]any{len(got.Instances), got.Refusal}, []any{3, provider.ErrQuota})
	_, err := l.cloud.Reclaim(Reclaim{Type: "box", Notice: time.Minute, SoldOutFor: 10 * time.Second})
	l.equal(err, nil)
	soldOut := l.request("d")
	l.equal(l.mustLaunch(soldOut).Refusal, provider.ErrSoldOut)
	l.equal(l.list().Terms.SoldOut, []string{"box"})
	l.world.Run(20 * time.Second)
	l.equal(l.mustRent("d").Refusal, provider.ErrQuota) // the warned one still counts
	l.world.Run(2 * time.Minute)
	l.restart()
	l.equal(l.mustLaunch(soldOut).Refusal, provider.ErrSoldOut) // final, though there is room by now
	l.equal(l.cloud.SetPrice("box", 6), nil)
	l.equal(l.mustRent("d").Refusal, provider.ErrPrice)
	l.equal(l.list().Instances[0].MaxPrice, catalog.Money(5))
}

func TestOnlyACloudWithoutHabitsWithdrawsAndExpires(t *testing.T) {
	for _, habits := range []*Habits{nil, {}} {
		l := newLabWith(t, habits)
		l.list()
		withdrawn := l.request("a")
		l.client.Withdraw(withdrawn, func(provider.Outcome, error) {})
		l.client.Launch(l.request("b"), 0, func(provider.Outcome, error) {})
		l.mustLaunch(withdrawn)
		l.equal(len(l.cloud.live), map[bool]int{true: 2}[habits != nil])
	}
}

func TestNothingHappensUnlessItIsWritten(t *testing.T) {
	l := newLab(t)
	l.store.full = true
	_, err := l.rent("a")
	l.equal(err, ErrLedger)
	l.equal(len(l.calls)+len(l.cloud.Ledger()), 0)
}

func TestAFrozenCloudGivesNoReply(t *testing.T) {
	l := newLab(t)
	l.list()
	l.node.Pause()
	var got error
	l.client.Release(nil, func(_ []string, err error) { got = err })
	l.world.RunFor(3 * time.Second)
	l.equal(got, provider.ErrNoReply)
}

func TestOnlyControllersMayCall(t *testing.T) {
	l := newLab(t)
	l.client = provider.NewClient(l.world.Start(node.Peer{Role: node.Worker, Name: "w"}), "cloud")
	_, err := l.rent("a")
	l.equal(err, provider.ErrNoReply)
}

func TestFileDropsATornLineAndRefusesOtherDamage(t *testing.T) {
	l, dir := &lab{T: t}, t.TempDir()
	const whole = `{"format":1,"entries":[{"event":"rent","name":"a"}]}` + "\n"
	write := func(text string) { l.equal(os.WriteFile(filepath.Join(dir, ledgerFile), []byte(text), 0o600), nil) }
	write(whole + `{"format":1,"entries":[{"event":"rent","name":"a very long name that was never fini`)
	f, err := OpenFile(dir)
	l.equal(err, nil)
	_, err = f.Load()
	l.equal(err, nil)
	l.equal(f.Append([]Entry{{Event: Released, Name: "a"}}, always), nil)
	entries, err := ReadLedger(dir)
	l.equal(err, nil)
	l.equal(entries, []Entry{{Event: Rented, Name: "a"}, {Event: Released, Name: "a"}})

	_, err = OpenFile(dir)
	l.equal(strings.Contains(fmt.Sprint(err), "in use"), true)
	l.equal(f.Close(), nil)
	for text, cause := range map[string]string{whole + "junk\n" + whole: "ledger.jsonl:2", `{"format":3}` + "\n": "format 3"} {
		write(text)
		_, err = ReadLedger(dir)
		l.equal(strings.Contains(fmt.Sprint(err), cause), true)
	}
}
