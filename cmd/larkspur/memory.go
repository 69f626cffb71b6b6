package main

import (
	"fmt"

	"golang.org/x/sys/unix"

	"larkspur/internal/base/memory"
	"larkspur/internal/serve/registrar"
)

// The roles' needs are listed in docs/security.md. The chart checks each Least too, so that a mistake stops the install.
var (
	// gatewayNeed is that of a dispatcher or a proxy. Its Heap is above the sum of a dispatcher's main bounds: 256 MiB each for
	// its open queries, the gateway's bodies and answers, and the gateway's open RPCs, and 64 MiB for unread replies.
	gatewayNeed   = memory.Need{Least: 512 << 20, Full: 1536 << 20, Heap: 1 << 30}
	workerNeed    = memory.Need{Least: 128 << 20, Full: 768 << 20}
	registrarNeed = memory.Need{Least: 2 * registrar.BaseBytes} // its one large bound is registrarKeys
)

// registrarKeys returns the most IDs that a registrar holds under a memory limit, given its --max-keys or 0. By default, it and the
// others that share its host and its limit take no more than half of the host.
func registrarKeys(asked int, limit int64, sharing int) (int, error) {
	fit := registrar.KeysWithin(limit)
	if asked > fit {
		return 0, fmt.Errorf("--max-keys: the memory limit of %d MiB has room for %d IDs", limit>>20, fit)
	}
	if asked > 0 {
		return asked, nil
	}
	var host unix.Sysinfo_t
	if unix.Sysinfo(&host) == nil {
		fit = min(fit, int(host.Totalram*uint64(host.Unit)/2/registrar.BytesPerKey))
	}
	return min(fit/max(sharing, 1), registrar.MaxKeys), nil
}
