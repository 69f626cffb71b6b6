package registrar

import (
	"math/rand/v2"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// stockVerdict returns a reserver's verdict on a stock request of that age.
func (c *cluster) stockVerdict(who int, key uint64, age time.Duration) Verdict {
	a := c.request(who, Request{Key: Key{Hash: key}, Stock: true}, age, 100*ms)
	c.RunFor(150 * ms)
	return a.verdicts[0]
}

func TestAnOldStockRequestWinsOnlyAKeyThatIsKnownToBeNew(t *testing.T) {
	for name, then := range map[string]struct {
		age    time.Duration
		upset  func(*cluster)
		newKey Verdict
	}{
		"70 s":                    {70 * time.Second, func(*cluster) {}, Won},
		"25 minutes":              {25 * time.Minute, func(*cluster) {}, Won},
		"over an hour":            {66 * time.Minute, func(*cluster) {}, Unknown},
		"after a rolling restart": {5 * time.Minute, (*cluster).roll, Won},
		"past the copies":         {Keep, (*cluster).roll, Unknown},
	} {
		c := newCluster(t, 1, 3, 2)
		c.RunFor(time.Second)
		sent := c.Now()
		c.expect(0, 7, Won, ms)
		c.RunFor(then.age)
		then.upset(c)
		if v := c.stockVerdict(1, 7, c.Now()-sent); v == Won {
			t.Errorf("%s: the copy won", name)
		}
		if v := c.stockVerdict(1, 8, c.Now()-sent); v != then.newKey {
			t.Errorf("%s: a new key is %v", name, v)
		}
	}
}

// The gateway has reset a connection, and the caller's library sends its copy again once its own partition has ended.
func TestACopyThatLooksNewIsADuplicateHoweverItsConnectionBroke(t *testing.T) {
	for name, then := range map[string]struct {
		fault func(*cluster)
		want  Verdict
	}{
		"no fault":          {func(*cluster) {}, Duplicate},
		"a lasting cut":     {func(c *cluster) { c.cut(1, c.nodes[0], c.registrars...) }, Duplicate},
		"a kill":            {func(c *cluster) { c.nodes[0].Kill() }, Duplicate},
		"a short pause":     {func(c *cluster) { c.nodes[0].Pause(); c.At(c.Now()+3*time.Second, c.nodes[0].Resume) }, Duplicate},
		"a rolling restart": {func(c *cluster) { c.RunFor(5 * time.Minute); c.roll() }, Duplicate},
	} {
		c := newCluster(t, 1, 3, 2)
		c.expect(1, 7, Won, ms)
		then.fault(c)
		c.RunFor(20 * time.Minute)
		if v := c.stockVerdict(1, 7, LeastCover); v != then.want {
			t.Errorf("after %s it is %v", name, v)
		}
	}
}

func TestATableHasEveryKeyForAsLongAsItSays(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rnd := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		set, ends := newTable(1<<13, rnd), map[Key]uint32{}
		for _, keys := range rapid.SliceOfN(rapid.IntRange(0, 1500), 1, 20).Draw(t, "keys in each step") {
			set.advanceTo(set.now + rnd.Uint32N(uint32(keepTicks)))
			for range keys {
				key := Key{Hash: rnd.Uint64N(20_000)}
				switch isGranted := set.add(key.Hash) == granted; {
				case isGranted && rnd.IntN(4) == 0:
					set.giveBack(key, set.now)
				case isGranted:
					ends[key] = set.now
				}
				if _, wasWon := ends[key]; !wasWon && set.recalls(key) {
					t.Fatalf("key %v was only given back, and is recalled", key)
				}
			}
		}
		for key, end := range ends {
			if time.Duration(set.now-end)*tickLength <= set.retains() && !set.recalls(key) {
				t.Fatalf("key %v was granted in tick %d, and the table is complete from %d", key, end, set.completeFrom)
			}
		}
	})
}
