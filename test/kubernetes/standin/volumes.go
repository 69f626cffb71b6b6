package standin

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"

	core "k8s.io/api/core/v1"
)

// volumeDir is where a volume's files are, or a link to that.
func (p *pod) volumeDir(name string) string { return filepath.Join(p.dir, "volumes", name) }

// mountVolumes brings every volume up to date.
func (p *pod) mountVolumes() error {
	for _, v := range p.Spec.Volumes {
		var err error
		switch {
		case v.PersistentVolumeClaim != nil:
			err = p.attach(v.Name, v.PersistentVolumeClaim.ClaimName)
		case v.ConfigMap != nil:
			source := core.VolumeProjection{ConfigMap: &core.ConfigMapProjection{LocalObjectReference: v.ConfigMap.LocalObjectReference}}
			err = p.project(v.Name, *v.ConfigMap.DefaultMode, source)
		case v.Projected != nil:
			err = p.project(v.Name, *v.Projected.DefaultMode, v.Projected.Sources...)
		case v.EmptyDir != nil:
			check(os.MkdirAll(p.volumeDir(v.Name), 0o755))
			p.makeWritable(p.volumeDir(v.Name))
		default:
			panic("the stand-in has no such kind of volume: " + v.String())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// fsGroup owns the pod's volumes. Without one, root does.
func (p *pod) fsGroup() int { return int(*cmp.Or(p.Spec.SecurityContext.FSGroup, new(int64))) }

func (p *pod) makeWritable(dir string) {
	check(os.Chown(dir, 0, p.fsGroup()))
	check(os.Chmod(dir, 0o775))
}

// Mounted returns the files at the top of the volumes that a pod's main container mounts, by their paths there.
func (c *Cluster) Mounted(namespace, name string) map[string][]byte {
	p, files := c.kubelet.find(namespace, name), map[string][]byte{}
	for _, m := range p.Spec.Containers[0].VolumeMounts {
		for _, entry := range must(os.ReadDir(p.volumeDir(m.Name))) {
			if content, err := os.ReadFile(filepath.Join(p.volumeDir(m.Name), entry.Name())); err == nil {
				files[filepath.Join(m.MountPath, entry.Name())] = content
			}
		}
	}
	return files
}

func (p *pod) attach(name, claimName string) error {
	if _, err := os.Stat(p.volumeDir(name)); err == nil {
		return nil
	}
	claim, err := Get[core.PersistentVolumeClaim](p.kubelet.api, Claims, p.Namespace, claimName)
	if err != nil {
		return err
	}
	volume, err := Get[core.PersistentVolume](p.kubelet.api, Volumes, "", claim.Spec.VolumeName)
	if err != nil {
		return err
	}
	disk := volume.Spec.HostPath.Path
	p.makeWritable(disk)
	check(os.MkdirAll(filepath.Dir(p.volumeDir(name)), 0o755))
	return os.Symlink(disk, p.volumeDir(name))
}

// project writes files as a kubelet does. Each is a link through "..data", and that link changes to a new set in one step.
func (p *pod) project(name string, mode int32, sources ...core.VolumeProjection) error {
	files := map[string][]byte{}
	for _, source := range sources {
		more, err := p.read(source)
		if err != nil {
			return err
		}
		maps.Copy(files, more)
	}
	dir, set := p.volumeDir(name), fmt.Sprintf("..%x", sha256.Sum256(must(json.Marshal(files))))
	if current, _ := os.Readlink(filepath.Join(dir, "..data")); current == set {
		return nil
	}
	for file, content := range files {
		path := filepath.Join(dir, set, file)
		writeFile(path, content)
		check(os.Chown(path, 0, p.fsGroup()))
		check(os.Chmod(path, os.FileMode(mode)))
		_ = os.Symlink(filepath.Join("..data", file), filepath.Join(dir, file)) // an earlier set may have made it
	}
	check(os.Symlink(set, filepath.Join(dir, "..next")))
	return os.Rename(filepath.Join(dir, "..next"), filepath.Join(dir, "..data"))
}

// read returns one source's files, by name.
func (p *pod) read(source core.VolumeProjection) (files map[string][]byte, err error) {
	if source.DownwardAPI != nil { // only a service account's volume has one
		return map[string][]byte{"namespace": []byte(p.Namespace)}, nil
	}
	if source.ServiceAccountToken != nil {
		if p.token == "" {
			p.token, err = p.kubelet.api.token(p.Namespace, p.Spec.ServiceAccountName)
		}
		return map[string][]byte{source.ServiceAccountToken.Path: []byte(p.token)}, err
	}
	files = map[string][]byte{}
	if source.ConfigMap != nil {
		configMap, err := Get[core.ConfigMap](p.kubelet.api, ConfigMaps, p.Namespace, source.ConfigMap.Name)
		if err != nil {
			return nil, err
		}
		for key, text := range configMap.Data {
			files[key] = []byte(text)
		}
		return files, nil
	}
	secret, err := Get[core.Secret](p.kubelet.api, Secrets, p.Namespace, source.Secret.Name)
	if err != nil {
		return nil, err
	}
	if source.Secret.Items == nil {
		return secret.Data, nil
	}
	for _, item := range source.Secret.Items {
		if secret.Data[item.Key] == nil {
			return nil, fmt.Errorf("the Secret %s has no key %s", secret.Name, item.Key)
		}
		files[item.Path] = bytes.Clone(secret.Data[item.Key])
	}
	return files, nil
}
