package admin

import (
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestAControllerThatHearsNoLeaderIsNotReady(t *testing.T) {
	c := startCluster(t)
	awaitGauge := func(value string) {
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
			_, page := fetch(t, http.DefaultClient, "http://"+c.admins[0]+"/metrics", "", "")
			if strings.Contains(page, "\nlarkspur_controller_recovering "+value+"\n") {
				return
			}
			if time.Now().After(deadline) {
				t.Fatalf("controller_recovering never became %s", value)
			}
		}
	}
	awaitGauge("0")
	c.stops[1]()
	c.stops[2]()
	awaitGauge("1")
	c.start(1, false)
	c.start(2, false)
	awaitGauge("0")
}
