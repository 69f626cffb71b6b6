package gateway_test

import (
	"crypto/tls"
	"io"
	"math"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/registrar"
	"larkspur/lab/known"
	"larkspur/lab/tiny"
)

func dialHTTP2(t *testing.T, addr string, creds *auth.Credentials) (*tls.Conn, *http2.Framer) {
	config := creds.ClientTLS(node.Dispatcher)
	config.NextProtos = []string{"h2"}
	conn := tls.Client(dial(t, addr), config)
	_, _ = io.WriteString(conn, http2.ClientPreface)
	framer := http2.NewFramer(conn, conn)
	_ = framer.WriteSettings()
	return conn, framer
}

// curl reads one record before it uses an idle connection again. If that isn't a GOAWAY, its request is refused as too old.
func TestAnIdleRESTConnectionsFirstFrameIsAGOAWAYThatDisownsNoRequest(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		c, creds := withTLS(t, 0)
		_, framer := dialHTTP2(t, c.Dispatchers[0].HTTP, creds)
		asked, stream := time.Now(), uint32(1)
		ask := func(id string) reply {
			writePost(framer, stream, id, creds)
			stream += 2
			return readReply(framer, 1000)
		}
		if got := ask("a"); got != gotPrediction {
			t.Fatalf("got %s", got)
		}
		answered := time.Now()
		frame, err := framer.ReadFrame()
		if goAway, ok := frame.(*http2.GoAwayFrame); !ok || goAway.LastStreamID != math.MaxInt32 {
			t.Fatalf("got %v, %v", frame, err)
		}
		if idle := time.Since(asked); idle < 40*time.Second || time.Since(answered) > 55*time.Second {
			t.Errorf("it came after %v", idle)
		}
	})
}

func TestACopyBehindAnUnacknowledgedAnswerGetsNoSecondResponseWhenTheRegistrarsRestart(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		copyBehindAnAnswer(t, (*tiny.Cluster).RestartRegistrars)
	})
}

func TestKnownIssueACopyBehindAnAnswerOutlastsALongOutageOfTheRegistrars(t *testing.T) {
	known.Issue(t, "only a reset takes that answer out of the kernel, and the caller's library then sends the copy again")
	inVirtualTime(t, func(t *testing.T) {
		copyBehindAnAnswer(t, func(c *tiny.Cluster) {
			for _, r := range c.Registrars {
				r.Kill()
			}
			time.Sleep(registrar.Window)
			c.RestartRegistrars()
		})
	})
}

// copyBehindAnAnswer plays a fault while a partition holds up an answer one way, and a copy the other.
func copyBehindAnAnswer(t *testing.T, fault func(*tiny.Cluster)) {
	c, creds := withTLS(t, time.Second/2)
	p := new(partition)
	addr := p.before(t, c.Dispatchers[0].HTTP)
	_, framer := dialHTTP2(t, addr, creds)
	if got := resending(t, c.Dispatchers[1].HTTP, creds)("a"); got != gotPrediction {
		t.Fatalf("the first attempt got %s", got)
	}
	writePost(framer, 1, "ahead", creds)
	time.Sleep(time.Second / 4)
	heal := p.losePackets()
	writePost(framer, 3, "a", creds)
	time.Sleep(time.Second)
	fault(c)
	time.Sleep(10 * time.Second)
	heal()
	_, err := framer.ReadFrame()
	for frames := 0; err == nil && frames < 8; frames++ { // those from before the partition come first
		_, err = framer.ReadFrame()
	}
	if err != nil && resending(t, addr, creds)("a") != gotNoResponse {
		t.Error("the connection broke, and the copy got a second response on the next")
	}
}
