package pods

import (
	"encoding/json"
	"testing"

	"larkspur/internal/control/provider"
)

func TestAPodIsToldIfItsTemplateLacksTheVersion(t *testing.T) {
	for image, want := range map[string]bool{"server:{version}": false, "server:latest": true} {
		spec := map[string]any{"containers": []any{map[string]any{"image": image}}}
		template := &object{Object: map[string]any{"template": map[string]any{"spec": spec}}}
		pod, err := new(Provider).newPod(template, new(object), provider.Request{Token: "t"})
		if err != nil {
			t.Fatal(err)
		}
		request := items(items(pod.Object["spec"].(map[string]any), "containers")[0], "env")[0]
		var id Identity
		if err := json.Unmarshal([]byte(request["value"].(string)), &id); err != nil || id.Unversioned != want {
			t.Errorf("a Pod of the image %s has the identity %+v: %v", image, id, err)
		}
	}
}
