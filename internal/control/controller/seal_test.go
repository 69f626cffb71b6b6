package controller

import (
	"path/filepath"
	"testing"
	"time"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/node/checked"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/store"
	"larkspur/internal/serve/uplink"
)

// sealing returns a rig whose controllers have certificates, the function that gives them those again, and a dispatcher's.
func sealing(t *testing.T) (r *rig, certify func(), dispatchers *auth.Credentials) {
	r, dir := newRig(t, 1, settings(100, 3000)), filepath.Join(t.TempDir(), "credentials")
	r.must(auth.Generate(dir))
	controllers, err := auth.Load(dir, node.Controller)
	r.must(err)
	dispatchers, err = auth.Load(dir, node.Dispatcher)
	r.must(err)
	certify = func() {
		for _, c := range r.controllers {
			c.opts.Credentials = controllers
		}
	}
	certify()
	r.await("the first pool", 10*time.Second, r.steady)
	return r, certify, dispatchers
}

func TestADispatchersKeyHaltsAndCutsNothingAfterARestartOrARestore(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"a later version", "another cluster", "a restore"} {
		r, certify, key := sealing(t)
		used, backup := uplink.UsedOf(r.dispatchers[0].snapshot), r.leader().Snapshot()
		used.Version, used.Proof, used.Limits = used.Version+5, "", &uplink.Limits{Budget: new(catalog.Dollar)}
		if kind == "another cluster" {
			used.Cluster = "elsewhere"
		}
		seal, err := key.Seal(store.Encode(used))
		r.must(err)
		used.Proof = " " + seal
		r.killControllers()
		r.restartDispatchers(r.dispatchers)
		if kind == "a restore" {
			start, err := store.Restore(backup, backup, time.Unix(1000, 0))
			r.must(err)
			r.must(r.disks[0].Save(consensus.Refound(3, start.Version.Number, start.Snapshot)))
		}
		r.startControllers()
		certify()
		name := r.dispatchers[0].name
		forger := r.world.Start(node.Peer{Role: node.Dispatcher, Name: name})
		for range 50 {
			for _, addr := range peers {
				checked.SendJSON(forger.Dial(addr, node.Controller, deaf{}), uplink.KindJoin, uplink.Join{Dispatcher: config.Dispatcher{Name: name, Addr: name}, Used: used})
			}
			r.RunFor(100 * time.Millisecond)
		}
		r.expect(!r.halted(), "the claim of %s halted them", kind)
		r.change(edits.Edit{ConfirmRestore: true})
		r.change(edits.Edit{DemandQPS: new(2000.0)})
		r.expect(r.latest().Budget == 100*catalog.Dollar, "the claim cut the budget after %s", kind)
	}
}

func TestASealedVersionHaltsControllersThatLackItsKey(t *testing.T) {
	r, certify, _ := sealing(t)
	r.killControllers()
	clear(r.disks[:])
	r.startControllers()
	certify()
	for _, c := range r.controllers {
		c.opts.Secret = "another"
	}
	r.await("the halt", 10*time.Second, r.halted)
}
