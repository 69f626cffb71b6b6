package registrar

import (
	"testing"

	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
)

func (c *cluster) ask(key Key) Verdict {
	a := c.request(0, Request{Key: key}, 0, 100*ms)
	c.RunFor(150 * ms)
	return a.verdicts[0]
}

func TestKeysThatShare64BitsAreNotDuplicates(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	c.ask(Key{7, 1})
	c.roll()
	if got := [...]Verdict{c.ask(Key{7, 0}), c.ask(Key{7, 2}), c.ask(Key{7, 1})}; got != [...]Verdict{Won, Won, Duplicate} {
		t.Errorf("two other keys and the first again are %v", got)
	}
}

func TestAKeyDependsOnlyOnTheTenantsNameAndTheID(t *testing.T) {
	of := func(t *config.Tenant, id string) Key { return KeyOf(t, 7, wire.DigestOf(id)) }
	web := &config.Tenant{Name: "web", Salt: 1, TokenHash: "a"}
	if of(web, "q") != of(&config.Tenant{Name: "web", Salt: 2, TokenHash: "b"}, "q") {
		t.Error("a tenant that is added again after a restore has other keys")
	}
	if byDefault := of(&config.Tenant{Name: config.DefaultTenant}, "q"); byDefault != of(nil, "q") || byDefault != of(&config.Tenant{}, "q") {
		t.Error("declaring tenants changes the default one's keys")
	}
	if of(web, "q") == of(nil, "q") || of(web, "q") == of(web, "r") {
		t.Error("two tenants, or two IDs with one short key, share a key")
	}
}
