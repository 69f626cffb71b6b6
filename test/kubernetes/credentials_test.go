package kubernetes

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"slices"

	core "k8s.io/api/core/v1"

	"larkspur/internal/base/auth"
)

// expectOwnKeysOnly checks that each member of a StatefulSet can read one key, which is good for no other member.
func (u *user) expectOwnKeysOnly() {
	const own = "/etc/larkspur/credentials/tls"
	members := slices.DeleteFunc(u.pods(), func(pod core.Pod) bool { return isMachine(&pod) })
	for _, pod := range members {
		files := cluster.Mounted(u.namespace, pod.Name)
		for path, content := range files {
			if path != own+".key" && bytes.Contains(content, []byte("PRIVATE KEY")) {
				u.Errorf("%s can read %s", pod.Name, path)
			}
		}
		chain := []*x509.Certificate{must(tls.X509KeyPair(files[own+".crt"], files[own+".key"])).Leaf}
		for _, other := range members {
			if err := auth.CheckName(chain, other.Name); (err == nil) != (other.Name == pod.Name) {
				u.Errorf("%s, posing as %s, gets %v", pod.Name, other.Name, err)
			}
		}
	}
}
