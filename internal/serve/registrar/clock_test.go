package registrar

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

// The second restart finds blocks from before and after the step.
func TestNoStepOfTheClocksCostsRegistrarsTheirIDs(t *testing.T) {
	for _, step := range []time.Duration{2 * time.Hour, -2 * time.Hour} {
		for _, before := range []time.Duration{0, time.Second} {
			c := newClusterToday(t, 1, 3, 2)
			c.expect(0, 7, Won, ms)
			c.RunFor(time.Second)
			c.setClocks(step, c.registrars...)
			c.RunFor(before)
			for key := range uint64(2) {
				c.restartAll()
				c.expect(1, 7, Duplicate, ms)
				c.expect(1, 10+key, Won, ms)
			}
		}
	}
}

func TestRegistrarsThatRestartWithTheirClocksAheadKeepTheirIdentities(t *testing.T) {
	c := newClusterToday(t, 1, 3, 1)
	c.setClocks(10*time.Second, c.registrars[:2]...)
	c.restart(0)
	c.restart(1)
	c.RunFor(LookBack + time.Second)
	c.expect(0, 7, Won, ms)
}

func TestAClockThatIsSetBackHidesNoOldFolder(t *testing.T) {
	c := newClusterToday(t, 1, 3, 1)
	old := c.disks[0].copy()
	c.RunFor(2 * copiedAfter)
	c.registrars[1].Kill()
	c.disks[0] = old
	c.setClocks(-time.Minute, c.registrars[0])
	c.restart(0)
	c.expectWait(2 * LookBack)
}

// Its earlier grants were settled at a later time, by the wall clock, than it got its last.
func TestAClockThatIsSetBackFreesNoIDOfAPausedGateway(t *testing.T) {
	c := newClusterToday(t, 1, 3, 2)
	c.answer(0, 6)
	c.RunFor(2 * settleSpan)
	c.setClocks(-time.Hour, c.registrars...)
	c.answer(0, 7)
	c.nodes[0].Pause()
	c.restartAll()
	c.outwait()
	c.expect(1, 7, Duplicate, ms)
}

func TestAKeyFromTheDiskAgesInAnOutageOnlyIfAPeerHasTimedThat(t *testing.T) {
	for _, tc := range []struct {
		stopped int
		down    time.Duration
		want    Verdict
	}{{2, Keep - time.Minute, Used}, {2, Keep, Won}, {3, Keep, Duplicate}} {
		c := newClusterToday(t, 1, 3, 1)
		c.winWithout(2)
		c.RunFor(ms) // the registrars see its connections close, or they would keep its key for good
		for _, n := range c.registrars[:tc.stopped] {
			n.Kill()
		}
		c.RunFor(tc.down)
		late := c.joinAs("late")
		for i := range tc.stopped {
			c.restart(i)
		}
		c.RunFor(2 * LookBack)
		c.busy()
		c.expect(late, 7, tc.want, ms)
	}
}

// Earlier releases go by the header's times.
func TestABlockHasTheWallClockInItsHeaderAndTheFoldersBesideIt(t *testing.T) {
	const century = 100 * 365 * 24 * time.Hour
	times, lags := rapid.Int64Range(1, int64(century)), rapid.Int64Range(-century.Milliseconds(), century.Milliseconds())
	rapid.Check(t, func(t *rapid.T) {
		k := block{
			stamp: time.Duration(times.Draw(t, "stamp")), lag: time.Duration(lags.Draw(t, "lag")) * ms,
			follows: time.Duration(times.Draw(t, "follows")), followsLag: time.Duration(lags.Draw(t, "its lag")) * ms,
		}
		b := k.encode(nil)
		got, _ := readBlock(b)
		if got.stamp != k.stamp || got.follows != k.follows || got.lag != k.lag || len(got.changes) > 0 {
			t.Errorf("it is read as %+v", got)
		}
		if readTime(b[12:]) != k.stamp+k.lag || readTime(b[20:]) != k.follows+k.followsLag {
			t.Errorf("the header is %x", b[:blockHeader])
		}
	})
}
