package registrar

import (
	"testing"
	"time"
)

// The copy is sent at the end of the Window, and waits for Cover where no one sees it. Its age counts only from then.
func TestNoCopyWinsAfterAWaitUnseenAndAnyWaitThatIsSeen(t *testing.T) {
	for name, upset := range map[string]func(*cluster){
		"no restart":        func(*cluster) {},
		"a rolling restart": (*cluster).roll,
		"a restart without a copy": func(c *cluster) {
			c.restart(0)
			c.cut(2, c.registrars[0], c.registrars[1])
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 3, 2)
			seen := c.Now() + Window + Cover
			c.winWithout(2)
			upset(c)
			c.Run(seen)
			for key := uint64(8); c.Now() < seen+Recent; key++ {
				age := c.Now() - seen
				if c.verdictOn(7, age) == Won {
					t.Fatalf("the copy won at an age of %v", age)
				}
				if v := c.verdictOn(key, age); v != Won && age < time.Minute-time.Second/2 {
					t.Fatalf("a new query that may be %v old is %v", age, v)
				}
			}
		})
	}
}

// The copy waits for Cover where no one sees it, across a loss, and then for over a minute on a connection.
func TestAStockCopyThatIsOverAMinuteOldHasItsCoverAfterALoss(t *testing.T) {
	c := newCluster(t, 1, 3, 2)
	seen := c.Now() + Window + Cover
	c.winWithout(2)
	for i := range c.registrars {
		c.restart(i)
	}
	c.Run(seen + time.Minute)
	for key := uint64(8); c.Now() < seen+MaxProvedAge-time.Second; key++ {
		age := c.Now() - seen
		if again, later := c.stockVerdict(1, 7, age), c.stockVerdict(1, key, age-time.Second); again == Won || later != Won {
			t.Fatalf("at an age of %v the copy is %v, and a request from a second later is %v", age, again, later)
		}
	}
}

// The registrars are busy, and so drop the key as soon as they may. The copy is then refused for its age alone.
func TestNoCopyWinsAsItsKeyExpires(t *testing.T) {
	for name, upset := range map[string]func(*cluster){"no restart": func(*cluster) {}, "a rolling restart": (*cluster).roll, "a restart of all": (*cluster).restartAll} {
		c := newDiskCluster(t, 1, 3, 2)
		expiry := c.Now() + Keep
		seen := expiry - MaxProvedAge
		c.winWithout(2)
		c.RunFor(ms) // the registrars see the winner's connections close, or they would keep its key for good
		upset(c)
		c.Run(expiry - 3*time.Second)
		for c.Now() < expiry+lingers+3*time.Second {
			c.busy()
			if c.stockVerdict(1, 7, c.Now()-seen) == Won || c.verdictOn(7, c.Now()-seen) == Won {
				t.Fatalf("after %s, the copy won %v after the key's expiry", name, c.Now()-expiry)
			}
		}
		c.expect(1, 7, Won, ms)
	}
}
