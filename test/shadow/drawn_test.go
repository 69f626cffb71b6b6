package shadow_test

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/input"
	"larkspur/internal/base/node"
	"larkspur/internal/base/tensor"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/settings"
	"larkspur/internal/control/store"
	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/worker"
	"larkspur/internal/serve/worker/oipbackend"
	"larkspur/lab/long"
	"larkspur/lab/mockmodel"
	"larkspur/lab/virtual/bubble"
)

var (
	seeds     = flag.Uint64("seeds", 40, "how many clusters to draw")
	firstSeed = flag.Uint64("first-seed", 0, "the first seed")
)

// Each seed draws the versions of two models, what is declared of them, the workers' flags, and then a history of files, commands, restarts and restores,
// under bursts of queries by every protocol. The workers and their probes are the real ones. A seed fixes all that is drawn, but not the
// order in which goroutines run. See journal/drawing-wrong-answers.md.
func TestEveryAnswerIsThatOfTheVersionWhichItNames(t *testing.T) {
	long.Test(t)
	t.Parallel()
	seen := &tally{counts: map[string]int{}}
	t.Cleanup(func() {
		t.Log(seen.counts)
		for _, what := range []string{"answers of 1 stages", "answers of 2 stages", "fallbacks", "merged calls", "copies", "apply", "rollout", "rollback", "restore", "strangers"} {
			if *seeds >= 40 && seen.counts[what] < int(*seeds)/8 {
				t.Errorf("it had only %d of %q, so it shows little", seen.counts[what], what)
			}
		}
	})
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			bubble.TestProcesses(t, func(t *testing.T) {
				s := openShop(t, seed, seen)
				for i := 0; i < 20 && !t.Failed(); i++ {
					s.sendBursts()
					pick(s.draw, s.applyFile, s.applyFile, s.applyFile, s.applyFile, s.rollOut, s.rollOut, s.rollOut, s.rollBack, s.rollBack, s.retire, s.restore, s.restore, s.replaceWorker, s.addStranger)()
				}
				for _, v := range s.versions {
					seen.add("copies", int(s.counted(v.id()).Shadow.Answered))
				}
			})
		})
	}
}

// tally counts what all the seeds have reached.
type tally struct {
	mu     sync.Mutex
	counts map[string]int
}

func (t *tally) add(what string, n int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.counts[what] += n
}

const (
	drawnDeadline = 200 * time.Millisecond
	best          = 5 // of each pipeline's second stage
)

var (
	modelNames   = []string{"search", "light"}
	versionNames = []string{"1", "2", "3", "4", "5", "6"}
)

// shop is one seed's cluster. The pipeline listed takes the models' own tensors, and ranked takes ranking queries.
type shop struct {
	*cluster
	draw       *rand.Rand
	seen       *tally
	versions   map[string]*version // by NAME/VERSION
	hasHistory bool                // some of those take one, and most callers send it

	// Machines are shared if sharedURL is set. They all have its settings, and the sharedFlags.
	sharedURL   string
	sharedFlags oipbackend.Names
	machines    []*machine
	urls        map[*version]string // of the versions that have servers of their own

	inFile   map[string]string // each model's entry in the latest file
	revision int
	backups  [][]byte

	stock   []sender
	byGo    func(*query) (*oip.Response, error)
	queries int
}

// machine is a worker that can be started again.
type machine struct {
	node  *bubble.Node
	start func() *bubble.Node
}

func (s *shop) note(what string) { s.seen.add(what, 1) }

