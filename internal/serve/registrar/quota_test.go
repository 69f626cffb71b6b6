package registrar

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestNoSendersTakeMoreKeysThanFitAndNoneLessThanItsShare(t *testing.T) {
	const maxKeys = 20_000
	rapid.Check(t, func(t *rapid.T) {
		q, share := newQuota(RoomOf(maxKeys), maxKeys), rapid.Float64Range(0.11, 1).Draw(t, "share")
		q.divide(shares{1, map[uint32]float64{1: share, 2: 1 - share, 3: 0}})
		taken := 0
		for range int(Keep / time.Minute) {
			flooder := rapid.Uint32Range(2, 5).Draw(t, "flooder, or 5 for none")
			for range 60 {
				for flooder != 5 && q.take(flooder) {
					taken++
				}
				for range int(share * q.rate) {
					taken++
					if !q.take(1) {
						t.Fatal("a tenant within its share was refused")
					}
				}
				q.refill(time.Second)
			}
		}
		if taken > (steadyPart+burstPart)*maxKeys {
			t.Fatalf("%d keys were taken", taken)
		}
	})
}

func TestAFloodTakesNoOtherSendersRoomEvenThroughARollingRestart(t *testing.T) {
	for name, of := range map[string]map[uint32]float64{"tenants": {1: 1, 2: 0}, "no tenants": nil} {
		c := newCluster(t, 1, 3, 0)
		c.maxKeys = 100_000
		for i, r := range c.registrars {
			r.Kill()
			c.start(i, true)
		}
		c.joinAs("only")
		c.reservers[0].shares = shares{1, of}
		c.RunFor(time.Second)
		ask := func(sender uint32) *asked {
			return c.request(0, Request{Key: Key{Hash: c.nodes[0].Rand().Uint64()}, Sender: sender}, 0, 100*ms)
		}
		for step := range int((Keep + time.Minute) / (10 * time.Second)) {
			if step%30 == 10 {
				c.restart(step / 30 % 3)
			}
			var flood *asked
			for range 1000 + 5000*int(flag(step == 0)) {
				flood = ask(2)
			}
			light := ask(1)
			c.RunFor(10 * time.Second)
			if flood.verdicts[0] != NoRoom || light.verdicts[0] != Won {
				t.Fatalf("%s: at %v the flood's last key is %v, and the other sender's %v", name, c.Now(), flood.verdicts, light.verdicts)
			}
		}
	}
}

func TestALightSenderBesideAFloodGetsHalfOfTheRoomWithoutTenants(t *testing.T) {
	q := newQuota(250, KeysFor(250))
	for step := range 60_000 {
		for q.take(1) {
			continue
		}
		if !q.take(2) {
			t.Fatalf("its key %d was refused", step)
		}
		q.refill(10 * ms)
	}
}

func TestRenewalsOfKeysThatAClientNeverWonCountAgainstItsShare(t *testing.T) {
	c := newCluster(t, 1, 1, 0)
	c.maxKeys = 10_000
	s := c.restart(0)
	for key := range uint64(c.maxKeys) {
		s.vote(Key{Hash: key}, byClient|shared|renewed, 0, 1, nil, 0)
	}
	if v, _ := s.vote(Key{Rest: 1}, 2, 0, 2, nil, 0); v != granted {
		t.Errorf("another sender got vote %d", v)
	}
}

func TestQueriesWaitForTheirIDsWhileManyFindNoRoom(t *testing.T) {
	var r Repeats
	for range 100 {
		r.Note(Won)
		r.Note(NoRoom)
	}
	if !r.Common(newCluster(t, 1, 3, 1).reservers[0], 60*ms) {
		t.Error("machines would score queries that can get no response")
	}
}
