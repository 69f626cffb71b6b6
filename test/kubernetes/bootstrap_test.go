package kubernetes

import (
	"encoding/base64"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"testing"
)

func TestTheBootstrapFilesAreThoseThatTheCommandPrints(t *testing.T) {
	objects, refusal := render("simulate=true", "catalog.types[0].name=box", "catalog.types[0].usd_per_hour=1", "catalog.types[0].curve[0]={1,1}", "catalog.types[0].zones={a,b}")
	if refusal != "" {
		t.Fatal(refusal)
	}
	files := objects["ConfigMap/larkspur-bootstrap"]["data"].(map[string]any)
	credentials := t.TempDir()
	token := objects["Secret/larkspur-client"]["data"].(map[string]any)["client.token"].(string)
	check(os.WriteFile(filepath.Join(credentials, "client.token"), must(base64.StdEncoding.DecodeString(token)), 0o600))
	for file, zone := range map[string]string{"bootstrap.json": "", "bootstrap-a.json": "a", "bootstrap-b.json": "b"} {
		command := exec.Command(filepath.Join(release, "larkspur"), "bootstrap", "larkspur.default.svc.cluster.local:8001", "--ca=/etc/larkspur/ca.crt", "--zone="+zone, "--credentials="+credentials)
		var got, want any
		check(json.Unmarshal([]byte(files[file].(string)), &got))
		check(json.Unmarshal(must(command.Output()), &want))
		if !reflect.DeepEqual(got, want) {
			t.Errorf("%s is %v, want %v", file, got, want)
		}
	}
}
