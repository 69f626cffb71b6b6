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

func TestAStartHashIgnoresWhereAServerRunsAndNothingElse(t *testing.T) {
	hash := func(command string) string { return StartHash(strings.Split(command, " "), "") }
	for command, same := range map[string]bool{
		"env CUDA_VISIBLE_DEVICES=1 OMP_NUM_THREADS=4 serve model.txt":            true,
		"/usr/bin/taskset -c 0-3 serve model.txt":                                 true,
		"numactl --cpunodebind=1 --membind=1 serve model.txt":                     true,
		"serve --http-port=8010 --grpc_port 8011 --metrics-port=8012 model.txt":   true,
		"serve --http-address=127.0.0.1 --listen :80 --uds /run/a.sock model.txt": true,
		"serve --log-file /var/log/a --log-verbose=1 --log=a.log model.txt":       true,
		"serve --threads 8 --gpu=1 --device cuda:1 model.txt":                     true,
		"env SCALE=2 serve model.txt":                                             false,
		"serve --redis-port=6380 model.txt":                                       false,
		"serve --host=features.internal model.txt":                                false,
		"serve --log-scale=1 model.txt":                                           false,
		"serve --log=true model.txt":                                              false,
		"serve --log-verbose other.txt model.txt":                                 false,
		"serve --log-file --scale=2 model.txt":                                    false,
		"serve --device=cpu model.txt":                                            false,
		"serve -c 2 model.txt":                                                    false,
		"serve env model.txt":                                                     false,
	} {
		if got := hash(command) == hash("serve model.txt"); got != same {
			t.Errorf("%s is taken for the plain command: %v", command, got)
		}
	}
	script := func(text string) string { return StartHash([]string{"sh", "-c", text}, "") }
	if first := script("GPU=0 serve --port 81 --scale 1"); script("GPU=1 serve --port 82 --scale 1") != first || script("serve --scale 2") == first {
		t.Error("a shell's script isn't read by the same rules")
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
