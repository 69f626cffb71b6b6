package pods

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"larkspur/internal/control/provider"
)

// The environment variables that hold an Identity, as JSON. A Pod's own are fixed when it is made, and which machine it is
// isn't known until its receipt is written. So that part comes by way of an annotation.
const variableRequest, variableInstance = "LARKSPUR_POD_REQUEST", "LARKSPUR_POD_INSTANCE"

// Identity is what a Pod's worker starts with.
type Identity struct {
	Instance provider.Instance `json:"-"`
	Runs     *provider.Runs    `json:"runs,omitempty"`
	// Unversioned says that the Pod's template has no {version}, so its server is the same whichever version was ordered.
	Unversioned bool `json:"unversioned,omitempty"`
	// Grace is how long after SIGTERM the Pod is killed, unless whoever deletes it asks for less.
	Grace time.Duration `json:"grace"`
}

func identityVariables(id Identity) []any {
	annotation := map[string]any{"fieldPath": "metadata.annotations['" + annotationInstance + "']"}
	return []any{
		map[string]any{"name": variableRequest, "value": encode(id)},
		map[string]any{"name": variableInstance, "valueFrom": map[string]any{"fieldRef": annotation}},
	}
}

// ReadIdentity reads this Pod's identity from the environment. It needs no access to the API server.
func ReadIdentity() (id Identity, err error) {
	err = errors.Join(json.Unmarshal([]byte(os.Getenv(variableRequest)), &id), json.Unmarshal([]byte(os.Getenv(variableInstance)), &id.Instance))
	if err != nil {
		return id, fmt.Errorf("this isn't a Pod that a controller made, since it lacks a valid %s or %s", variableRequest, variableInstance)
	}
	return id, nil
}