func openShop(t *testing.T, seed uint64, seen *tally) *shop {
	draw := rand.New(rand.NewPCG(seed, 68))
	s := &shop{draw: draw, seen: seen, versions: map[string]*version{}, urls: map[*version]string{}, inFile: map[string]string{}}
	shares, hasWildcard := seed%2 == 0, oneIn(draw, 3)
	declaresInputs := !oneIn(draw, 3)
	s.hasHistory, s.sharedFlags.Order = oneIn(draw, 4), pick(draw, "", drawOrder(draw), drawOrder(draw))
	all := &server{versions: map[string]*version{}, saw: s.sawCall}
	for _, model := range modelNames {
		for _, name := range versionNames {
			v := drawVersion(draw, model, name, declaresInputs, s.hasHistory)
			if shares {
				v.flags = s.sharedFlags
			}
			if shares && hasWildcard && v.perRow == nil && !v.fitsAWildcard() {
				v.perRow = new("")
			}
			s.versions[v.id()], all.versions[model+"-"+name] = v, v
			t.Logf("%s%s: %+v", v.id(), v.keys(), *v)
		}
	}
	if shares {
		s.sharedURL = mockmodel.Serve(t, all).URL + "/v2/models/{model}-{version}" + map[bool]string{true: "?per_row=*"}[hasWildcard]
	}
	for _, model := range modelNames {
		s.inFile[model] = s.entry(s.versions[model+"/1"], "'1'", nil)
	}
	s.cluster = found(t, s.file())
	s.mu.Lock()
	s.hidesMeasures = true
	s.mu.Unlock()
	for seat := 0; shares && seat < 2; seat++ {
		s.addShared(seat)
	}
	for _, model := range modelNames {
		s.run(s.versions[model+"/1"])
	}
	time.Sleep(3 * time.Second)
	s.backUp()
	s.stock, s.byGo = []sender{s.byREST(), s.byGRPC()}, s.byGoClient()
	return s
}

// sawCall counts the calls that hold several queries, whose numbers are in their second features.
func (s *shop) sawCall(r *oip.Request) {
	if t := tensor.Find(r.Inputs, "features"); t != nil && t.Len() > 2 && t.Number(1) >= firstID && t.Number(1) != t.Number(t.Len()-1) {
		s.note("merged calls")
	}
}

var box = catalog.Type{Name: "box", Price: catalog.Dollar, Slots: 1, Curve: catalog.Curve{{Products: 1, Time: 15 * time.Millisecond}, {Products: 61, Time: 30 * time.Millisecond}}}

func (s *shop) addMachine(seat int, serve func(node.Env, worker.Options)) {
	s.workers++
	name := fmt.Sprint("w", s.workers)
	m := &machine{start: func() *bubble.Node {
		return s.start(node.Worker, name, func(n *bubble.Node) {
			serve(bubble.Threaded{Node: n}, worker.Options{Seat: seat, Own: true, Membership: config.Membership{Dispatchers: s.dispatchers}})
		})
	}}
	m.node, s.machines = m.start(), append(s.machines, m)
}

var trial = oipbackend.Trial{Features: make([]float64, 2)}

func (s *shop) addShared(seat int) {
	t := box
	t.MemoryGB, t.ModelURL = 16, s.sharedURL
	s.addMachine(seat, func(env node.Env, o worker.Options) {
		stop := oipbackend.Share(env, oipbackend.Sharing{
			Type: &t, Names: s.sharedFlags, Log: io.Discard, Worker: o, Failed: func(err error) { s.t.Error(err) },
			Trial: func(*oipbackend.Model) (oipbackend.Trial, error) { return trial, nil },
		}).Stop
		s.stopAtTheEnd(env, stop)
	})
}

// stopAtTheEnd ends a worker's goroutines, which would otherwise go on polling its server.
func (s *shop) stopAtTheEnd(env node.Env, stop func(done func())) {
	s.t.Cleanup(func() { env.Post(func() { stop(func() {}) }) })
}

// run starts a version's own workers, unless it has them or machines are shared.
func (s *shop) run(v *version) {
	if s.sharedURL != "" || s.urls[v] != "" {
		return
	}
	s.urls[v] = mockmodel.Serve(s.t, &server{map[string]*version{v.model: v}, oneIn(s.draw, 2), s.sawCall}).URL + "/v2/models/" + v.model + "?" + v.settings()
	for range 1 + s.draw.IntN(2) {
		s.addWorker(v, v.flags)
	}
}

// addWorker reports false if the worker doesn't start, for want of a sample_file.
func (s *shop) addWorker(v *version, flags oipbackend.Names) bool {
	flags.Version = v.name
	model, err := oipbackend.Connect(s.t.Context(), s.urls[v], flags)
	if err != nil && !v.takesRankingQueries() && !v.declaresInputs {
		return false
	}
	s.must(err)
	s.t.Cleanup(model.Close)
	s.addMachine(s.draw.IntN(2), func(env node.Env, o worker.Options) {
		s.stopAtTheEnd(env, oipbackend.Serve(env, model, new(box), trial, o).Stop)
	})
	return true
}

