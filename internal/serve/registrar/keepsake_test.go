package registrar

import "testing"

func TestAClusterThatWasFoundedByMistakeHidesNoOthersKeepsake(t *testing.T) {
	s := &Server{opts: Options{Disk: &fakeDisk{keepsakes: map[string][]byte{}}}}
	s.keep(&Keepsake{Cluster: "lost", Version: 9, Data: []byte("9")})
	s.keep(&Keepsake{Cluster: "mistaken", Version: 2, Data: []byte("2")})
	s.keep(&Keepsake{Cluster: "mistaken", Version: 1, Data: []byte("1")})
	for cluster, want := range map[string]string{"lost": "9", "mistaken": "2"} {
		if got := s.keepsakeFor(cluster); string(got.Data) != want {
			t.Errorf("the %s cluster is shown %s", cluster, got.Data)
		}
	}
}
