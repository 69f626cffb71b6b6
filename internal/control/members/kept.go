package members

import (
	"fmt"
	"strings"
	"time"
)

// releaseIDs is the command by which the operator says that every silent gateway and proxy has stopped for good.
const releaseIDs = "'larkspur members release-ids'"

// uptimes returns, by run, an uptime that each registrar had reached so long ago.
func (d *Driver) uptimes(ago time.Duration) map[uint64]time.Duration {
	reached := map[uint64]time.Duration{}
	for _, c := range d.contacts {
		if c.account.Run != 0 {
			reached[c.account.Run] = c.account.Uptime - ago
		}
	}
	return reached
}

// powerLossWaitsFor says what keeps queries with IDs waiting, after most registrars have lost power together with a gateway or proxy.
// Otherwise it returns "". Package registrar has the rule.
func (d *Driver) powerLossWaitsFor(l Lists) string {
	var inDoubt []string
	voters, sure, awaited := l.lineup().Voters(), 0, 0
	for _, addr := range voters {
		switch a := d.accountAt(addr); {
		case a == nil:
		case a.Kept.Awaited > 0:
			inDoubt, awaited = append(inDoubt, addr), max(awaited, a.Kept.Awaited)
		default:
			sure++
		}
	}
	if len(inDoubt) == 0 || 2*sure > len(voters) {
		return ""
	}
	return fmt.Sprintf("%d silent gateways or proxies, whose last IDs %s may have lost. No query with an ID is answered until each is heard, "+
		"or is started again on its host. If they have stopped for good, and aren't merely paused, say so with %s",
		awaited, strings.Join(inDoubt, ", "), releaseIDs)
}