// addStranger runs for a while one more worker of a version that serves, with flags that would give other scores.
func (s *shop) addStranger() {
	for _, model := range modelNames {
		var v *version
		on(s.leaderNode, func() {
			if saved := s.leader.Config().Settings.Model(model).Heaviest(); len(saved.Configs) > 0 {
				v = s.versions[model+"/"+saved.Version]
			}
		})
		if s.urls[v] == "" || !v.takesRankingQueries() || (v.declaresInputs && len(v.outputs) == 1) {
			continue
		}
		flags := v.flags
		if len(v.outputs) > 1 {
			flags.Scores = v.outputs[1-slices.Index(v.outputs, v.ranksBy(&query{isRanking: true}))]
		} else {
			flags.Order = drawOrder(s.draw)
		}
		if flags != v.flags && s.addWorker(v, flags) {
			s.t.Logf("a stranger of %s: %+v", v.id(), flags)
			s.note("strangers")
			last := len(s.machines) - 1
			defer kill(s.machines[last].node)
			s.machines = s.machines[:last]
		}
	}
	s.sendBursts()
}

// entry returns a model's keys in a file that gives the shoppers to those versions. The first has most, and other may be nil.
func (s *shop) entry(v *version, weights string, other *version, otherKeys ...string) string {
	keys := fmt.Sprintf("{name: %s, version: %s, demand_qps: 10, %s", v.model, weights, pick(s.draw, "canary: 0", "canary: 0", "canary: 0.5, bake: 1s"))
	if s.sharedURL != "" {
		keys += ", memory_gb: 1" + v.keys()
	}
	if other == nil {
		return keys + "}"
	}
	own := strings.Join(otherKeys, "")
	if s.sharedURL != "" {
		own += other.keys()
	}
	if s.sharedURL != "" && other.keys() == "" && v.keys() != "" { // or it would have the model's
		own += ", per_row: []"
	}
	if own == "" {
		return keys + "}"
	}
	return fmt.Sprintf("%s, versions: [{name: '%s'%s}]}", keys, other.name, own)
}

func (s *shop) file() input.File {
	memory := map[bool]string{true: ", memory_gb: 16"}[s.sharedURL != ""]
	stages := fmt.Sprintf("demand_qps: 10, stages: [{model: light}, {model: search, best: %d}]", best)
	return input.Bytes("shop.yaml", fmt.Appendf(nil, `
name: shop
revision: %d
budget_usd_per_hour: 100
classes: [{name: only, share: 1, deadline: %v, sizes: [[20, 1]]}]
catalog: {name: test, real: true, features: 2, types: [{name: box, usd_per_hour: 1, curve: [[1, 15], [61, 30]]%s}]}
models: [%s, %s]
pipelines:
  - {name: listed, per_row: [products, features], per_query: [shopper, history], fallback: light, %s}
  - {name: ranked, %[6]s}
`, s.revision, drawnDeadline, memory, s.inFile["search"], s.inFile["light"], stages))
}

// operate makes a change, which may be refused, and reports whether it was saved.
func (s *shop) operate(kind, detail string, e edits.Edit) bool {
	err := s.try(e)
	s.t.Log(kind, detail, err)
	if err == nil {
		s.note(kind)
	}
	if oneIn(s.draw, 4) {
		s.backUp()
	}
	return err == nil
}

func (s *shop) backUp() {
	on(s.leaderNode, func() { s.backups = append(s.backups, s.leader.Snapshot()) })
}

func (s *shop) drawnVersion(model string) *version {
	return s.versions[model+"/"+pick(s.draw, versionNames...)]
}

func (s *shop) drawnModel() string { return pick(s.draw, "search", "search", "light") }

