package virtual

// Keepsakes is as much of a registrar's folder as witnesses the controllers' versions. It implements registrar.Keepsakes.
type Keepsakes map[string][]byte

func (k Keepsakes) KeepKeepsake(cluster string, data []byte) { k[cluster] = data }
func (k Keepsakes) Keepsake(cluster string) []byte           { return k[cluster] }
