package wire

import (
	"strings"
	"testing"
)

func TestAStartHashCountsEveryArgumentButTheServersPort(t *testing.T) {
	hash := func(command, port string) string {
		return StartHash(strings.Split(command, ","), "http://127.0.0.1:"+port+"/v2/models/{model}-{version}")
	}
	first := hash("serve,--port=80,--cap,800", "80")
	if hash("serve,--port=81,--cap,800", "81") != first {
		t.Error("the port counts")
	}
	for _, command := range []string{"serve,--port=81,--cap,810", "serve,--port=81,--cap 800", "serve,--port=81"} {
		if hash(command, "81") == first {
			t.Errorf("%s is taken for the same command", command)
		}
	}
}

func TestAConfigScopeIsReadAsItWasWritten(t *testing.T) {
	for bits := range 4 {
		scope := ConfigScope{Type: "gpu", Started: bits&1 != 0, Numbered: bits&2 != 0}
		if got := ParseConfigScope(scope.String()); got != scope {
			t.Errorf("%q is read as %+v", scope, got)
		}
	}
}