// applyFile names a version, perhaps with another beside it as an arm or a shadow.
func (s *shop) applyFile() {
	model := s.drawnModel()
	v, other, was := s.drawnVersion(model), s.drawnVersion(model), s.inFile[model]
	switch named := "'" + v.name + "'"; {
	case v == other || oneIn(s.draw, 2):
		s.inFile[model], other = s.entry(v, named, nil), v
	case s.sharedURL == "" && oneIn(s.draw, 2):
		s.inFile[model] = s.entry(v, named, other, ", shadow: 1")
	default:
		s.inFile[model] = s.entry(v, fmt.Sprintf("{%s: 0.6, '%s': 0.4}", named, other.name), other)
	}
	s.revision += s.draw.IntN(2)
	m, err := settings.ReadManifest(s.file())
	s.must(err)
	if s.operate("apply", s.inFile[model], edits.Edit{Apply: &edits.ApplyEdit{File: m, Overwrite: pick(s.draw, nil, []string{"models"}, []string{"models"})}}) {
		s.run(v)
		s.run(other)
	} else {
		s.inFile[model] = was
	}
}

// rollOut names a version by a command, which gives it no settings. A new one then has those in the shared URL, so they must be true of it.
func (s *shop) rollOut() {
	v := s.drawnVersion(s.drawnModel())
	if strings.Contains(s.sharedURL, "per_row") && !v.fitsAWildcard() {
		return
	}
	e := &edits.RolloutEdit{ModelID: catalog.ParseModelID(v.id()), Weight: config.WholeWeight / pick(s.draw, 1, 1, 2)}
	if s.operate("rollout", fmt.Sprint(v.id(), " to ", e.Weight), edits.Edit{Rollout: e}) {
		s.run(v)
	}
}

func (s *shop) rollBack() {
	e := &edits.RollbackEdit{Model: s.drawnModel(), Now: oneIn(s.draw, 2)}
	s.operate("rollback", e.Model, edits.Edit{Rollback: e})
}

func (s *shop) retire() {
	id := s.drawnVersion(s.drawnModel()).id()
	s.operate("retire", id, edits.Edit{Retire: id})
}

// restore loses the controller's folder, and starts it from some earlier backup.
func (s *shop) restore() {
	kill(s.leaderNode)
	disk, which := new(consensus.MemoryDisk), s.draw.IntN(len(s.backups))
	empty, _, err := store.Replay(new(consensus.State))
	s.must(err)
	start, err := store.Restore(s.backups[which], empty, time.Now())
	s.must(err)
	if oneIn(s.draw, 2) {
		s.must(start.Confirm())
	}
	s.must(disk.Save(consensus.Refound(1, start.Version.Number, start.Snapshot)))
	s.t.Log("restore", which)
	s.note("restore")
	s.startController(disk)
	s.sendBursts()
}

// replaceWorker kills a worker in the midst of a burst, and starts it again.
func (s *shop) replaceWorker() {
	m := pick(s.draw, s.machines...)
	s.t.Log("kill", m.node.Self().Name)
	time.AfterFunc(3*time.Millisecond, m.node.Stop)
	s.sendBursts()
	m.node = m.start()
}

// sendBursts sends queries for a few seconds. Those of a burst come together, and are mostly alike, so that they can share calls.
func (s *shop) sendBursts() {
	var all sync.WaitGroup
	for range 10 {
		callee, length := pick(s.draw, "search", "search", "light", "ranker", "listed", "ranked"), pick(s.draw, 1, 1, 1, 2, 5, 12, 40, 70)
		for range map[bool]int{true: 2, false: 6}[length > box.Curve.Max()] {
			q, send := s.drawQuery(callee, length), pick(s.draw, s.stock...)
			all.Go(func() {
				var r *oip.Response
				var err error
				if q.byGo {
					r, err = s.byGo(q)
				} else {
					r, err = send(q.Request)
				}
				if wrong := s.judge(q, r, err); wrong != nil {
					s.t.Errorf("%s for %s/%s (top %d, ranking %v, Go %v) with %.300s: %.900v", q.ID, q.Model, q.Version, q.Top, q.isRanking, q.byGo, show(q.Inputs), wrong)
				}
			})
		}
		time.Sleep(400 * time.Millisecond)
	}
	all.Wait()
}
