// Package loopback gives tests addresses that no other test can come by.
//
// On 127.0.0.1, another test can get the port of a server that is down. Those who keep dialling that server then join the other test.
package loopback

import (
	"fmt"
	"math/rand/v2"
)

// AnyPort returns an address to listen on, at a random one of millions of loopback hosts.
func AnyPort() string {
	return fmt.Sprintf("127.%d.%d.%d:0", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
}
