package container

import (
	"os"

	"golang.org/x/sys/unix"
)

// Sign says what shows that the process is in a container, or returns "" if nothing does.
//
// Two usual signs are left out, since hosts have them too: /.dockerenv stays in a virtual machine that was built from an image, and
// $KUBERNETES_SERVICE_HOST can be set anywhere to name an API server.
func Sign() string {
	var root unix.Statfs_t
	var hostname unix.Statx_t
	switch {
	case os.Getenv("container") != "": // Podman, LXC and systemd-nspawn set it
		return "$container is set"
	case unix.Statfs("/", &root) == nil && root.Type == unix.OVERLAYFS_SUPER_MAGIC:
		return "the root file system is an overlay"
	case unix.Statx(unix.AT_FDCWD, "/etc/hostname", 0, 0, &hostname) == nil && hostname.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0:
		return "/etc/hostname is a mount" // as Docker and Kubernetes' runtimes make it, with any storage driver
	case os.Getpid() == 1:
		return "this is process 1"
	}
	return ""
}
