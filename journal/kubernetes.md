# Running as pods

## The problem

Most teams that serve models run them on Kubernetes, and larkspur had no image and no chart. An independent check ran each role in a network namespace of its own, with a new address at every start, and found:

- No probe worked without TLS, and registrars and workers had none at all. Rolling the registrars 1 s apart failed 306 queries.
- A renewed certificate was never loaded, and one under an intermediate authority was refused.
- A name with several addresses counted as its first. With three dead addresses ahead, a worker didn't attach in 20 s. A dispatcher that had one name for all controllers never joined, and logged nothing.
- `--listen 0.0.0.0:7100` told the cluster to dial `[::]:7100`.

## Probes

**A probe never reaches the role.** The loop publishes its state ten times a second, and probes read that. Asking the loop for each probe would have been exact, but anyone can probe, so it would have let strangers queue work on a dispatcher.
A stuck loop shows as a state over 5 s old. The cost is one timer, which a host's thousands of simulated workers are spared, and an answer up to 100 ms old. A stop is noted at once.

Liveness depends on no peer, or one outage would restart every pod. Readiness has one meaning for a rolling restart: it is safe to stop the next.
For a dispatcher we considered calling it ready when the cluster has no machine, so that an update can go on with a budget of 0. Then the plain probe and the TLS one on the same port would disagree. We kept one meaning, and such an update waits.

A kubelet can probe any port, so the health port alone would do. But manifests written for Triton probe the serving ports, and so do cloud balancers. So a gateway peeks at a new connection's first bytes, and hands a plain probe to the same server. That costs one system call for each TLS connection.

## Certificates

| how to reload | why not |
| --- | --- |
| inotify | A kubelet swaps a link to a folder, and watches on the files miss that. A host's workers would also use up the instances |
| a timer | It wakes thousands of idle workers |
| **read before a handshake, at most once a second** | chosen: an idle node does nothing, and every user of the package gets it |

**A node uses only files that were valid together.** A renewal writes the key and then the certificate, and between them the old pair stays in use.

For the alert we first meant controllers to report the certificates that their peers had shown. A connection outlasts a rotation, so that would report old ones, and workers never meet a controller. Each node now reports its own.
A fixed 30 days would fire for ever on certificates that last a day, so the alert takes a tenth of the life if that is less.

Helm's functions can't set an organizational unit. A Job that runs `larkspur certs` would have needed a client for Kubernetes in the binary, and the right to write Secrets. So a certificate with no unit may name its role in its common name, as ours always did.

## Names

A dial tries a name's addresses in random order, 50 ms apart. The random order needs no state, and a role that dials again meets every peer. It would be unsafe for registrars: three behind one name would count as one vote, and two dispatchers could each win the same ID. Such a name is refused.

**Our wrong guess was that pods' own DNS names were good enough.** They passed every test until the stand-in's DNS kept its answers for 30 s, as CoreDNS usually does. A registrar turned ready once one dispatcher had found it, and the next was stopped while other dispatchers still had the old address.

| controllers and registrars are reached by | `helm install` | restart of every role, at the rated 319 queries a second | missed |
| --- | --- | --- | --- |
| pod names, with no cache | 9 s | 36 s | 3 of 11,497 |
| pod names, cached for 30 s | 35 s | 57 s | 55 of 18,142, some for want of registrars |
| **a Service for each pod**, cached for 30 s | 10 s | 36 s | 1 of 11,453 |

The few that remain are HTTP/1.1 requests that were written as a stopping dispatcher closed an idle connection. The test's caller never sends a query again. With a model of the user's own at 100 queries a second, a node's drain missed none of 811, and an upgrade of every pod at once missed 1 of 3,113.
Dispatchers advertise their pod's address, so they need no name at all.

## Founding once

`--new-cluster` founds a cluster whenever every disk is empty. In a pod's template it would stay, and a loss of the disks would found a second cluster with the first budget.

| option | what goes wrong |
| --- | --- |
| pass it if `.Release.IsInstall` | It stays until the first upgrade. Under `helm template`, as in Argo CD, that is always true |
| a Job after the install that founds the cluster | `helm install --wait` runs such hooks once the pods are ready, and none is until the cluster exists |
| the controller clears a mark through the API server | It needs a client and a Role, and a restore of the manifests brings the mark back |
| **a time after which the flag does nothing** | chosen. Losing every disk in the first hour still founds another, which running dispatchers halt |

The time is made with the tokens, and kept with them. So whatever could found a second cluster also makes new tokens, and can't go unnoticed. With tokens from elsewhere the operator writes the time down, and it is harmless in a repository.

## The image and the test

The image is one layer with no base: 15 MB for amd64. `tools/image` is a module of its own, so the product's module graph and binary gain nothing.

The test runs the manual's shell blocks against a real API server, scheduler and controller manager. A real kubelet or container engine would change the whole host, so a stand-in runs each container as its pod's user, in a read-only copy of the image, with its own address.
It first polled the API server, and has watched it since the chart began to [rent Pods](pods.md).
It enforces no cgroup limit, so the reading of those is tested only on made-up files.
